"""A recovery with an etcd that lacks some memory nodes, as a backup from before they joined."""

import signal

from admin import everything, write
from closures import up_on_trust
from released_folders import post
from test_recovery import ROWS
from waiting import wait_until


def test_nodes_that_a_restored_etcd_does_not_list_are_not_given_up_unasked(new_cluster):
    cluster = new_cluster
    cluster.up(compute=1, memory=6)
    write(cluster.redis(), ROWS)
    cluster.run("split", "m")

    def spread():
        status = cluster.status()
        counts = [node["ranges"] for node in status["nodes"] if node["role"] == "memory"]
        return status["healthy"] and counts == [1] * 6 and status["ranges"]

    _, upper = wait_until(spread, timeout=120)
    for name in ["compute-0", *upper["replicas"]]:
        cluster.kill(name, signal.SIGTERM)
    post(cluster, "deleterange", key=f"/weir/ranges/{upper['id']}")
    for name in upper["replicas"]:
        for folder in ("members", "journals"):
            post(cluster, "deleterange", key=f"/weir/{folder}/{name}")
    cluster.start("compute-0")
    wait_until(lambda: "accept-loss" in str(cluster.status()["problems"]))

    refusal = cluster.run("recover", "--accept-loss", check=False)
    assert refusal.returncode == 1 and "start every memory node" in refusal.stderr, refusal.stdout
    up_on_trust(cluster)
    assert everything(cluster.patient()) == ROWS
