"""A proxy on a slow link."""

import redis

from cluster import LONG_LEASE
from conftest import managed_cluster
from network import Network
from test_promises import in_own_process


def read_over_a_slow_link(folder):
    network = Network()
    batches = [{f"{{{count}}}{number}": bytes(size) for number in range(count)}
               for count, size in [(4, 1_000_000), (300, 6000)]]
    with managed_cluster(folder / "cluster") as cluster:
        cluster.up(compute=1, compute_lanes=1, proxies=1, **LONG_LEASE)
        client = cluster.patient()
        for rows in batches:
            assert all(client.set(key, value) for key, value in rows.items())
        network.throttle(cluster.node("compute-0"), "2mbit")
        proxy = redis.Redis(*cluster.node("proxy-0")["resp"].split(":"), socket_timeout=300)
        for rows in batches:
            assert proxy.mget(list(rows)) == list(rows.values())


def test_an_mget_of_few_large_or_many_small_values_finishes_at_two_megabits_a_second(tmp_path):
    in_own_process(read_over_a_slow_link, tmp_path)
