"""Open bugs: commands that are answered too late, or given up too soon."""

import contextlib
import socket
import time

import pytest
import redis

from open_bugs import open_bug, promise
from waiting import wait_until

pytestmark = pytest.mark.long_lease

REFUSED = "weir_resp_refused_total"
SMALL = {"compute": 1, "compute_lanes": 1, "memory_lanes": 1, "memtable_size": "8MiB",
         "memory_args": ""}


@open_bug("the second scan of a connection runs although its client has hung up")
def test_a_get_is_answered_after_many_clients_hang_up_on_pipelined_scans(new_cluster):
    cluster = new_cluster
    cluster.up(**SMALL)
    client = cluster.patient()
    for first in range(0, 200_000, 1000):
        client.mset({f"{{s}}{number:06}": bytes(100) for number in range(first, first + 1000)})
    refused_before = cluster.metrics("compute-0")[REFUSED]
    host, port = cluster.node("compute-0")["resp"].split(":")
    with contextlib.ExitStack() as crowd:
        connections = [crowd.enter_context(socket.create_connection((host, int(port))))
                       for _ in range(900)]
        for connection in connections:
            connection.sendall(b"RANGE {s} {t} LIMIT 200000\r\n" * 2)
        wait_until(lambda: cluster.metrics("compute-0")[REFUSED] > refused_before)
    try:
        answer = cluster.redis(socket_timeout=5).get("{s}000000")
    except (redis.TimeoutError, redis.ResponseError) as error:
        answer = error
    cluster.kill("compute-0")
    promise(answer == bytes(100), answer)


@open_bug("each read ahead of a stuck write on its key adds three seconds to the write's wait")
def test_the_stuck_writes_of_a_short_pipeline_are_answered_in_five_seconds(new_cluster):
    """A node that has lost its lease refuses them at once, so this needs the long one."""
    cluster = new_cluster
    cluster.up(**SMALL)
    cluster.patient().set("fare", 1)
    cluster.kill("memory-0")
    cluster.kill("memory-1")
    pipeline = cluster.redis().pipeline(transaction=False)
    for _ in range(4):
        pipeline.get("fare").incr("fare")
    began = time.monotonic()
    replies = pipeline.execute(raise_on_error=False)
    wait = time.monotonic() - began
    promise(wait < 6, (wait, replies))
