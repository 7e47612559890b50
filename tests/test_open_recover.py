"""Open bugs of `weir recover --accept-loss`."""

import signal

from admin import call_etcd
from open_bugs import open_bug, promise
from test_promises import in_own_process
from test_recovery import FIXED, read, recover_during_a_partition
from waiting import wait_until


def with_most_memory_nodes_cut_off(folder):
    promise(b"old" not in recover_during_a_partition(folder, spare_is_known=False),
            "the old side answered with an overwritten value")


@open_bug("a running owner that is declared lost serves on, if it reaches most memory nodes")
def test_given_up_nodes_stop_serving_although_they_were_the_majority(tmp_path):
    in_own_process(with_most_memory_nodes_cut_off, tmp_path)


@open_bug("nodes that a recovery gave up are served if they return when nothing that runs knows")
def test_given_up_nodes_are_not_served_although_etcd_and_their_successors_are_gone(new_cluster):
    cluster = new_cluster
    cluster.up(compute_args=FIXED)
    cluster.patient().set("z", "old")
    given_up = [node["name"] for node in cluster.nodes("memory")]
    for name in given_up:
        cluster.kill(name, signal.SIGTERM)
    for name in given_up:
        cluster.run("node", "lost", name)
        cluster.run("local", "add", "memory")
    cluster.run("recover", "--accept-loss", "--no-unlisted-nodes")
    cluster.patient().set("z", "new")
    for node in cluster.nodes("compute") + cluster.nodes("memory")[3:]:
        cluster.kill(node["name"], signal.SIGTERM)
    for folder in ("ranges", "members", "journals"):
        call_etcd(cluster, "deleterange", folder)

    for name in [*given_up, "compute-0"]:
        cluster.start(name)
    wait_until(lambda: cluster.status()["healthy"] or
               "accept-loss" in cluster.run("status", check=False).stdout)
    promise(read(cluster.redis(0)) != b"old", "the old copies answered with an overwritten value")
