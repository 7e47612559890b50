"""One process of a shared backup loses its way to the cluster."""

import os
from unittest import mock

from conftest import managed_cluster
from continuous import Backup
from network import Network
from test_backup_verdicts import point_count
from test_promises import in_own_process
from waiting import wait_until

SHARE = {"name": "high", "role": "backup", "address": "127.0.0.1:9"}


def cut_one_share_off(folder):
    network = Network()
    with managed_cluster(folder / "cluster") as cluster:
        cluster.up(compute=1, compute_lanes=1)
        low = Backup(cluster, folder / "backup", "--end=m", name="low")
        high = Backup(cluster, folder / "backup", "--start=m", name="high")
        own_port = mock.patch.dict(os.environ, WEIR_TEST_SOURCE_PORT="9")
        with low.running(outlasts=True), own_port, high.running():
            high.next_point()
            network.cut([SHARE], cluster.nodes())
            count = point_count(low.folder)
            wait_until(lambda: cluster.patient().set("z", "v")
                       and point_count(low.folder) >= count + 23, timeout=300, pause=0.3)
            network.heal()
            high.next_point()
            assert not high.said("EXPIRED")


def test_a_share_that_was_cut_off_carries_on_without_a_new_base(tmp_path):
    in_own_process(cut_one_share_off, tmp_path)
