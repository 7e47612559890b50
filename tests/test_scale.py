"""Hundreds of ranges on more nodes than watch any one compute node."""

import signal
from collections import Counter

from patience import pipelined
from waiting import wait_until

RANGE_COUNT = 200


def owners(cluster):
    return Counter(part["owner"] for part in cluster.status()["ranges"])


def write_to_all(client, keys, value):
    """Returns what the keys held. A write that is refused has not happened, and is sent again."""
    return pipelined(client, [("SET", key, value, "GET") for key in keys])


def test_many_ranges_change_hands_without_etcd_when_nodes_freeze_and_die(new_cluster):
    cluster = new_cluster
    cluster.up(compute=4, memory=6, compute_lanes=1, memory_lanes=1, pool_size="256MiB")
    keys = [f"key{number:03}" for number in range(RANGE_COUNT)]
    made = cluster.run("split", keys[0], *(f"--and={key}" for key in keys[1:])).stdout
    assert len(made.splitlines()) == RANGE_COUNT
    wait_until(lambda: all(owners(cluster)[f"compute-{index}"] >= 25 for index in range(4)), 180)
    client = cluster.redis(0)
    assert write_to_all(client, keys, "first") == [None] * RANGE_COUNT

    cluster.kill("etcd-0")
    cluster.kill("compute-3", signal.SIGSTOP)
    try:
        assert write_to_all(client, keys, "second") == [b"first"] * RANGE_COUNT
        cluster.kill("compute-2")
        assert write_to_all(client, keys, "third") == [b"second"] * RANGE_COUNT
    finally:
        cluster.kill("compute-3", signal.SIGCONT)
    assert write_to_all(cluster.redis(3), keys, "last") == [b"third"] * RANGE_COUNT
    for name in ["compute-0", "compute-1"]:
        assert cluster.metrics(name)["weir_owner_failovers_total"] > 0
