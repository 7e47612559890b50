"""All of a range's nodes are lost, and a node returns that it had left behind."""

import shutil
import signal

from admin import everything
from closures import up_on_trust
from test_recovery import ROWS, start_with_a_spare
from waiting import wait_until

COMPUTE = ("compute-0", "compute-1")


def holders(cluster):
    """Of the last range."""
    return cluster.status()["ranges"][-1]["replicas"]


def leave_a_copy_behind(cluster):
    """Returns its node, which is stopped. The range's other two nodes keep tombstones."""
    for _ in range(2):
        cluster.run("local", "add", "memory")
    stale, *others = holders(cluster)
    cluster.kill(stale, signal.SIGTERM)
    cluster.run("node", "lost", stale)
    for verb in ("drain", "undrain"):
        for name in others:
            cluster.run("node", verb, name)
    cluster.wait_healthy()
    return stale


def test_a_left_over_copy_of_a_new_range_is_shown_closed_and_is_recovered(new_cluster):
    cluster = new_cluster
    start_with_a_spare(cluster)
    cluster.run("split", "m")
    cluster.wait_healthy()
    stale = leave_a_copy_behind(cluster)
    gone = holders(cluster)
    for name in (*gone, *COMPUTE):
        cluster.kill(name)
    for name in (stale, *COMPUTE):
        cluster.start(name)
    for name in gone:
        assert "No range needs" not in cluster.run("node", "lost", name).stdout

    def recovered():
        cluster.run("recover", "--accept-loss")
        return all(entry["owner"] for entry in cluster.status()["ranges"])

    wait_until(recovered)
    assert everything(cluster.patient()) == ROWS


def test_nodes_that_only_tombstones_name_are_not_given_up_for_a_left_over_copy(new_cluster):
    cluster = new_cluster
    start_with_a_spare(cluster)
    first = holders(cluster)
    leave_a_copy_behind(cluster)
    cluster.patient().set("z", "new")
    cluster.down()
    shutil.rmtree(cluster.node("etcd-0")["data_dir"])
    for name in ("etcd-0", *first, *COMPUTE):
        cluster.start(name)
    wait_until(lambda: "may hold a newer copy" in str(cluster.status()["problems"]))
    refusal = cluster.run("recover", "--accept-loss", check=False)
    assert refusal.returncode == 1 and "bring back memory-3" in refusal.stderr
    assert up_on_trust(cluster)
    assert cluster.patient().get("z") == b"new"
