"""Compute nodes whose network fails in part."""

import time

import redis

from conftest import managed_cluster
from network import CLIENTS, Network
from test_promises import in_own_process

# A stall of the machine must not fence a node or move a range. A standby waits 300 ms.
LEASE = {"compute_args": "--lease-timeout=2s"}


def failures(cluster, key, seconds):
    """Of writes through compute-0."""
    client, errors, end = cluster.redis(0), [], time.monotonic() + seconds
    while time.monotonic() < end:
        try:
            client.set(key, bytes(2000))
        except redis.ResponseError as error:
            errors.append(str(error))
    return errors


def failures_beside_a_cut_off_standby(folder, lease):
    network = Network()
    with managed_cluster(folder / "cluster") as cluster:
        cluster.up(compute_lanes=1, **lease)
        cluster.run("move", "key", "compute-0")
        failures(cluster, "key", 1)
        network.cut([cluster.node("compute-1")], [cluster.node("compute-0"), CLIENTS])
        return failures(cluster, "key", 3)


def cut_a_standby_off(folder):
    assert not failures_beside_a_cut_off_standby(folder, LEASE)


def test_a_healthy_owner_serves_on_while_its_standby_is_cut_off(tmp_path):
    in_own_process(cut_a_standby_off, tmp_path)


def move_to_a_node_that_loses_large_packets(folder):
    network = Network()
    with managed_cluster(folder / "cluster") as cluster:
        cluster.up(compute_lanes=1, compute_args="--lease-timeout=60s")
        cluster.run("move", "key", "compute-0")
        network.drop_large(cluster.node("compute-1"))
        refusal = cluster.run("move", "key", "compute-1", check=False)
        assert "reaches neither three copies" in refusal.stderr
        cluster.patient().set("key", bytes(2000))


def test_no_range_is_moved_to_a_node_that_cannot_replicate(tmp_path):
    in_own_process(move_to_a_node_that_loses_large_packets, tmp_path)
