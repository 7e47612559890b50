#!/usr/bin/python3
"""Shows whether space returns: inserts matched by deletes, and then scans of a queue's head.

Each part has a local cluster of its own. Disk is all that the file system has given to a memory
node's folder, journal included. Live bytes are the keys and values of one copy.
"""

import argparse
import os
import statistics
import time
from contextlib import suppress
from pathlib import Path
from typing import Any, NamedTuple

from harness import MIB, cluster_words, local_cluster, sample_bench, words_of

from cluster import Cluster

VALUE_SIZE = 300
ROW_SIZE = 36 + VALUE_SIZE
BATCH_SIZE = 1000
WRITERS = {"journal": "journal", "flushes": "store_flush", "merges": "store_merge"}


class Sample(NamedTuple):
    """Bytes are those of the fullest memory node."""

    time: float
    pool: int
    disk: int
    journal: int
    ranges: int


def disk_use(folder: str) -> tuple[int, int]:
    """Of all files, and of the journal's."""
    sizes = {}
    for path in Path(folder).rglob("*"):
        with suppress(FileNotFoundError):
            sizes[path.name] = path.stat().st_blocks * 512
    return sum(sizes.values()), sum(sizes[name] for name in sizes if name.startswith("journal-"))


def take_sample(cluster: Cluster) -> Sample:
    status = cluster.status()
    pool = max(node.get("pool_bytes_used", 0) for node in status["nodes"])
    disk, journal = max(disk_use(node["data_dir"]) for node in cluster.nodes("memory"))
    return Sample(time.time(), pool, disk, journal, len(status["ranges"]))


def churn(cluster: Cluster, flags: argparse.Namespace) -> None:
    words = words_of(dir=cluster.dir, rate=flags.rate, keys=flags.keys, duration=flags.duration,
                     read_back=True)
    result, samples = sample_bench(words, lambda: take_sample(cluster), 1)
    live = result["live_keys"] * ROW_SIZE
    start, elapsed, user_bytes = result["started_at"], result["elapsed_s"], result["user_bytes"]
    print(f"{live / MIB:.0f} MiB live. The fullest memory node, and its highest values:\n"
          "  up to s  ranges  pool MiB  journal MiB  disk MiB  disk / live: mean  highest")
    for tenth in range(10):
        part = [one for one in samples if tenth <= (one.time - start) / elapsed * 10 < tenth + 1]
        if not part:
            continue
        _, pool, disk, journal, ranges = Sample._make(max(column) for column in zip(*part))
        print(f"{elapsed * (tenth + 1) / 10:9.0f}{ranges:8}{pool / MIB:10.0f}{journal / MIB:13.0f}"
              f"{disk / MIB:10.0f}{statistics.mean(one.disk for one in part) / live:19.2f}"
              f"{disk / live:9.2f}")
    writes = result["writes"]
    print(f"{writes['rate']:.0f} writes/s and {result['deletes']['rate']:.0f} deletes/s, "
          f"worst {writes['worst_ms']:.0f} ms, {writes['slow']} slow, {writes['refused']} refused; "
          f"{result['wrong']} wrong answers, {result['keys_read_back']} keys read back")
    if writes["refused"]:
        print("Refused inserts left fewer live bytes than the table assumes.")
    totals = result["node_totals"]["memory"]
    shares = (f"{name} {totals[f'weir_{counter}_written_bytes_total'] / 3 / user_bytes:.2f}"
              for name, counter in WRITERS.items())
    print(f"{result['flushes']:.0f} flushes and {result['merges']:.0f} merges. "
          f"Written by one copy for each byte set: {', '.join(shares)}")


class Queue:
    """Numbered keys, which are added at the tail and deleted at the head."""

    def __init__(self, client: Any) -> None:
        self.client = client
        self.head = self.tail = 0

    @staticmethod
    def key(number: int) -> bytes:
        # Each batch is a group, and so one command.
        return b"queue/{%09d}%03d" % divmod(number, BATCH_SIZE)

    def call(self, *command: object) -> Any:
        while True:
            try:
                return self.client.execute_command(*command)
            except Exception as error:
                if not str(error).startswith("BUSY"):
                    raise

    def push(self) -> None:
        keys = map(self.key, range(self.tail, self.tail + BATCH_SIZE))
        self.call("MSET", *(part for key in keys for part in (key, key.ljust(VALUE_SIZE))))
        self.tail += BATCH_SIZE

    def pop(self) -> None:
        keys = map(self.key, range(self.head, self.head + BATCH_SIZE))
        assert self.call("DEL", *keys) == BATCH_SIZE
        self.head += BATCH_SIZE

    def time_scan(self) -> float:
        """Reads the first ten rows, from the very start. In ms."""
        began = time.perf_counter()
        rows = self.call("RANGE", "queue/", "queue0", "LIMIT", 10)
        taken = time.perf_counter() - began
        keys = map(self.key, range(self.head, self.head + 10))
        assert rows == [part for key in keys for part in (key, key.ljust(VALUE_SIZE))]
        return 1000 * taken


def report(what: str, times: list[float]) -> None:
    print(f"  {what}: first {times[0]:.1f}, median {statistics.median(times):.1f}, "
          f"p99 {sorted(times)[len(times) * 99 // 100]:.1f}, worst {max(times):.1f} ms")


def scan_queue(cluster: Cluster, flags: argparse.Namespace) -> None:
    queue = Queue(cluster.redis())
    while queue.tail < flags.queue_deleted + flags.queue_live:
        queue.push()
    print(f"Scans of the head of a queue of {flags.queue_live} keys")
    report("before any delete", [queue.time_scan() for _ in range(1000)])
    while queue.head < flags.queue_deleted:
        queue.pop()
    report(f"right after {queue.head} deletes", [queue.time_scan() for _ in range(1000)])
    times = []
    began = time.monotonic()
    while queue.head < 2 * flags.queue_deleted:
        queue.push()
        queue.pop()
        times.append(queue.time_scan())
    report(f"while it moves on by {flags.queue_deleted / (time.monotonic() - began):.0f} keys/s",
           times)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--parts", nargs="+", choices=["churn", "queue"],
                        default=["churn", "queue"])
    parser.add_argument("--duration", default="10m")
    parser.add_argument("--rate", type=int, default=300_000,
                        help="SETs a second. Half add a key, and each of those brings a delete.")
    parser.add_argument("--keys", type=int, default=20_000_000)
    parser.add_argument("--queue-deleted", type=int, default=1_000_000)
    parser.add_argument("--queue-live", type=int, default=1_000_000)
    parser.add_argument("--ack", choices=["disk", "memory"], default="disk")
    parser.add_argument("--pool-size", default="16GiB")
    parser.add_argument("--up", default="", help="more flags for `weir local up`")
    flags = parser.parse_args()
    print(f"{len(os.sched_getaffinity(0))} cores, --ack {flags.ack}")
    for part in flags.parts:
        with local_cluster(None, *cluster_words(flags), "--memory=3", *flags.up.split()) as cluster:
            {"churn": churn, "queue": scan_queue}[part](cluster, flags)


if __name__ == "__main__":
    main()
