#!/usr/bin/python3
"""Measures how long writes wait when nodes of a loaded local cluster fail.

One `weir bench` runs throughout. Each trial strikes a node, waits until the cluster is healthy
without it, and brings it back. docs/performance.md describes the method.
"""

import argparse
import json
import math
import os
import shutil
import signal
import statistics
import subprocess
import sys
import tempfile
import time
from collections import Counter
from contextlib import closing, contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Iterator

sys.path.insert(0, str(Path(__file__).parents[1] / "tests"))

from cluster import WEIR, Cluster  # noqa: E402
from network import CLIENTS, Network  # noqa: E402
from waiting import wait_until  # noqa: E402

TARGETS = ["memory", "compute", "both"]
MEANS = ["kill", "freeze", "cut"]
COMPUTE_COUNT = 3
# Redis clients connect to the others.
COMPUTE_VICTIM = f"compute-{COMPUTE_COUNT - 1}"


@dataclass
class Span:
    """A stretch of the run, in seconds since 1970."""

    name: str
    start: float
    end: float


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


def measure(span: Span, result: Any) -> dict[str, Any]:
    first, last = (math.floor(at - result["started_at"]) for at in (span.start, span.end))
    series = {name: values[first:last + 1] for name, values in result["timeline"].items()}
    return {
        "span": span.name,
        "seconds": round(span.end - span.start, 1),
        "write_ms": max(series["writes_worst_ms"] + series["deletes_worst_ms"]),
        "lookup_ms": max(series["lookups_worst_ms"]),
        "slow_lookup_share": max(slow / max(count, 1) for slow, count
                                 in zip(series["lookups_slow"], series["lookups"])),
        "misses": sum(series["misses"]),
    }


def report(rows: list[dict[str, Any]]) -> None:
    print("span             trials  worst write, ms: median   worst  over 50  misses  "
          "slow lookups  seconds")
    for name in dict.fromkeys(row["span"] for row in rows):
        own = [row for row in rows if row["span"] == name]
        waits = [row["write_ms"] for row in own]
        print(f"{name:16} {len(own):6} {statistics.median(waits):24.1f} {max(waits):7.1f} "
              f"{sum(wait >= 50 for wait in waits):8} {sum(row['misses'] for row in own):7} "
              f"{max(row['slow_lookup_share'] for row in own):13.2%} "
              f"{statistics.median(row['seconds'] for row in own):8.1f}")


@contextmanager
def checked_load(cluster: Cluster, flags: argparse.Namespace) -> Iterator[dict[str, Any]]:
    """Runs `weir bench` meanwhile. The dictionary then gets its result and its "exit_code"."""
    words = [str(WEIR), "bench", f"--dir={cluster.dir}", f"--rate={flags.rate}", "--json",
             f"--keys={flags.keys}", "--duration=2h", "--warm-up=10s"]
    if flags.interface == "resp":
        survivors = (node for node in cluster.nodes("compute") if node["name"] != COMPUTE_VICTIM)
        words += ["--connections=64", "--resp=" + ",".join(node["resp"] for node in survivors)]
    progress = cluster.dir / "bench.log"
    with progress.open("w") as log:
        load = subprocess.Popen(words, stdout=subprocess.PIPE, stderr=log, text=True)
    wait_until(lambda: load.poll() is not None or " writes, worst" in progress.read_text(), 600)
    result: dict[str, Any] = {}
    try:
        yield result
    finally:
        load.send_signal(signal.SIGINT)
        output = load.communicate()[0]
        if flags.logs:
            shutil.copytree(cluster.dir / "logs", flags.logs, dirs_exist_ok=True)
    result.update(json.loads(output.splitlines()[-1]), exit_code=load.returncode)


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


def make_parser(description: str | None) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("--ack", choices=["disk", "memory"], default="disk")
    parser.add_argument("--interface", choices=["client", "resp"], default="client")
    parser.add_argument("--targets", choices=TARGETS, nargs="+", default=TARGETS)
    parser.add_argument("--means", choices=MEANS, nargs="+", default=MEANS)
    parser.add_argument("--trials", type=int, default=10, help="of each target by each means")
    parser.add_argument("--rate", type=int, default=350_000)
    parser.add_argument("--keys", type=int, default=2_000_000)
    parser.add_argument("--compute-lanes", type=int, default=4)
    parser.add_argument("--memory-lanes", type=int, default=2)
    parser.add_argument("--pool-size", default="4GiB")
    parser.add_argument("--dir", type=Path, help="where to make the cluster's temporary folder")
    parser.add_argument("--json", type=Path, help="write every span and the bench's result here")
    parser.add_argument("--logs", type=Path, help="copy the nodes' logs to this folder")
    return parser


def main() -> int:
    flags = make_parser(__doc__).parse_args()
    network = Network()
    with tempfile.TemporaryDirectory(dir=flags.dir) as folder, \
            closing(Cluster(Path(folder) / "cluster")) as cluster:
        # A fourth memory node to replace the failed one, without the default minute's wait.
        cluster.run("local", "up", f"--compute={COMPUTE_COUNT}", "--memory=4", f"--ack={flags.ack}",
                    f"--pool-size={flags.pool_size}", f"--compute-lanes={flags.compute_lanes}",
                    f"--memory-lanes={flags.memory_lanes}", "--compute-args=--replace-after 1s")
        return run_trials(Trials(cluster, network), flags)


if __name__ == "__main__":
    sys.exit(main())
