"""Open bugs of zones."""

import subprocess
import time

from cluster import WEIR
from open_bugs import open_bug, promise
from test_zones import add, start_three_zones
from waiting import wait_until


@open_bug("a zone that fails while a copy moves within it closes the range", race=True)
def test_a_zone_may_fail_while_a_copy_moves_within_it(new_cluster):
    def has_four_members():
        return any(len(entry["replicas"]) == 4 for entry in cluster.status()["ranges"])

    def is_served():
        return all(entry["owner"] for entry in cluster.status()["ranges"])

    cluster = new_cluster
    start_three_zones(cluster, verb_latency="300ms")
    add(cluster, "--zone=c")
    cluster.run("status", "--wait")
    with subprocess.Popen([WEIR, "node", "drain", "memory-2", "--dir", cluster.dir]) as drain:
        try:
            wait_until(lambda: has_four_members() or drain.poll() is not None, pause=0)
            for name in ("memory-2", "memory-3"):
                cluster.kill(name)
        finally:
            drain.kill()
    end = time.monotonic() + 10
    wait_until(lambda: is_served() or time.monotonic() > end, pause=0.5)
    promise(is_served(), "ranges stay closed")
