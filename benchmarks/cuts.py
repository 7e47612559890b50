#!/usr/bin/python3
"""Prints whether reads of all ranges end while transfers keep them busy, and what they cost those.

Each reader has a run of `weir bench --shape transfers` to itself, on a new cluster.
"""

import argparse
import statistics
import time
from collections.abc import Callable, Iterator
from itertools import pairwise
from pathlib import Path

import redis

from harness import background_bench, local_cluster, use_program
from transfers import split_books

from cluster import Cluster
from continuous import Backup

BOOKS = ("books/", "books0")
# Each step yields the seconds that it has taken, or None if it has failed.
Steps = Iterator[float | None]


def timed(call: Callable[[], object], pause_s: float) -> Steps:
    while True:
        start = time.monotonic()
        try:
            call()
            yield time.monotonic() - start
        except redis.ResponseError:
            yield None
        time.sleep(pause_s)


def nothing(_: Cluster, end: float) -> Steps:
    time.sleep(end - time.monotonic())
    yield from ()


def snapshots(cluster: Cluster, _: float) -> Steps:
    """One a second, which soon ends by itself."""
    client = cluster.redis()
    return timed(lambda: client.execute_command("SNAPSHOT", "OPEN", *BOOKS, "TTL", 2), 1)


def greedy(cluster: Cluster, _: float) -> Steps:
    """Instants of all ranges, back to back."""
    client = cluster.redis()
    return timed(lambda: client.execute_command("FEED", "OPEN", *BOOKS), 0)


def feed(cluster: Cluster, _: float) -> Steps:
    """A step is a batch."""
    client = cluster.redis()
    cursor = client.execute_command("FEED", "OPEN", *BOOKS)

    def read_batch() -> None:
        nonlocal cursor
        while True:
            cursor, changes = client.execute_command("FEED", "READ", cursor, "LIMIT", 20_000)
            if not changes or changes[-1][-1]:
                return

    return timed(read_batch, 0)


def backup(cluster: Cluster, end: float) -> Steps:
    """A step is the time between two points, which should be three seconds."""
    with Backup(cluster, cluster.dir / "vault").running(may_lag=True) as running:
        time.sleep(end - time.monotonic())
        times = sorted(file.stat().st_mtime for file in running.folder.glob("points/after-*"))
    return (later - earlier for earlier, later in pairwise(times))


READERS = {reader.__name__: reader for reader in (nothing, snapshots, backup, greedy, feed)}


def run(flags: argparse.Namespace, name: str) -> None:
    words = ["--compute=3", "--memory=3", "--pool-size=2GiB", f"--compute-lanes={flags.lanes}",
             f"--memory-lanes={flags.lanes}"]
    with local_cluster(flags.dir, *words) as cluster:
        split_books(cluster, flags.ranges)
        steps = []
        with background_bench(cluster, shape="transfers", keys=flags.accounts, rate=flags.rate,
                              threads=flags.threads, warm_up="2s", settle="0s") as result:
            end = time.monotonic() + flags.seconds
            for step in READERS[name](cluster, end):
                steps.append(step)
                if name != "backup" and time.monotonic() > end:
                    break
        ranges = len(cluster.status()["ranges"])
        retakes = sum(cluster.metrics(node["name"]).get("weir_client_snapshot_failures_total", 0)
                      for node in cluster.nodes("compute"))
    writes, waits = result["writes"], [step * 1000 for step in steps if step is not None]
    print(f"{name:10} {ranges:6} {len(waits):5} {len(steps) - len(waits):6} {retakes:7.0f} "
          f"{statistics.median(waits or [0]):6.0f} {max(waits, default=0):6.0f} "
          f"{writes['rate']:11.0f} "
          + " ".join(f"{writes[f'{figure}_ms'] or float('inf'):6.1f}"
                     for figure in ("p50", "p99", "worst"))
          + f" {writes['misses'] - writes['slow']:6}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", nargs="?", type=Path)
    parser.add_argument("--readers", nargs="+", choices=READERS, default=list(READERS))
    parser.add_argument("--ranges", type=int, default=3000)
    parser.add_argument("--accounts", type=int, default=300_000)
    parser.add_argument("--rate", type=int, default=30_000, help="transfers a second")
    parser.add_argument("--seconds", type=int, default=15, help="for each reader")
    parser.add_argument("--lanes", type=int, default=4, help="of each node")
    parser.add_argument("--threads", type=int, default=2)
    parser.add_argument("--dir", type=Path, default=Path("/dev/shm"),
                        help="where the nodes keep their files; by default in memory")
    flags = parser.parse_args()
    if flags.program:
        use_program(flags.program)
    print("reader     ranges steps failed retakes median  worst transfers/s    p50    p99  worst"
          " failed")
    for name in flags.readers:
        run(flags, name)


if __name__ == "__main__":
    main()
