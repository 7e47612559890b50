"""A proxy whose wall clock is two hours slow. The simulator has the other cases."""

import os
import time
from unittest import mock

from preload import preload
from test_fencing import ask, connect, frozen
from waiting import wait_until


def test_a_first_write_outlasts_a_fail_over_whatever_the_clocks(new_cluster, tmp_path):
    cluster = new_cluster
    cluster.up(compute_lanes=1, proxies=1)
    cluster.kill("proxy-0")
    with mock.patch.dict(os.environ, WEIR_TEST_CLOCK_SHIFT="-7200"):
        preload("skewed_clock", tmp_path)
        cluster.start("proxy-0")
    cluster.run("move", "trip", "compute-1")
    time.sleep(10)  # Then the owner's next write may raise the range's horizon.
    cluster.patient().set("trip", "requested")
    with connect(cluster, "proxy-0") as client:
        wait_until(lambda: ask(client, b"EXISTS", b"trip") == ":1")
        with frozen(cluster, "compute-1"):
            reply = ask(client, b"SET", b"trip", b"started")
    assert reply.startswith(("+OK", "-BUSY")), reply
