"""Open bugs of copies that missed a join."""

import signal
import time

from admin import starts, write
from open_bugs import open_bug, promise
from waiting import wait_until


@open_bug("a copy that missed a join stays once both of its peers have left", race=True)
def test_a_copy_that_missed_a_join_is_freed_though_its_peers_have_left(new_cluster):
    def is_joined_and_replaced():
        status = cluster.status()
        return starts(status) == [b""] and "memory-0" not in status["ranges"][0]["replicas"]

    def is_freed():
        return cluster.metrics("memory-0")["weir_replica_copies"] == 0

    cluster = new_cluster
    cluster.up(compute=1, compute_lanes=1, compute_args="--fixed-replicas --replace-after=2s")
    cluster.run("split", "m")
    write(cluster.patient(), {b"a": b"kept", b"z": b"deleted"})
    for _ in range(3):
        cluster.run("local", "add", "memory")
    cluster.wait_healthy()
    cluster.kill("memory-0", signal.SIGTERM)
    cluster.patient().delete("z")
    wait_until(is_joined_and_replaced, timeout=120, pause=0.5)
    for name in ("memory-1", "memory-2"):
        cluster.run("node", "drain", name)
        cluster.kill(name, signal.SIGTERM)
        cluster.run("node", "lost", name)
    cluster.start("memory-0")
    end = time.monotonic() + 10
    wait_until(lambda: is_freed() or time.monotonic() > end, pause=0.5)
    promise(is_freed(), "the old copy stays")
