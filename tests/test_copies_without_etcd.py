"""A memory node that cannot reach a sound etcd, while another copy of its range is away."""

import redis

from conftest import managed_cluster
from network import Network
from test_promises import in_own_process
from waiting import wait_until


def takes_a_write(cluster):
    try:
        return cluster.redis(0).set("key", "value")
    except redis.ResponseError:
        return False


def lose_etcd_and_a_peer(network, cluster):
    """Returns once the status begins with the cause."""
    cluster.up(compute=1, compute_lanes=1)
    wait_until(lambda: takes_a_write(cluster))
    network.cut([cluster.node("memory-0")], cluster.nodes("etcd"))
    cluster.kill("memory-1")
    wait_until(lambda: any(
        problem["cause"].startswith("memory-0 is not in touch with etcd, so its ranges")
        and "its way to etcd" in problem["remedy"] for problem in cluster.status()["problems"][:1]))


def follow_the_remedy(folder):
    network = Network()
    with managed_cluster(folder / "cluster") as cluster:
        lose_etcd_and_a_peer(network, cluster)
        network.heal()
        wait_until(lambda: takes_a_write(cluster))
        wait_until(lambda: "in touch with etcd" not in str(cluster.status()["problems"]))


def test_the_status_names_the_copy_that_stops_the_writes(tmp_path):
    in_own_process(follow_the_remedy, tmp_path)
