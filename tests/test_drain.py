"""`weir node drain` and the spreading of copies, with real processes.

test_promises.py does the same under recorded load and faults.
"""

import signal
import time

from admin import everything, fill_four_ranges, owners, writer
from waiting import wait_until


def nodes(cluster):
    return {node["name"]: node for node in cluster.status()["nodes"]}


def refusal(cluster, *args):
    done = cluster.run(*args, check=False)
    assert done.returncode == 1
    return done.stderr


def test_a_compute_node_is_drained_until_it_restarts(new_cluster):
    cluster = new_cluster
    cluster.up(compute_args="--lease-timeout=60s")  # A false alarm would hand ranges back.
    rows = fill_four_ranges(cluster)
    cluster.run("move", "a", "compute-0")
    with writer(cluster.redis(0)) as acknowledged:
        assert "compute-0 is empty" in cluster.run("node", "drain", "compute-0").stdout
        assert owners(cluster) == {"compute-1": 4}
        assert "drained" in cluster.run("status").stdout
    assert "is draining" in refusal(cluster, "move", "a", "compute-0")
    assert "last compute node" in refusal(cluster, "node", "drain", "compute-1")

    cluster.kill("compute-0", signal.SIGTERM)
    assert "does not answer" in refusal(cluster, "node", "drain", "compute-0")
    cluster.start("compute-0")
    wait_until(lambda: owners(cluster) == {"compute-0": 2, "compute-1": 2})
    cluster.run("local", "add", "compute")
    wait_until(lambda: owners(cluster)["compute-2"] == 1)
    assert everything(cluster.redis(0)) == rows | acknowledged


def test_a_memory_node_is_replaced_by_adding_one_and_draining_it(cluster):
    rows = fill_four_ranges(cluster)
    for command in ("drain", "undrain"):
        assert "no node named" in refusal(cluster, "node", command, "memory-9")
    assert "only 2 others" in refusal(cluster, "node", "drain", "memory-1")
    assert not any(node["draining"] for node in nodes(cluster).values())

    with writer(cluster.redis(0)) as acknowledged:
        cluster.run("local", "add", "memory")
        wait_until(lambda: all(nodes(cluster)[f"memory-{i}"]["ranges"] == 3 for i in range(4)))
        report = cluster.run("node", "drain", "memory-1").stdout
    assert "memory-1 is empty" in report and "weir node lost memory-1" in report
    assert "only 2 others" in refusal(cluster, "node", "drain", "memory-2")

    cluster.kill("memory-1")
    cluster.start("memory-1")
    time.sleep(1)
    assert nodes(cluster)["memory-1"]["draining"] and nodes(cluster)["memory-1"]["ranges"] == 0
    cluster.kill("memory-1", signal.SIGTERM)
    cluster.run("node", "lost", "memory-1")
    wait_until(lambda: cluster.status()["problems"] == [])
    assert not nodes(cluster)["memory-1"]["draining"]
    assert everything(cluster.redis(1)) == rows | acknowledged
