#!/usr/bin/python3
"""Measures how long writes wait while the nodes of a loaded local cluster keep stalling.

Once a second, a random compute node stands still for 60 to 200 ms. The load goes through the C++
client or through proxies, since a compute node's own Redis port stalls with it.
"""

import argparse
import json
import os
import random
import signal
import time
from typing import Any

from harness import background_bench, cluster_words, local_cluster, make_parser

from cluster import Cluster
from waiting import wait_until


def parse_flags() -> argparse.Namespace:
    parser = make_parser(__doc__)
    parser.set_defaults(rate=96_000, keys=500_000, compute_lanes=1, memory_lanes=1,
                        pool_size="1GiB")
    add = parser.add_argument
    add("--compute", type=int, default=5)
    add("--memory", type=int, default=6)
    add("--proxies", type=int, default=0, help="send the load through so many")
    add("--verb-latency", default="3ms")
    add("--warm-up", default="6s", help="for the planner to spread the load")
    add("--stalls", type=int, default=20)
    add("--period", type=float, default=1, help="seconds from one stall to the next")
    add("--stall-ms", type=float, nargs=2, default=[60, 200], metavar=("LEAST", "MOST"))
    add("--targets", nargs="+", choices=["none", "compute", "both", "same", "restart"],
        default=["compute", "both"],
        help="one run for each: `both` adds a memory node, `same` always stalls one node, "
             "and `restart` stops and starts each compute node instead")
    add("--seed", type=int)
    add("--up", nargs="*", default=[], help="more flags for `weir local up`")
    return parser.parse_args()


def victims_of(target: str, nodes: dict[str, list[int]], chance: random.Random) -> list[int]:
    compute, memory = chance.choice(nodes["compute"]), chance.choice(nodes["memory"])
    victims = {"compute": [compute], "both": [compute, memory], "same": nodes["compute"][-1:]}
    return victims.get(target, [])


def stall(pids: list[int], seconds: float) -> None:
    try:
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        time.sleep(seconds)
    finally:
        for pid in pids:
            os.kill(pid, signal.SIGCONT)


def restart_each(cluster: Cluster) -> None:
    for node in cluster.nodes("compute"):
        cluster.kill(node["name"], signal.SIGTERM)
        wait_until(lambda: not cluster.running(node["name"]))
        cluster.start(node["name"])
        time.sleep(2)


def run(cluster: Cluster, flags: argparse.Namespace, target: str) -> Any:
    chance = random.Random(flags.seed)
    nodes = {role: [node["pid"] for node in cluster.nodes(role)] for role in ("compute", "memory")}
    options: dict[str, Any] = {"settle": "1s"}
    if flags.proxies:
        options["resp"] = ",".join(node["resp"] for node in cluster.nodes("proxy"))
        options["connections"] = 64
    with background_bench(cluster, rate=flags.rate, keys=flags.keys, warm_up=flags.warm_up,
                          **options) as result:
        if target == "restart":
            restart_each(cluster)
        for _ in range(0 if target == "restart" else flags.stalls):
            length = chance.uniform(*flags.stall_ms) / 1000
            stall(victims_of(target, nodes, chance), length)
            time.sleep(flags.period - length)
    return result


def describe(result: Any) -> str:
    writes, totals = result["writes"], result["node_totals"].get("compute")
    share = 100 * writes["slow"] / (writes["rate"] * result["elapsed_s"])
    waits = (f"{writes['slow']:,} writes late ({share:.3f}%), {writes['refused']:,} refused, "
             f"{result['wrong']} wrong; p50 {writes['p50_ms']}, p99 {writes['p99_ms']}, "
             f"worst {writes['worst_ms']} ms")
    if not totals:  # A restart loses them.
        return waits
    return (f"{waits}; ranges failed over "
            f"{totals['weir_owner_failovers_total']:.0f}, of those by standbys "
            f"{totals.get('weir_standby_takeovers_total', 0):.0f}, moved by the planner "
            f"{totals['weir_planner_takes_total']:.0f}; "
            f"{result['cpu_s_per_million']['nodes']:.1f} CPU-s per million")


def main() -> None:
    flags = parse_flags()
    results = {}
    proxies = [f"--proxies={flags.proxies}", "--proxy-lanes=1"] if flags.proxies else []
    with local_cluster(flags.dir, *cluster_words(flags), f"--verb-latency={flags.verb_latency}",
                       *proxies, *flags.up, logs=flags.logs) as cluster:
        for target in flags.targets:
            results[target] = run(cluster, flags, target)
            print(f"{target}: {describe(results[target])}", flush=True)
    if flags.json:
        flags.json.write_text(json.dumps(results))


if __name__ == "__main__":
    main()
