"""Open bugs in which one node's pause causes an UNKNOWN."""

import os
import select
import time
from unittest import mock

from open_bugs import open_bug, promise
from preload import preload
from recorded.history import FENCE_S
from recorded.recorder import encode
from test_fencing import ask, connect, frozen, reply_to, write
from waiting import wait_until


@open_bug("a fence leaves a DELRANGE half done", race=True)
def test_a_delrange_that_a_pause_interrupts_gets_busy_or_its_result(new_cluster):
    cluster, keys = new_cluster, [f"key{number:02}" for number in range(30)]
    cluster.up(verb_latency="2ms")
    cluster.run("split", keys[0], *(f"--and={key}" for key in keys[1:]))
    other = cluster.patient(1)
    with connect(cluster) as client:
        write(client, keys[0].encode(), b"v")
        client.sendall(encode((b"DELRANGE", b"key", b"kez")))
        wait_until(lambda: other.get(keys[0]) is None or select.select([client], [], [], 0)[0],
                   pause=0.001)
        with frozen(cluster):
            time.sleep(FENCE_S)
        reply = reply_to(client)
    promise(reply.startswith("+OK" if other.get(keys[0]) is None else "-BUSY"), reply)


@open_bug("a slow clock and a fail-over end a client's first write as UNKNOWN", race=True)
def test_a_first_write_outlasts_a_fail_over_whatever_the_clocks(new_cluster, tmp_path):
    cluster = new_cluster
    cluster.up(compute_lanes=1, proxies=1)
    cluster.kill("proxy-0")
    with mock.patch.dict(os.environ, WEIR_TEST_CLOCK_SHIFT="-7200"):
        preload("skewed_clock", tmp_path)
        cluster.start("proxy-0")
    cluster.run("move", "trip", "compute-1")
    time.sleep(10)  # Then the owner's next write raises the range's horizon.
    cluster.patient().set("trip", "requested")
    with connect(cluster, "proxy-0") as client:
        assert ask(client, b"EXISTS", b"trip") == ":1"
        with frozen(cluster, "compute-1"):
            reply = ask(client, b"SET", b"trip", b"started")
    promise(not reply.startswith("-UNKNOWN"), reply)
