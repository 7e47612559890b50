#!/usr/bin/python3
"""Shows whether a write costs more while a cluster is behind, and how soon it catches up.

It offers a steady rate, and may stop one process for a moment. Each row has three parts:

1. Thousands of writes that succeeded in a second, their worst wait, and the generator's own
   lateness, in ms.
2. Tens of nanoseconds for a write on each kind of thread.
3. The most that a thread of the generator or a lane ran, and waited for a core, in percent. Then
   the idle cores, and what the nodes did.

A row is left out if it has no miss and follows one without.
"""

import argparse
import os
import re
import signal
import subprocess
import time
from collections import Counter
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from harness import local_cluster, result_of

from cluster import WEIR, Cluster

KINDS = {"gen": "bench", "lane": "lane", "call": "calls", "job": "flusher|merger",
         "log": "verbs|journal", "etcd": "etcd", "pre": "prefault", "rest": ".*"}
BUSIEST = ["gen", "lane", "gen-waits", "lane-waits"]
REACTIONS = {"shed": "weir_rpc_shed_total", "busy": "weir_owner_writes_refused_total",
             "hedge": "weir_owner_read_hedges_total", "take": "weir_owner_takeovers_total",
             "alarm": "weir_standby_takeovers_total"}


@dataclass
class Sample:
    time: float
    idle_s: float
    cpu_ns: dict[tuple[str, str], int]  # By kind and thread.
    reactions: Counter[str]


def parse_flags() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--rate", type=int, default=1_500_000)
    add("--keys", type=int, default=3_000_000)
    add("--duration", type=int, default=20, help="seconds")
    add("--period", type=int, default=1, help="seconds of a row")
    add("--stop", default="", help="a node's name, or `bench`")
    add("--stop-at", type=int, nargs="+", default=[5], help="seconds into the run")
    add("--stop-ms", type=float, default=300)
    add("--all", action="store_true", help="leave no row out")
    add("--folder", help="for the cluster's data")
    add("--up", default="", help="more flags for `weir local up`")
    add("--bench", default="", help="more flags for `weir bench`")
    return parser.parse_args()


def take_sample(cluster: Cluster, pids: dict[str, int]) -> Sample:
    idle_s = sum(int(words[4]) + int(words[5])
                 for words in map(str.split, Path("/proc/stat").read_text().splitlines())
                 if re.fullmatch(r"cpu\d+", words[0])
                 and int(words[0][3:]) in os.sched_getaffinity(0)) / os.sysconf("SC_CLK_TCK")
    sample = Sample(time.time(), idle_s, {}, Counter())
    for name, pid in pids.items():
        for thread in Path(f"/proc/{pid}/task").glob("*"):
            try:
                label = f"{name} {(thread / 'comm').read_text()}"
                kind = next(kind for kind, words in KINDS.items() if re.search(words, label))
                ran, waited, _ = map(int, (thread / "schedstat").read_text().split())
                sample.cpu_ns[kind, thread.name] = ran
                sample.cpu_ns[f"{kind}-waits", thread.name] = waited
            except OSError:
                continue
    for node in cluster.nodes("compute"):
        metrics = cluster.metrics(node["name"])
        sample.reactions.update({key: int(metrics.get(name, 0)) for key, name in REACTIONS.items()})
    return sample


def run(flags: argparse.Namespace, cluster: Cluster) -> tuple[Any, list[Sample]]:
    words = [f"--dir={cluster.dir}", f"--rate={flags.rate}", f"--keys={flags.keys}", "--json",
             f"--duration={flags.duration}s", *flags.bench.split()]
    output = cluster.dir / "logs/bench.json"
    with output.open("w") as file, subprocess.Popen([WEIR, "bench", *words], stdout=file,
                                                    stderr=subprocess.PIPE, text=True) as bench:
        assert bench.stderr
        pids = {node["name"]: node["pid"] for node in cluster.nodes()} | {"bench": bench.pid}
        samples = []
        for line in bench.stderr:
            found = re.match(r" *(\d+) s .* writes, worst", line)
            second = int(found[1]) if found else 0
            if 0 < second < flags.duration and second % flags.period == 0:
                samples.append(take_sample(cluster, pids))
            if flags.stop and second in flags.stop_at:
                os.kill(pids[flags.stop], signal.SIGSTOP)
                time.sleep(flags.stop_ms / 1000)
                os.kill(pids[flags.stop], signal.SIGCONT)
    return result_of(output.read_text()), samples


def describe(before: Sample, after: Sample, seconds: dict[str, list[float]]) -> str:
    length = after.time - before.time
    rate = sum(seconds["writes"]) / len(seconds["writes"])
    cpu = {key: (value - before.cpu_ns.get(key, 0)) / length for key, value in after.cpu_ns.items()}
    threads = {kind: [ns for key, ns in cpu.items() if key[0] == kind] for kind, _ in cpu}
    return " ".join([
        f"{rate / 1000:.0f} {max(seconds['writes_worst_ms']):.0f} {max(seconds['stall_ms']):.0f} |",
        *(f"{sum(threads.get(kind, [])) / max(rate, 1) / 10:.0f}" for kind in KINDS), "|",
        *(f"{max(threads[kind]) / 1e7:.0f}" for kind in BUSIEST),
        f"{(after.idle_s - before.idle_s) / length:.1f}",
        *(f"{key} {count}" if count < 1000 else f"{key} {count // 1000}k"
          for key, count in (after.reactions - before.reactions).items()
          if key != "hedge" or count > rate * length / 50)])


def main() -> None:
    flags = parse_flags()
    with local_cluster(flags.folder, *flags.up.split()) as cluster:
        result, samples = run(flags, cluster)
    print(f"s: rate worst late | {' '.join(KINDS)} | {' '.join(BUSIEST)} idle")
    missed = True
    for index, (before, after) in enumerate(zip(samples, samples[1:]), 1):
        start = index * flags.period
        seconds = {name: values[start:start + flags.period]
                   for name, values in result["timeline"].items()}
        missed, missed_before = sum(seconds["misses"]) > 0, missed
        if missed or missed_before or flags.all:
            print(f"{start}: {describe(before, after, seconds)}")
    writes = result["writes"]
    print(f"{flags.rate:,} offered, {writes['rate']:,.0f} carried,",
          f"worst {writes['worst_ms']:.0f} ms;",
          *(f"{writes[name]:,} {name}," for name in ("slow", "refused", "unissued")),
          f"{result['wrong']} wrong; {result['cpu_s_per_million']['nodes']:.2f} CPU-s per million;",
          result["first_failure"])


if __name__ == "__main__":
    main()
