#!/usr/bin/python3
"""Measures what a SET with its lookup costs each kind of thread, for a given number of ranges.

For each kind it prints the CPU in nanoseconds a SET over all nodes, how often its threads were
scheduled in a second, and the share of a core that the busiest took. `--rate 0` finds the peak.
It ends with what the nodes refused, by reason.
Give each range several MiB, or the planner's attempts to join them are counted too.
"""

import math
import re
import time
from collections import Counter
from pathlib import Path

from harness import background_bench, cluster_words, local_cluster, make_parser

from cluster import Cluster

# By kind and thread id: nanoseconds of CPU, and times scheduled.
Usage = dict[tuple[str, str], tuple[int, int]]


def usage_of(cluster: Cluster) -> Usage:
    usage = {}
    for node in cluster.nodes("compute") + cluster.nodes("memory"):
        for thread in Path(f"/proc/{node['pid']}/task").iterdir():
            try:
                kind = re.sub(r"-\d+$", "", (thread / "comm").read_text().strip())
                cpu, _, runs = map(int, (thread / "schedstat").read_text().split())
            except OSError:
                continue
            usage[kind, thread.name] = cpu, runs
    return usage


def refusals_of(cluster: Cluster) -> Counter[str]:
    refusals: Counter[str] = Counter()
    for role in "compute", "memory":
        for node in cluster.nodes(role):
            for name, value in cluster.metrics(node["name"]).items():
                if found := re.fullmatch(r"weir_(\w*(?:refused|shed|hedges|takeovers))_total(.*)",
                                         name):
                    refusals[f"{role} {found[1]}{found[2]}"] += int(value)
    return refusals


def main() -> None:
    parser = make_parser(__doc__)
    parser.add_argument("--ranges", type=int, default=12)
    parser.add_argument("--compute", type=int, default=3)
    parser.add_argument("--memory", type=int, default=3)
    parser.add_argument("--shape", default="ledger")
    parser.add_argument("--threads", type=int, default=8, help="of the generator")
    parser.add_argument("--window", type=int, default=4096, help="of each, in a closed loop")
    parser.add_argument("--seconds", type=float, default=8)
    parser.add_argument("--warm-up", default="2s")
    flags = parser.parse_args()
    load = {"rate": flags.rate} if flags.rate else {"closed_loop": True, "window": flags.window}
    with local_cluster(flags.dir, *cluster_words(flags), logs=flags.logs) as cluster:
        cluster.run("split", "", *(f"--and=ledger/{{trip:{number * 16**6 // flags.ranges:06x}"
                                   for number in range(1, flags.ranges)))
        with background_bench(cluster, True, keys=flags.keys, settle="0s", warm_up=flags.warm_up,
                              shape=flags.shape, threads=flags.threads, **load) as result:
            refusals = refusals_of(cluster)
            before = usage_of(cluster)
            time.sleep(flags.seconds)
            after = usage_of(cluster)
            refusals = refusals_of(cluster) - refusals
    writes = result["writes"]
    # Where writes failed, a wait has no value.
    p50, p99, worst = (writes[f"{name}_ms"] or math.inf for name in ("p50", "p99", "worst"))
    print(f"{flags.ranges} ranges: {writes['rate']:,.0f} writes/s, "
          f"p50 {p50:.1f}, p99 {p99:.0f}, worst {worst:.0f} ms, "
          f"{writes['misses']} missed, {result['wrong']} wrong, "
          f"{result['cpu_s_per_million']['nodes']:.2f} CPU-s per million, "
          f"and {result['cpu_s_per_million']['generator']:.2f} in the generator")
    costs = []
    for kind in sorted({kind for kind, _ in after}):
        threads = [key for key in after if key[0] == kind and key in before]
        cpu = [(after[key][0] - before[key][0]) / flags.seconds for key in threads]
        runs = sum(after[key][1] - before[key][1] for key in threads) / flags.seconds
        if sum(cpu) / writes["rate"] >= 100:
            costs.append(f"{kind} {sum(cpu) / writes['rate']:.0f} ({runs:.0f}/s, "
                         f"{max(cpu) / 1e9:.0%})")
    print(", ".join(costs))
    if refusals:
        print(", ".join(f"{name} {count}" for name, count in refusals.items()))


if __name__ == "__main__":
    main()
