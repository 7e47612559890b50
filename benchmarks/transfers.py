#!/usr/bin/python3
"""Prints how many transfers across groups a local cluster takes, and how long they wait.

Each shape of `weir bench` runs at its peak and at a steady rate, and then checks the books.
With --freeze, a compute node is stopped for a moment every two seconds of the steady run.
"""

import argparse
import itertools
import math
import signal
import time
from collections import Counter
from pathlib import Path
from statistics import mean
from typing import Any

from harness import local_cluster, sample_bench, use_program, words_of

from cluster import Cluster

# The goals, for 32 cores.
RATES = {"transfers": 200_000, "transfers-to-one": 50_000, "transfers-from-one": 50_000}
FREEZE_S = 0.5


def split_books(cluster: Cluster, count: int) -> None:
    keys = [f"books/{{{i * 16**6 // count:06x}" for i in range(1, count)]
    cluster.run("split", keys[0], *(f"--and={key}" for key in keys[1:]))
    cluster.wait_healthy()
    # New ranges stay on their parents' lanes for a second or two, and longer under load.
    share = math.ceil(count / len(lane_seconds(cluster)[1]))
    patience_ends = time.monotonic() + 10
    while time.monotonic() < patience_ends and share < max(
            Counter((one["owner"], one["lane"]) for one in cluster.status()["ranges"]).values()):
        time.sleep(0.2)


def lane_seconds(cluster: Cluster) -> tuple[float, list[float]]:
    """The time, and the CPU that each compute lane has used."""
    return time.monotonic(), [
        seconds for node in cluster.nodes("compute")
        for name, seconds in cluster.metrics(node["name"]).items()
        if name.startswith('weir_loop_cpu_seconds_total{loop="lane')]


def bench(flags: argparse.Namespace, freezes: bool, **options: object) -> Any:
    """On a new cluster. Raises an error if the books are wrong."""
    with local_cluster(flags.dir, "--compute=3", "--memory=3", "--pool-size=2GiB") as cluster:
        split_books(cluster, flags.ranges)
        victims = itertools.cycle(node["name"] for node in cluster.nodes("compute"))
        begins = time.monotonic() + 3

        def freeze() -> None:
            if time.monotonic() > begins:
                cluster.kill(victim := next(victims), signal.SIGSTOP)
                time.sleep(FREEZE_S)
                cluster.kill(victim, signal.SIGCONT)

        words = words_of(dir=cluster.dir, keys=flags.accounts, warm_up="2s", settle="0s",
                         duration=f"{flags.seconds}s", scans=flags.scans, **options)
        if freezes:
            return sample_bench(words, freeze, 2 - FREEZE_S)[0]
        result, samples = sample_bench(words, lambda: lane_seconds(cluster), 1)
        shares = [[(new - old) / (end - start) for old, new in zip(before, after)]
                  for (start, before), (end, after) in itertools.pairwise(samples)]
        return result | {"lanes": shares[len(shares) // 2]}


def show(name: str, result: Any) -> None:
    writes, scans = result["writes"], result["scans"]
    waits = " ".join(f"{writes[f'{figure}_ms'] or float('inf'):6.1f}"
                     for figure in ("p50", "p99", "worst"))
    failed = writes["misses"] - writes["slow"]
    print(f"{name:32} {writes['rate']:7.0f} {waits} {failed:7} "
          f"{result['cpu_s_per_million']['nodes'] or 0:5.1f}"
          + (f" {mean(lanes):4.0%} {max(lanes):4.0%}" if (lanes := result.get("lanes")) else "")
          + (f" {scans['count']} scans, {scans['misses']} failed" if scans["histogram_ns"] else ""),
          flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", nargs="?", type=Path)
    parser.add_argument("--shapes", nargs="+", choices=RATES, default=list(RATES))
    parser.add_argument("--interfaces", nargs="+", choices=["client", "resp"],
                        default=["client", "resp"])
    parser.add_argument("--loops", nargs="+", choices=["peak", "steady"],
                        default=["peak", "steady"])
    parser.add_argument("--accounts", type=int, default=1_000_000)
    parser.add_argument("--ranges", type=int, default=24)
    parser.add_argument("--seconds", type=int, default=8, help="of each load")
    parser.add_argument("--scale", type=float, default=1, help="multiplies the steady rates")
    parser.add_argument("--threads", type=int, default=4)
    parser.add_argument("--connections", type=int, default=1000, help="through RESP")
    parser.add_argument("--scans", type=float, default=0, help="of all accounts, for each transfer")
    parser.add_argument("--freeze", action="store_true")
    parser.add_argument("--dir", type=Path, default=Path("/dev/shm"),
                        help="where the nodes keep their files; by default in memory")
    flags = parser.parse_args()
    if flags.program:
        use_program(flags.program)

    print(f"{'':32} a second    p50    p99  worst  failed CPU-s a million; lanes' mean and top CPU")
    for shape, interface, loop in itertools.product(flags.shapes, flags.interfaces, flags.loops):
        options: dict[str, object] = {"shape": shape, "interface": interface,
                                      "threads": flags.threads}
        if interface == "resp":
            options["connections"] = flags.connections
        if loop == "peak":
            options["closed_loop"] = True
        else:
            options["rate"] = round(RATES[shape] * flags.scale)
        result = bench(flags, flags.freeze and loop == "steady", **options)
        show(f"{shape} {interface} {loop}", result)


if __name__ == "__main__":
    main()
