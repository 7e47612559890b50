"""Known issues of compute nodes whose network fails in part."""

from concurrent.futures import ThreadPoolExecutor

from conftest import managed_cluster
from network import Network
from open_bugs import open_bug, promise
from test_partial_links import failures, failures_beside_a_cut_off_standby
from test_promises import in_own_process
from test_zones import PREFIXES, split
from waiting import wait_until


def cut_a_standby_off(folder):
    promise(not (errors := failures_beside_a_cut_off_standby(folder, {})), errors)


@open_bug("a cut-off standby takes the ranges of an owner that needs 7.5 ms to answer", race=True)
def test_a_healthy_owner_outlasts_a_cut_off_standby_at_the_default_lease(tmp_path):
    in_own_process(cut_a_standby_off, tmp_path)


def lose_large_packets(folder):
    network = Network()
    with managed_cluster(folder / "cluster") as cluster:
        cluster.up(compute=3, compute_lanes=1)
        split(cluster)
        wait_until(lambda: sum(entry["owner"] == "compute-1"
                               for entry in cluster.status()["ranges"]) >= 4)
        network.drop_large(cluster.node("compute-1"))
        with ThreadPoolExecutor(len(PREFIXES)) as pool:
            list(pool.map(lambda key: failures(cluster, key, 4), PREFIXES))
            errors = sum(pool.map(lambda key: failures(cluster, key, 25), PREFIXES), [])
        promise(not errors, errors)


@open_bug("a node whose lease works but whose log writes do not is given ranges", race=True)
def test_a_node_that_cannot_replicate_gives_way(tmp_path):
    in_own_process(lose_large_packets, tmp_path)
