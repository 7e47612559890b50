"""A known issue of proxies on slow links."""

import redis

from cluster import LONG_LEASE
from conftest import managed_cluster
from network import Network
from open_bugs import open_bug, promise
from test_promises import in_own_process


def read_over_a_slow_link(folder):
    network, keys = Network(), ["a", "b", "c", "d"]
    with managed_cluster(folder / "cluster") as cluster:
        cluster.up(compute=1, compute_lanes=1, proxies=1, **LONG_LEASE)
        for key in keys:
            cluster.patient().set(key, bytes(1_000_000))
        network.throttle(cluster.node("compute-0"), "2mbit")
        try:
            redis.Redis(*cluster.node("proxy-0")["resp"].split(":"), socket_timeout=300).mget(keys)
        except redis.ResponseError as error:
            promise(not str(error).startswith("BUSY"), error)
            raise


@open_bug("an MGET goes on only while 1 MiB arrives in each round", race=True)
def test_an_mget_of_four_megabytes_finishes_at_two_megabits_a_second(tmp_path):
    in_own_process(read_over_a_slow_link, tmp_path)
