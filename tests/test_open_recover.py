"""Open bugs of `weir recover --accept-loss`."""

import signal

from conftest import managed_cluster
from interrupted_recovery import FIRST_SET, SECOND_SET, lose_the_first_set
from network import Network
from open_bugs import open_bug, promise
from test_etcd import replace_etcd
from test_promises import in_own_process
from test_recovery import read, recover_during_a_partition, restart_once_it_has_ended
from test_retired_nodes import back_up_etcd
from test_rival_histories import reopen
from waiting import wait_until


def with_most_memory_nodes_cut_off(folder):
    promise(b"old" not in recover_during_a_partition(folder, spare_is_known=False),
            "the old side answered with an overwritten value")


@open_bug("a running owner that is declared lost serves on, if it reaches most memory nodes")
def test_given_up_nodes_stop_serving_although_they_were_the_majority(tmp_path):
    in_own_process(with_most_memory_nodes_cut_off, tmp_path)


def with_survivors_that_lack_etcd(folder):
    network = Network()
    with managed_cluster(folder / "cluster") as cluster:
        lose_the_first_set(cluster)
        back_up_etcd(cluster, folder / "backup")
        reopen(cluster)
        cluster.patient().set("z", "new")
        cluster.kill("compute-0", signal.SIGTERM)
        network.cut(map(cluster.node, SECOND_SET), cluster.nodes("etcd"))
        replace_etcd(cluster, folder / "backup")
        for name in ("etcd-0", *FIRST_SET, "compute-1"):
            cluster.start(name)
        wait_until(lambda: cluster.metrics("compute-1")["weir_planner_looks_total"] >= 10)
        promise(read(cluster.redis(1)) is None, "the retired nodes answered")
        network.heal()
        restart_once_it_has_ended(cluster, "compute-1")
        assert cluster.patient(1).get("z") == b"new"


@open_bug("retired nodes are served from a restored etcd, although survivors refuse their owner")
def test_retired_nodes_are_not_served_from_a_restored_etcd_while_a_survivor_answers(tmp_path):
    in_own_process(with_survivors_that_lack_etcd, tmp_path)
