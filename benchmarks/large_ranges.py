#!/usr/bin/python3
"""Measures how long writes wait while ranges of the full default size are changed and repaired.

One checked `weir bench` runs throughout. The keys are loaded into the smallest cluster, which
splits no range for its load. Once it has grown, that holds only for four ranges or more, or under
800 SETs a second.
"""

import argparse
import json
import os
import signal
import sys
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from harness import MIB, background_bench, cluster_words, local_cluster, make_parser, split_ledger
from spans import Span, measure, report

from cluster import Cluster
from waiting import wait_until

PATIENCE_S = 900


class Changes:
    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.spans: list[Span] = []

    def run(self, trial_count: int) -> None:
        self._repair()
        self._replace_a_node()
        self.cluster.run("local", "add", "compute")
        for _ in range(trial_count):
            time.sleep(3)  # The standbys are chosen anew.
            with self._span("no change"):
                time.sleep(2)
            self._fail_over()
        for _ in range(trial_count):
            part = self._largest()
            other = next(node["name"] for node in self.cluster.nodes("compute")
                         if node["name"] != part["owner"])
            with self._span("move"):
                self.cluster.run("move", self._key_in(part), other)
        for _ in range(2):
            with self._span("split"):
                self.cluster.run("split", self._key_in(self._largest()))
                time.sleep(3)  # Both parts flush what they share.

    def _fail_over(self) -> None:
        victim = self._largest()["owner"]
        with self._span("fail-over"):
            os.kill(self.cluster.node(victim)["pid"], signal.SIGKILL)
            wait_until(lambda: all(part["owner"] not in (None, victim) for part in self._ranges()))
        with self._span("owner returns"):
            wait_until(lambda: not self.cluster.running(victim))
            self.cluster.start(victim)

    def _repair(self) -> None:
        """Lookups find the damage, so it goes to the node that reads the most from its disk."""
        victim = max(self.cluster.nodes("memory"), key=lambda node: self.cluster.metrics(
            node["name"])["weir_store_cold_reads_total"])
        files = sorted(Path(victim["data_dir"]).glob("files/sorted-*"),
                       key=lambda path: path.stat().st_size)
        with self._span("repair"):
            for path in files[-8:]:
                with path.open("r+b") as file:
                    file.write(bytes(MIB))
            wait_until(lambda: self.cluster.metrics(victim["name"])["weir_replica_repairs_total"]
                       and self.cluster.status()["healthy"], PATIENCE_S)

    def _replace_a_node(self) -> None:
        victim = Counter(name for part in self._ranges()
                         for name in part["replicas"]).most_common(1)[0][0]
        with self._span("replace copies"):
            self.cluster.run("local", "add", "memory")
            self.cluster.kill(victim)
            wait_until(lambda: all(len(part["replicas"]) == 3 and victim not in part["replicas"]
                                   for part in self._ranges()), PATIENCE_S)

    def _ranges(self) -> list[Any]:
        return list(self.cluster.status()["ranges"])

    def _largest(self) -> Any:
        return max(self._ranges(), key=lambda part: int(part["bytes"]))

    def _key_in(self, part: Any) -> str:
        """Near its middle."""
        def trip(key_hex: str, otherwise: int) -> int:
            digits = bytes.fromhex(key_hex).removeprefix(b"ledger/{trip:")[:6]
            return int(digits.ljust(6, b"0"), 16) if key_hex else otherwise

        middle = (trip(part["start_hex"], 0) + trip(part["end_hex"] or "", 16**6)) // 2
        return f"ledger/{{trip:{middle:06x}"

    @contextmanager
    def _span(self, name: str) -> Iterator[None]:
        """Also waits out the second in which the span ends, so that no two share one."""
        size = self._largest()["bytes"] / 1024 / MIB
        print(f"{name}: the largest of {len(self._ranges())} ranges has {size:.1f} GiB", flush=True)
        start = time.time()
        yield
        self.spans.append(Span(name, start, time.time()))
        time.sleep(1)


def parse_flags() -> argparse.Namespace:
    parser = make_parser(__doc__)
    parser.add_argument("--trials", type=int, default=3, help="of fail-overs and of moves")
    parser.add_argument("--ranges", type=int, default=4)
    parser.add_argument("--value-size", default="300B")
    parser.set_defaults(compute=1, memory=3, compute_lanes=1, memory_lanes=1, pool_size="3GiB",
                        rate=20_000, keys=40_000_000)
    return parser.parse_args()


def main() -> int:
    flags = parse_flags()
    with local_cluster(flags.dir, *cluster_words(flags), "--compute-args=--replace-after 2s",
                       logs=flags.logs) as cluster:
        if flags.ranges > 1:
            split_ledger(cluster, flags.ranges)
        changes = Changes(cluster)
        with background_bench(cluster, rate=flags.rate, keys=flags.keys, warm_up="5s",
                              value_size=flags.value_size, settle="10s") as result:
            changes.run(flags.trials)
    rows = [measure(span, result) for span in changes.spans]
    report(rows)
    print(f"{result['wrong']} wrong answers, {result['writes']['refused']} writes refused; "
          f"the generator's worst stall was {result['worst_stall_ms']:.1f} ms")
    if flags.json:
        flags.json.write_text(json.dumps({"spans": rows, "bench": result}))
    return int(result["exit_code"])


if __name__ == "__main__":
    sys.exit(main())
