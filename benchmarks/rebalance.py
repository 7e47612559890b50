#!/usr/bin/python3
"""Measures how long writes wait while a loaded local cluster spreads, grows, shrinks and restarts.

Each scenario has a new cluster and one checked `weir bench`.
"""

import argparse
import contextlib
import json
import random
import signal
import sys
import time
from collections import Counter
from typing import Any, Callable, Iterator

from harness import background_bench, cluster_words, local_cluster, make_parser
from spans import Span, measure, report

from cluster import Cluster
from waiting import wait_until

WORK = {"compute": "weir_owner_writes_total", "memory": "weir_pool_written_bytes_total"}
# A load is spread once every node has between these shares of the mean.
EVEN = 0.6, 1.4
SURGE_PREFIX = b"ledger/{trip:7777-"


class Scenario:
    def __init__(self, cluster: Cluster, flags: argparse.Namespace) -> None:
        self.cluster = cluster
        self.flags = flags
        self.spans: list[Span] = []
        self.result: Any = None
        self.drained: set[str] = set()

    def spread(self) -> None:
        """With so few keys that loading them spreads nothing."""
        with self._load(keys=10_000, wait=False):
            wait_until(lambda: sum(self._totals("compute").values()) > 0)
            with self._span("first spread"):
                self._await_even()
            with self._span("after spread"):
                time.sleep(5)

    def changes(self) -> None:
        with self._load(warm_up="5s"):
            self._await_even()
            with self._span("no change"):
                time.sleep(3)
            with self._span("split and move"):
                self._split_and_move()
            for role in WORK:
                with self._span(f"add {role}"):
                    self.cluster.run("local", "add", role)
                    self._await_even()
            for role in WORK:
                with self._span(f"drain {role}"):
                    self.cluster.run("node", "drain", f"{role}-0")
                self.drained.add(f"{role}-0")

    def restart(self) -> None:
        with self._load(warm_up="5s"):
            self._await_even()
            for role in ("etcd", *WORK):
                for node in self.cluster.nodes(role):
                    with self._span(f"restart {role}"):
                        self.cluster.kill(node["name"], signal.SIGTERM)
                        self.cluster.start(node["name"])
                        self.cluster.wait_healthy()
                        self._await_even()

    def surge(self) -> None:
        """It lasts for the middle third of the run."""
        third_s = 10
        with self._load(shape="surge", warm_up="5s", duration=f"{3 * third_s}s"):
            with self._span("before surge"):
                time.sleep(third_s - 3)
            with self._span("surge"):
                time.sleep(third_s)
                inside = [part for part in self.cluster.status()["ranges"]
                          if bytes.fromhex(part["start_hex"]).startswith(SURGE_PREFIX)]
                shares = self._shares()
                time.sleep(2)
        print(f"surge: {len(inside)} ranges start inside the prefix, on "
              f"{len({(part['owner'], part['lane']) for part in inside})} lanes; the busiest node "
              f"had {max(shares):.2f} of the mean")

    def ascending(self) -> None:
        """At a third of the rate, as one lane takes all the writes."""
        with self._load(shape="time-ordered", warm_up="5s", rate=self.flags.rate // 3):
            before, copied = self._totals("memory"), -self._copied_bytes()
            with self._span("ascending keys"):
                time.sleep(30)
            taken = [total - before[name] for name, total in self._totals("memory").items()]
            copied += self._copied_bytes()
            count = len(self.cluster.status()["ranges"])
        print(f"ascending keys: {count} ranges; the memory nodes took "
              + " ".join(f"{size / sum(taken):.0%}" for size in taken)
              + f" of the writes, and moves copied {copied / sum(taken):.0%} as much")

    def _split_and_move(self) -> None:
        for turn in range(20):
            key = f"ledger/{{trip:{random.getrandbits(64):016x}}}"
            self.cluster.run("split", key)
            if turn < self.flags.compute:  # A moved range is pinned, and few may be.
                self.cluster.run("move", key, f"compute-{turn}")
            time.sleep(0.1)

    def _totals(self, role: str, metric: str = "") -> dict[str, float]:
        names = (node["name"] for node in self.cluster.nodes(role))
        return {name: self.cluster.metrics(name)[metric or WORK[role]]
                for name in names if name not in self.drained}

    def _copied_bytes(self) -> float:
        return sum(self._totals("memory", "weir_replica_fetched_bytes_total").values())

    def _shares(self) -> list[float]:
        """Each node's part of the writes, against the mean of its role."""
        before = {role: self._totals(role) for role in WORK}
        time.sleep(0.2)
        shares: list[float] = []
        for role in WORK:
            done = [total - before[role][name] for name, total in self._totals(role).items()]
            shares += (count * len(done) / max(sum(done), 1) for count in done)
        return shares

    def _await_even(self) -> None:
        wait_until(lambda: all(EVEN[0] < share < EVEN[1] for share in self._shares()), 120)

    @contextlib.contextmanager
    def _span(self, name: str) -> Iterator[None]:
        """Also waits out the second in which the span ends, so that no two share one."""
        start = time.time()
        yield
        self.spans.append(Span(name, start, time.time()))
        time.sleep(1)

    @contextlib.contextmanager
    def _load(self, **more: Any) -> Iterator[None]:
        options = {"rate": self.flags.rate, "keys": self.flags.keys, **more}
        with background_bench(self.cluster, **options) as self.result:
            yield


SCENARIOS: dict[str, Callable[[Scenario], None]] = {
    run.__name__: run for run in (Scenario.spread, Scenario.changes, Scenario.restart,
                                  Scenario.surge, Scenario.ascending)}


def play(name: str, flags: argparse.Namespace) -> Scenario:
    with local_cluster(flags.dir, *cluster_words(flags),
                       logs=flags.logs and flags.logs / name) as cluster:
        scenario = Scenario(cluster, flags)
        SCENARIOS[name](scenario)
    return scenario


def parse_flags() -> argparse.Namespace:
    parser = make_parser(__doc__)
    parser.add_argument("--scenarios", choices=SCENARIOS, nargs="+", default=list(SCENARIOS))
    parser.add_argument("--trials", type=int, default=1, help="of each scenario")
    parser.add_argument("--compute", type=int, default=3)
    parser.add_argument("--memory", type=int, default=5)
    parser.add_argument("--range-size", default="256MiB")
    parser.set_defaults(compute_lanes=3, pool_size="3GiB")
    return parser.parse_args()


def main() -> int:
    flags = parse_flags()
    played = [play(name, flags) for _ in range(flags.trials) for name in flags.scenarios]
    rows = []
    totals: Counter[str] = Counter()
    for scenario in played:
        result = scenario.result
        for span in scenario.spans:
            # The first spread begins with the loading of keys, before the timed run.
            timed = Span(span.name, max(span.start, result["started_at"]), span.end)
            rows.append(measure(timed, result) | {"seconds": round(span.end - span.start, 1)})
        totals.update(wrong=result["wrong"], refused=result["writes"]["refused"],
                      unknown=result["writes"]["unknown"])
    report(rows)
    print(f"{totals['wrong']} wrong answers, {totals['refused']} writes refused, "
          f"{totals['unknown']} unknown; the generator's worst stall was "
          f"{max(scenario.result['worst_stall_ms'] for scenario in played):.1f} ms")
    if flags.json:
        flags.json.write_text(json.dumps({"spans": rows, "bench": [s.result for s in played]}))
    return 1 if totals["wrong"] else 0


if __name__ == "__main__":
    sys.exit(main())
