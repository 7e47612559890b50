"""A cluster in which a recovery by release 0.1.0 has left two ranges with the same keys.

To write it again: WEIR=PROGRAM_OF_0.1.0 /usr/bin/python3 tests/left_over_range.py
"""

import signal
import tempfile
from pathlib import Path

from cluster import Cluster
from released_folders import lasting_keys, pack
from waiting import wait_until

ARCHIVE = Path(__file__).with_name("released") / "0.1.0" / "left-over-range.tar.xz"
KEPT = "memory-0"  # It missed the split, and the recovery went back to its copy.
GIVEN_UP = ["memory-1", "memory-2"]  # They still have the upper range, where "z" is "old".
ADDED = ["memory-3", "memory-4"]  # With KEPT they have the reopened range, where "z" is "new".
COMPUTE_NODES = ["compute-0", "compute-1"]


def leave_a_range_behind(cluster: Cluster) -> None:
    cluster.up(compute_lanes=1, memory_lanes=1)
    cluster.patient().set("z", "old")
    cluster.kill(KEPT, signal.SIGTERM)
    cluster.run("split", "m")
    cluster.run("move", "a", "compute-0")
    cluster.run("move", "m", "compute-1")
    for name in GIVEN_UP:
        cluster.kill(name)
    cluster.start(KEPT)
    for name in GIVEN_UP:
        cluster.run("local", "add", "memory")
        cluster.run("node", "lost", name)
    cluster.run("recover", "--accept-loss")
    cluster.wait_healthy()
    cluster.patient().set("z", "new")
    for name in GIVEN_UP:
        cluster.start(name)
    wait_until(lambda: bool(cluster.patient(1).get("z") == b"old"))
    for name in [*COMPUTE_NODES, KEPT, *GIVEN_UP, *ADDED]:
        cluster.kill(name, signal.SIGTERM)


def main() -> None:
    with tempfile.TemporaryDirectory() as scratch:
        cluster = Cluster(Path(scratch) / "cluster")
        try:
            leave_a_range_behind(cluster)
            facts = {"etcd": lasting_keys(cluster)}
        finally:
            cluster.close()
        pack(cluster, facts, ARCHIVE)


if __name__ == "__main__":
    main()
