"""Known issues of compute nodes whose network fails in part."""

import time
from concurrent.futures import ThreadPoolExecutor

import redis

from conftest import managed_cluster
from network import CLIENTS, Network
from open_bugs import open_bug, promise
from test_promises import in_own_process
from test_zones import PREFIXES, split
from waiting import wait_until


def failures(cluster, key, seconds):
    """Of writes through compute-0."""
    client, errors, end = cluster.redis(0), [], time.monotonic() + seconds
    while time.monotonic() < end:
        try:
            client.set(key, bytes(2000))
        except redis.ResponseError as error:
            errors.append(str(error))
    return errors


def cut_a_standby_off(folder):
    network = Network()
    with managed_cluster(folder / "cluster") as cluster:
        cluster.up(compute_lanes=1)
        cluster.run("move", "key", "compute-0")
        failures(cluster, "key", 1)
        network.cut([cluster.node("compute-1")], [cluster.node("compute-0"), CLIENTS])
        promise(not (errors := failures(cluster, "key", 3)), errors)


@open_bug("a standby that nobody reaches takes a healthy owner's ranges", race=True)
def test_a_healthy_owner_serves_on_while_its_standby_is_cut_off(tmp_path):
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
