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


def begins_with_the_cause(status):
    return any(
        problem["cause"].startswith("memory-0 is not in touch with etcd, so its ranges")
        and "its way to etcd" in problem["remedy"] for problem in status["problems"][:1])


def lose_etcd_and_a_peer(network, cluster):
    """Returns once the status begins with the cause."""
    cluster.up(compute=1, compute_lanes=1)
    wait_until(lambda: takes_a_write(cluster))
    network.cut([cluster.node("memory-0")], cluster.nodes("etcd"))
    cluster.kill("memory-1")
    wait_until(lambda: begins_with_the_cause(cluster.status()))


def follow_the_remedy(folder):
    network = Network()
    with managed_cluster(folder / "cluster") as cluster:
        lose_etcd_and_a_peer(network, cluster)
        network.heal()
        wait_until(lambda: takes_a_write(cluster))
        wait_until(lambda: "in touch with etcd" not in str(cluster.status()["problems"]))


def test_the_status_names_the_copy_that_stops_the_writes(tmp_path):
    in_own_process(follow_the_remedy, tmp_path)


def lose_the_owner_too(folder):
    network = Network()
    with managed_cluster(folder / "cluster") as cluster:
        lose_etcd_and_a_peer(network, cluster)
        cluster.kill("compute-0")
        wait_until(lambda: begins_with_the_cause(cluster.status()))


def test_it_still_does_once_the_range_is_closed(tmp_path):
    in_own_process(lose_the_owner_too, tmp_path)


def lose_both_under_ack_memory(folder):
    network = Network()
    with managed_cluster(folder / "cluster") as cluster:
        cluster.up(compute=1, compute_lanes=1, ack="memory")
        wait_until(lambda: takes_a_write(cluster))
        cluster.kill("memory-1")
        # This write makes both other copies leave their marks.
        wait_until(lambda: takes_a_write(cluster))
        network.cut([cluster.node("memory-0")], cluster.nodes("etcd"))
        wait_until(lambda: "no new copy, but only if" in str(cluster.status()["problems"]))
        wait_until(lambda: takes_a_write(cluster))


def test_under_ack_memory_the_writes_go_on_and_the_status_does_not_deny_it(tmp_path):
    in_own_process(lose_both_under_ack_memory, tmp_path)
