"""The commands that remove a node, where no range that the status shows has some of its keys."""

import re
import shutil
import signal

from admin import starts
from waiting import wait_until


def split_over_six_nodes(cluster):
    """Returns the nodes of the lower and of the upper range, once each node has one copy."""
    def spread():
        status = cluster.status()
        counts = [node["ranges"] for node in status["nodes"] if node["role"] == "memory"]
        sets = [entry["replicas"] for entry in status["ranges"]]
        is_even = counts == [1] * 6 and len({name for names in sets for name in names}) == 6
        return status["complete"] and is_even and sets

    cluster.up(memory=6)
    cluster.run("split", "m")
    cluster.patient().set("z", "old")
    return wait_until(spread, timeout=120)


def reopen_only_the_lower_keys(cluster):
    """The range that had all keys is then obsolete. Returns its nodes, which alone have "z"."""
    stale = split_over_six_nodes(cluster)[0][0]
    cluster.kill(stale, signal.SIGTERM)
    cluster.run("node", "lost", stale)
    cluster.patient().delete("z")
    wait_until(lambda: starts(cluster.status()) == [b""], timeout=120)
    cluster.patient().set("z", "precious")
    wait_until(lambda: cluster.status()["complete"])
    holders = cluster.status()["ranges"][0]["replicas"]
    cluster.down()

    shutil.rmtree(cluster.node("etcd-0")["data_dir"])
    spares = [node["name"] for node in cluster.nodes("memory")
              if node["name"] not in (stale, *holders)]
    for name in spares:
        shutil.rmtree(cluster.node(name)["data_dir"])
    for name in ("etcd-0", stale, *spares, "compute-0", "compute-1"):
        cluster.start(name)
    wait_until(lambda: "Reopened" in cluster.run("recover", "--accept-loss", check=False).stdout)
    for name in holders:
        cluster.start(name)
    return holders


def test_a_node_with_the_last_copy_of_some_keys_is_not_called_empty_or_needless(new_cluster):
    cluster = new_cluster
    holder = reopen_only_the_lower_keys(cluster)[0]
    drain = cluster.run("node", "drain", holder, check=False)
    assert drain.returncode == 1 and "1 range to go" in drain.stderr, drain
    problems = str(cluster.status()["problems"])
    assert re.search(rf"copy on [-\w ]*{holder}", problems), problems

    cluster.kill(holder, signal.SIGTERM)
    report = cluster.run("node", "lost", holder).stdout
    assert "Keep its disks" in report and "No range needs" not in report
    wait_until(lambda: cluster.run("recover", "--accept-loss", "--no-unlisted-nodes",
                                   check=False).returncode == 0)
    assert cluster.patient().get("z") == b"precious"
