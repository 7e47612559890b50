"""A recovery beside nodes that a wiped etcd does not list, and that alone have some keys."""

import shutil
import signal

from admin import starts
from closures import up_on_trust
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


def test_no_keys_are_reopened_while_unlisted_nodes_may_have_the_last_copy_of_others(new_cluster):
    """The stale node has only the lower keys, from before a join."""
    cluster = new_cluster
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
    wait_until(lambda: "accept-loss" in str(cluster.status()["problems"]))
    refusal = cluster.run("recover", "--accept-loss", check=False)
    assert refusal.returncode == 1 and "Reopen" not in refusal.stdout + refusal.stderr, refusal
    up_on_trust(cluster)
    assert cluster.patient().get("z") == b"precious"
