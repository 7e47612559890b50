#!/usr/bin/python3
"""Measures how long writes wait when nodes of a loaded local cluster fail.

One `weir bench` runs throughout. Each trial strikes a node, waits until the cluster is healthy
without it, and brings it back.
"""

import argparse
import json
import os
import signal
import sys
import time
from collections import Counter
from contextlib import AbstractContextManager
from typing import Any

from harness import background_bench, cluster_words, local_cluster, make_parser
from spans import Span, measure, report

from cluster import Cluster
from network import CLIENTS, Network
from waiting import wait_until

TARGETS = ["memory", "compute", "both"]
MEANS = ["kill", "freeze", "cut"]
COMPUTE_COUNT = 3
# Redis clients connect to the others.
COMPUTE_VICTIM = f"compute-{COMPUTE_COUNT - 1}"


class Trials:
    def __init__(self, cluster: Cluster, network: Network) -> None:
        self.cluster = cluster
        self.network = network
        self.spans: list[Span] = []
        self.false_alarms = 0

    def run(self, target: str, means: str) -> None:
        self._await_even_load()
        self._rest()
        victims = [] if target == "memory" else [self._compute_victim()]
        if target != "compute":
            held = Counter(name for part in self.cluster.status()["ranges"]
                           for name in part["replicas"])
            victims.append(held.most_common(1)[0][0])
        start = time.time()
        self._strike(victims, means)
        time.sleep(1)
        wait_until(lambda: self._serves_without(victims), timeout=120)
        self._note(f"{target} {means}", start)
        start = time.time()
        self._restore(victims, means)
        self._await_even_load()
        self._note("nodes return", start)

    def _compute_victim(self) -> str:
        return COMPUTE_VICTIM

    def _note(self, name: str, start: float) -> None:
        """Also waits out the second in which the span ends, so that no two share one."""
        self.spans.append(Span(name, start, time.time()))
        time.sleep(1)

    def _rest(self) -> None:
        start, before = time.time(), sum(self._totals("weir_owner_failovers_total").values())
        time.sleep(0.5)
        self._note("no fault", start)
        self.false_alarms += int(sum(self._totals("weir_owner_failovers_total").values()) - before)

    def _totals(self, metric: str) -> dict[str, float]:
        names = (node["name"] for node in self.cluster.nodes("compute"))
        return {name: self.cluster.metrics(name)[metric] for name in names}

    def _await_even_load(self) -> None:
        def even() -> bool:
            before = self._totals("weir_owner_writes_total")
            time.sleep(0.25)
            writes = {name: total - before[name]
                      for name, total in self._totals("weir_owner_writes_total").items()}
            fair = sum(writes.values()) / COMPUTE_COUNT
            return writes[COMPUTE_VICTIM] > 0.7 * fair and bool(self.cluster.status()["healthy"])

        wait_until(even, timeout=120)

    def _serves_without(self, victims: list[str]) -> bool:
        return all(part["owner"] not in [None, *victims] and len(part["replicas"]) == 3
                   and not set(part["replicas"]) & set(victims)
                   for part in self.cluster.status()["ranges"])

    def _strike(self, victims: list[str], means: str) -> None:
        nodes = [self.cluster.node(name) for name in victims]
        if means == "cut":
            self.network.cut(nodes, [*self.cluster.nodes(), CLIENTS])
        else:
            number = signal.SIGKILL if means == "kill" else signal.SIGSTOP
            for node in nodes:
                os.kill(node["pid"], number)

    def _restore(self, victims: list[str], means: str) -> None:
        self.network.heal()
        for name in victims:
            if means == "freeze":
                self.cluster.kill(name, signal.SIGCONT)
            elif means == "kill":
                wait_until(lambda: not self.cluster.running(name))
                self.cluster.start(name)


def checked_load(cluster: Cluster, flags: argparse.Namespace) -> AbstractContextManager[Any]:
    """A background_bench() through the interface that the flags name."""
    options = {"rate": flags.rate, "keys": flags.keys, "warm_up": "10s"}
    if flags.interface == "resp":
        survivors = (node for node in cluster.nodes("compute") if node["name"] != COMPUTE_VICTIM)
        options |= {"connections": 64, "resp": ",".join(node["resp"] for node in survivors)}
    if flags.interface == "proxy":
        options["interface"] = "proxy"
    return background_bench(cluster, **options)


def run_trials(trials: Trials, flags: argparse.Namespace) -> int:
    """Prints the result, and returns the bench's exit code."""
    with checked_load(trials.cluster, flags) as result:
        for _ in range(flags.trials):
            for target in flags.targets:
                for means in flags.means:
                    trials.run(target, means)
    rows = [measure(span, result) for span in trials.spans]
    report(rows)
    print(f"{result['wrong']} wrong answers, {result['writes']['refused']} writes refused, "
          f"{result['writes']['unknown']} unknown, lookup p99 {result['lookups']['p99_ms']} ms, "
          f"{trials.false_alarms} ranges taken over with no fault")
    if flags.json:
        flags.json.write_text(json.dumps({"spans": rows, "bench": result}))
    return int(result["exit_code"])


def make_trials_parser(description: str | None) -> argparse.ArgumentParser:
    parser = make_parser(description)
    parser.add_argument("--interface", choices=["client", "resp", "proxy"], default="client")
    parser.add_argument("--targets", choices=TARGETS, nargs="+", default=TARGETS)
    parser.add_argument("--means", choices=MEANS, nargs="+", default=MEANS)
    parser.add_argument("--trials", type=int, default=10, help="of each target by each means")
    return parser


def main() -> int:
    flags = make_trials_parser(__doc__).parse_args()
    network = Network()
    # A fourth memory node to replace the failed one, without the default minute's wait.
    with local_cluster(flags.dir, *cluster_words(flags), f"--compute={COMPUTE_COUNT}", "--memory=4",
                       "--compute-args=--replace-after 1s", logs=flags.logs) as cluster:
        return run_trials(Trials(cluster, network), flags)


if __name__ == "__main__":
    sys.exit(main())
