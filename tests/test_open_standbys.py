"""Known issues of compute nodes whose network fails in part."""

from conftest import managed_cluster
from network import CLIENTS, Network
from open_bugs import open_bug, promise
from test_partial_links import LEASE, failures, failures_beside_a_cut_off_standby
from test_promises import in_own_process


def cut_a_standby_off(folder):
    promise(not (errors := failures_beside_a_cut_off_standby(folder, {})), errors)


@open_bug("a cut-off standby takes the ranges of an owner that needs 7.5 ms to answer", race=True)
def test_a_healthy_owner_outlasts_a_cut_off_standby_at_the_default_lease(tmp_path):
    in_own_process(cut_a_standby_off, tmp_path)


def cut_an_owner_off_from_its_callers(folder):
    network = Network()
    with managed_cluster(folder / "cluster") as cluster:
        cluster.up(compute_lanes=1, **LEASE)
        cluster.run("move", "key", "compute-1")
        network.cut([cluster.node("compute-1")], [cluster.node("compute-0"), CLIENTS])
        failures(cluster, "key", 5)
        promise(not (errors := failures(cluster, "key", 1)), errors)


@open_bug("a node that only the memory nodes and etcd hear from keeps its ranges", race=True)
def test_an_owner_that_nobody_reaches_gives_way(tmp_path):
    in_own_process(cut_an_owner_off_from_its_callers, tmp_path)
