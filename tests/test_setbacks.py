"""etcd's own folder and two disks go back to one moment, and every compute node restarts.

Only a memory node that holds no copy of the range has seen what came later.
"""

import shutil
import signal
from functools import partial

import pytest

from closures import trust_disks
from conftest import managed_cluster
from network import Network
from test_clean_stops import NAMES
from test_etcd import replace_etcd
from test_promises import in_own_process
from test_recovery import read, start_with_a_spare
from test_retired_nodes import back_up_etcd
from waiting import wait_until

OLD_DISKS = NAMES[:2]
SPARE = "memory-3"


def wait_until_the_spare_has_seen_etcd(cluster):
    """Its next mark may have read etcd already, so it waits for two."""
    evidence = cluster.dir / SPARE / "files/node-evidence"
    for _ in range(2):
        before = evidence.read_bytes()
        wait_until(lambda: cluster.patient().set("z", "new") and evidence.read_bytes() != before)


def go_back(folder, spare, vouches=True):
    network = Network()
    with managed_cluster(folder / "cluster") as cluster:
        start_with_a_spare(cluster)
        cluster.patient().set("z", "old")
        wait_until((cluster.dir / SPARE / "files/node-evidence").exists)
        for name in NAMES:
            cluster.kill(name, signal.SIGTERM)
            shutil.copytree(cluster.dir / name, folder / name)
        back_up_etcd(cluster, folder / "backup")
        cluster.up()
        wait_until_the_spare_has_seen_etcd(cluster)

        for name in ("compute-0", "compute-1", *NAMES):
            cluster.kill(name)
        if spare in ("starts last", "starts late"):
            cluster.kill(SPARE)
        elif spare == "lacks etcd":
            network.cut([cluster.node(SPARE)], cluster.nodes("etcd"))
        replace_etcd(cluster, folder / "backup")
        cluster.start("etcd-0")
        for name in OLD_DISKS:
            shutil.rmtree(cluster.dir / name)
            shutil.move(folder / name, cluster.dir / name)
            cluster.start(name)
        if spare != "starts late":
            cluster.start(SPARE)
        cluster.start("compute-0")
        wait_until(lambda: cluster.metrics("compute-0")["weir_planner_looks_total"] >= 10)
        assert read(cluster.redis()) is None, "the old disks answered"
        if spare == "starts late":
            wait_until(lambda: "only memory-2 and memory-3 may know" in str(cluster.status()))
            cluster.start(SPARE)

        network.heal()
        cluster.start(NAMES[2])
        if not vouches:
            wait_until(lambda: "recover --trust-disks" in str(cluster.status()["problems"]))
            assert read(cluster.redis()) is None, "the old disks answered"
            return
        trust_disks(cluster)
        assert cluster.patient().get("z") == b"new", "the third copy was passed over"


@pytest.mark.parametrize("spare", ["runs", "starts last", "lacks etcd"])
def test_old_disks_stay_closed_if_any_memory_node_has_seen_the_later_etcd(tmp_path, spare):
    in_own_process(partial(go_back, spare=spare), tmp_path)


def test_old_disks_stay_closed_until_and_after_a_late_node_has_started(tmp_path):
    in_own_process(partial(go_back, spare="starts late", vouches=False), tmp_path)


def test_a_copy_that_answers_outweighs_two_old_disks_that_are_vouched_for(tmp_path):
    in_own_process(partial(go_back, spare="starts late"), tmp_path)


def test_after_a_full_stop_ranges_wait_for_each_node_that_is_not_declared_lost(new_cluster):
    cluster = new_cluster
    start_with_a_spare(cluster)
    cluster.down()
    for name in ("etcd-0", *NAMES[1:], "compute-0"):
        cluster.start(name)
    wait_until(lambda: "only memory-0 and memory-3 may know" in str(cluster.status()))
    assert "declared lost too: memory-3" in cluster.run("node", "lost", NAMES[0]).stdout
    assert read(cluster.redis()) is None
    cluster.run("node", "lost", SPARE)
    assert cluster.patient().get("z") == b"old"
