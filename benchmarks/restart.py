#!/usr/bin/python3
"""Times the restart of a memory node with a long journal: after a kill, and after a clean stop.

Many ranges let the journal grow as it does at full size, with far less data.
"""

import argparse
import signal
import time
from contextlib import suppress
from pathlib import Path

from harness import MIB, local_cluster, sample_bench, split_ledger, words_of

from cluster import Cluster
from waiting import wait_until


def serves(cluster: Cluster, name: str) -> bool:
    with suppress(OSError):
        return bool(cluster.metrics(name))
    return False


def restart(cluster: Cluster, name: str, number: signal.Signals) -> None:
    began = time.monotonic()
    cluster.kill(name, number)
    stopped = time.monotonic()
    journal = Path(cluster.node(name)["data_dir"]) / "journal"
    size = sum(path.stat().st_size for path in journal.iterdir())
    cluster.start(name)
    wait_until(lambda: serves(cluster, name), 600)
    print(f"{number.name}: stops in {stopped - began:.1f} s with {size // MIB} MiB of journal "
          f"files, and starts in {time.monotonic() - stopped:.1f} s")
    cluster.wait_healthy()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--keys", type=int, default=10_000_000)
    parser.add_argument("--ranges", type=int, default=225)
    parser.add_argument("--pool-size", default="16GiB")
    parser.add_argument("--dir", type=Path, help="where to make the cluster's temporary folder")
    flags = parser.parse_args()
    words = words_of(compute=1, memory=3, memory_lanes=1, pool_size=flags.pool_size)
    with local_cluster(flags.dir, *words) as cluster:
        split_ledger(cluster, flags.ranges)
        load = words_of(dir=cluster.dir, keys=flags.keys, rate=100, duration="1s", settle=0)
        sample_bench(load, lambda: None, 0.2)
        restart(cluster, "memory-0", signal.SIGKILL)
        restart(cluster, "memory-1", signal.SIGTERM)


if __name__ == "__main__":
    main()
