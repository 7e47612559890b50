#!/usr/bin/python3
"""Measures how long writes wait while greedy readers scan a loaded local cluster.

One `weir bench` runs throughout. Each trial lets one kind of reader repeat its call, without a
pause, through the Redis ports. "frozen" is the share of the time for which a range was held.
"""

import argparse
import json
import random
import re
import socket
import statistics
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from typing import Any, Callable

from failover import COMPUTE_COUNT, checked_load
from harness import cluster_words, local_cluster, make_parser
from scale import split_evenly
from spans import Span, measure

from cluster import Cluster
from recorded.recorder import encode

KEY = re.compile(rb"\r\n(ledger/[^\r]*)\r\n")
END = b"$12\r\nend of reply\r\n"


class Refused(Exception):
    pass


class Reader:
    """A connection that does not parse rows, as Python would then be the limit."""

    def __init__(self, address: str, keys: list[bytes], starts: list[bytes]) -> None:
        host, port = address.split(":")
        self._socket = socket.create_connection((host, int(port)), 60)
        self._buffer = memoryview(bytearray(80 << 20))
        self._keys = keys
        self._starts = starts
        self.received = 0

    def close(self) -> None:
        self._socket.close()

    def ask(self, *words: bytes, times: int = 1) -> memoryview:
        self._socket.sendall(encode(words) * times + encode((b"ECHO", b"end of reply")))
        size = 0
        while self._buffer[max(size - len(END), 0):size] != END:
            if not (count := self._socket.recv_into(self._buffer[size:])):
                raise ConnectionError("closed")
            size += count
        self.received += size
        if self._buffer[:1] == b"-":
            raise Refused(bytes(self._buffer[1:size]).splitlines()[0].decode())
        return self._buffer[:size - len(END)]

    def open(self) -> bytes:
        return bytes(self.ask(b"SNAPSHOT", b"OPEN", b"", b"", b"TTL", b"3600")).split()[1]

    def rest(self) -> None:
        time.sleep(0.1)

    def page_through_all(self) -> None:
        snapshot, start = self.open(), b""
        while keys := KEY.findall(
                self.ask(b"RANGE", start, b"", b"LIMIT", b"10000", b"AT", snapshot)[-1000:]):
            start = keys[-1] + b"\0"
        self.ask(b"SNAPSHOT", b"CLOSE", snapshot)

    def read_64_mb(self) -> None:
        self.ask(b"RANGE", random.choice(self._keys), b"", b"LIMIT", b"190000")

    def read_across_a_bound(self) -> None:
        self.ask(b"RANGE", random.choice(self._starts)[:-1], b"", b"LIMIT", b"10")

    def get_16_keys(self) -> None:
        self.ask(b"MGET", *random.sample(self._keys, 16))

    def get_10000_keys(self) -> None:
        self.ask(b"MGET", *(key + b"%d" % i for i, key in
                            enumerate(random.choices(self._keys, k=10000))))

    def open_and_close(self) -> None:
        self.ask(b"SNAPSHOT", b"CLOSE", self.open())


# What each kind repeats, and on how many connections.
KINDS: dict[str, tuple[Callable[[Reader], None], int]] = {
    "none": (Reader.rest, 1),
    "paged": (Reader.page_through_all, 1),
    "big-range": (Reader.read_64_mb, 1),
    "small-range": (Reader.read_across_a_bound, 1),
    "mget": (Reader.get_16_keys, 1),
    "mget-many": (Reader.get_16_keys, 24),
    "big-mget": (Reader.get_10000_keys, 1),
    "open": (Reader.open_and_close, 1),
    "open-many": (Reader.open_and_close, 24),
}


def frozen_seconds(cluster: Cluster) -> float:
    return sum(cluster.metrics(node["name"])["weir_owner_freeze_seconds_sum"]
               for node in cluster.nodes("compute"))


def run_trial(cluster: Cluster, kind: str, seconds: float) -> tuple[Span, dict[str, Any]]:
    call, connection_count = KINDS[kind]
    starts = [bytes.fromhex(part["start_hex"]) for part in cluster.status()["ranges"]]
    with closing(cluster.redis()) as client:
        keys = [key for start in starts
                for key in client.execute_command("RANGE", start, "", "LIMIT", 16)[::2]]
    nodes = cluster.nodes("compute")
    readers = [Reader(nodes[i % len(nodes)]["resp"], keys, starts[1:])
               for i in range(connection_count)]
    waits: list[float] = []
    refusals: Counter[str] = Counter()
    time.sleep(1)
    frozen, start = frozen_seconds(cluster), time.time()

    def repeat(reader: Reader) -> None:
        with closing(reader):
            while (began := time.time()) < start + seconds:
                try:
                    call(reader)
                except Refused as refusal:
                    refusals[str(refusal)] += 1
                waits.append(1000 * (time.time() - began))

    with ThreadPoolExecutor(connection_count) as threads:
        list(threads.map(repeat, readers))
    span = Span(kind, start, time.time())
    length = span.end - span.start
    return span, {
        "ranges": len(starts),
        "calls_per_s": len(waits) / length,
        "mb_per_s": sum(reader.received for reader in readers) / length / 1e6,
        "median_ms": statistics.median(waits),
        "worst_ms": max(waits),
        "refusals": refusals,
        "frozen": (frozen_seconds(cluster) - frozen) / length / len(starts),
    }


def report(rows: list[dict[str, Any]]) -> None:
    print("reader       ranges  worst write, ms  misses  frozen  calls/s    MB/s  "
          "call, ms: median    worst")
    for row in rows:
        print(f"{row['span']:12} {row['ranges']:6} {row['write_ms']:16.1f} {row['misses']:7} "
              f"{row['frozen']:7.1%} {row['calls_per_s']:8.1f} {row['mb_per_s']:7.1f} "
              f"{row['median_ms']:17.2f} {row['worst_ms']:8.1f}")
        for message, count in row["refusals"].items():
            print(f"  {count} got {message}")


def parse_flags() -> argparse.Namespace:
    parser = make_parser(__doc__)
    parser.add_argument("--interface", choices=["client", "resp"], default="client",
                        help="of the load")
    parser.add_argument("--kinds", choices=KINDS, nargs="+", default=list(KINDS))
    parser.add_argument("--trials", type=int, default=1, help="of each kind")
    parser.add_argument("--seconds", type=float, default=10, help="of each trial")
    parser.add_argument("--ranges", type=int, help="split into this many first")
    parser.set_defaults(rate=300_000)
    return parser.parse_args()


def main() -> int:
    flags = parse_flags()
    with local_cluster(flags.dir, *cluster_words(flags), f"--compute={COMPUTE_COUNT}", "--memory=3",
                       logs=flags.logs) as cluster:
        if flags.ranges:
            split_evenly(cluster, flags.ranges)
        with checked_load(cluster, flags) as result:
            trials = [run_trial(cluster, kind, flags.seconds)
                      for _ in range(flags.trials) for kind in flags.kinds]
            time.sleep(1)
    rows = [measure(span, result) | figures for span, figures in trials]
    report(rows)
    print(f"{result['wrong']} wrong answers, {result['writes']['refused']} writes refused, "
          f"lookup p99 {result['lookups']['p99_ms']} ms")
    if flags.json:
        flags.json.write_text(json.dumps({"trials": rows, "bench": result}))
    return int(result["exit_code"])


if __name__ == "__main__":
    sys.exit(main())
