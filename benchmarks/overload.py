#!/usr/bin/python3
"""Finds the rate that a local cluster sustains, offers it twice that, and lets it recover.

The sustainable rate is that of a closed loop. Throughout the overload a modest client writes to the
same ranges, and another to a range of its own. Half the sustainable rate follows without a pause.
"""

import argparse
import os
import re
import subprocess
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path
from typing import Any

import redis

from harness import local_cluster, result_of, slow_disks, words_of

from cluster import WEIR, Cluster

WAIT_MAX_MS = 50
MODEST_RATE = 500


def parse_flags() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--duration", type=int, default=300, help="seconds of overload")
    add("--probe", type=int, default=60, help="seconds in which to find the sustainable rate")
    add("--recovery", type=int, default=20, help="seconds of normal load afterwards")
    add("--rate", type=int, help="take this as the sustainable rate")
    add("--factor", type=float, default=2)
    add("--cores", type=int, default=len(os.sched_getaffinity(0)) // 4 or 1,
        help="for all nodes together; the load generator gets the rest")
    add("--threads", type=int, default=4, help="of the load generator")
    add("--disk-rate", type=int, help="slow each memory node's writes to so many MiB/s")
    add("--ack", choices=["disk", "memory"], default="disk")
    add("--interface", choices=["client", "resp", "proxy"], default="client")
    add("--connections", type=int, default=64, help="for RESP")
    add("--lookups", type=float, default=1, help="for each write")
    add("--keys", type=int, default=500_000)
    add("--pool-mib", type=int, default=1024)
    add("--folder", help="for the cluster's data")
    add("--verbose", action="store_true", help="also print each second")
    return parser.parse_args()


class Load:
    """One `weir bench`, which starts at once and is ended with the stack."""

    def __init__(self, stack: ExitStack, cluster: Cluster, **flags: object) -> None:
        self.errors = stack.enter_context(tempfile.TemporaryFile("w+"))
        self.process = stack.enter_context(subprocess.Popen(
            [str(WEIR), "bench", f"--dir={cluster.dir}", "--json", *words_of(**flags)],
            stdout=subprocess.PIPE, stderr=self.errors))
        stack.callback(self.process.kill)

    def result(self) -> Any:
        output = self.process.communicate()[0]
        self.errors.seek(0)
        assert self.process.returncode == 0, f"{self.errors.read()[-2000:]}{output[:2000]!r}"
        return result_of(output)


def start(stack: ExitStack, flags: argparse.Namespace) -> Cluster:
    """The nodes inherit the last cores. This process, and so the loads, keep the rest."""
    cores = sorted(os.sched_getaffinity(0))
    folder = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=flags.folder)))
    if flags.disk_rate:
        slow_disks(folder, flags.disk_rate)
    os.sched_setaffinity(0, cores[-flags.cores:])
    cluster = stack.enter_context(local_cluster(folder, *words_of(
        ack=flags.ack, pool_size=f"{flags.pool_mib}MiB", proxies=int(flags.interface == "proxy"))))
    os.sched_setaffinity(0, cores[:-flags.cores] or cores)
    return cluster


def success_quantile_ms(outcomes: Any, quantile: float) -> float:
    left = quantile * outcomes["count"]
    for bound, count in outcomes["histogram_ns"]:
        if (left := left - count) <= 0:
            return float(bound / 1e6)
    return 0


def describe(outcomes: Any) -> str:
    return (f"p50 {success_quantile_ms(outcomes, 0.5):.1f} ms, "
            f"p99 {success_quantile_ms(outcomes, 0.99):.1f}, worst {outcomes['worst_ms']:.0f}; "
            f"{outcomes['refused']:,} refused, {outcomes['slow_refused']:,} of them after over "
            f"{WAIT_MAX_MS} ms (worst {outcomes['worst_failure_ms']:.0f}); "
            f"{outcomes['unknown']} unknown, {outcomes['unissued']} not issued")


def write_quietly(cluster: Cluster, begin: float, end: float) -> str:
    """Writes one key at a time through RESP, away from the load's keys."""
    client, waits, refused = cluster.redis(), [], 0
    time.sleep(max(0, begin - time.time()))
    while (sent := time.time()) < end:
        try:
            client.set("quiet", bytes(300))
        except redis.ResponseError:
            refused += 1
        waits.append(1000 * (time.time() - sent))
        time.sleep(0.005)
    waits.sort()
    return (f"{len(waits):,} writes; p50 {waits[len(waits) // 2]:.1f} ms, "
            f"p99 {waits[len(waits) * 99 // 100]:.1f}, worst {waits[-1]:.0f}; {refused} failed")


def peak_mib(cluster: Cluster, role: str) -> int:
    pages = [Path(f"/proc/{node['pid']}/status").read_text() for node in cluster.nodes(role)]
    return max(int(re.findall(r"VmHWM:\s*(\d+)", page)[0]) for page in pages) // 1024


def main() -> None:
    flags = parse_flags()
    with ExitStack() as stack:
        cluster = start(stack, flags)
        way = {"interface": flags.interface, "lookups": flags.lookups, "scans": 0}
        heavy = {**way, "keys": flags.keys, "threads": flags.threads}
        if flags.interface != "client":
            heavy["connections"] = flags.connections

        probe = Load(stack, cluster, **heavy, closed_loop=True, warm_up=f"{flags.probe / 2}s",
                     duration=f"{flags.probe / 2}s").result()
        rate = flags.rate or probe["writes"]["rate"]
        print(f"sustained: {rate:,.0f} writes/s; {describe(probe['writes'])}", flush=True)

        cluster.run("split", "quiet")
        begin = int(time.time() + 3 * probe["load_s"]) + 3
        during = {"start_at": begin, "duration": f"{flags.duration}s"}
        loads = [Load(stack, cluster, **heavy, **during, rate=flags.factor * rate),
                 Load(stack, cluster, **way, **during, rate=MODEST_RATE, keys=1000),
                 Load(stack, cluster, **{**heavy, "keys": 10_000}, rate=rate / 2,
                      start_at=begin + flags.duration, duration=f"{flags.recovery}s")]
        quiet = write_quietly(cluster, begin, begin + flags.duration)
        overload, modest, after = (load.result() for load in loads)

        seconds = overload["timeline"]["writes"][:flags.duration]
        windows = [sum(seconds[i:i + 10]) / 10 for i in range(0, len(seconds) - 9, 10)]
        acknowledged = overload["writes"]["count"] / flags.duration
        print(f"offered {flags.factor * rate:,.0f}: {acknowledged:,.0f} acknowledged, "
              f"{acknowledged / rate:.0%} (worst 10 s: {min(windows, default=0) / rate:.0%}); "
              f"{describe(overload['writes'])}; "
              f"generator's worst stall {overload['worst_stall_ms']:.0f} ms")
        print(f"modest client: {modest['writes']['count']:,} acknowledged; "
              f"{describe(modest['writes'])}")
        print(f"quiet range: {quiet}")
        missed = [i for i, count in enumerate(after["timeline"]["misses"]) if count]
        print(f"afterwards: seconds with a miss {missed}; {describe(after['writes'])}")
        print(f"peak RSS: memory nodes {peak_mib(cluster, 'memory')} MiB with a pool of "
              f"{flags.pool_mib}, compute nodes {peak_mib(cluster, 'compute')} MiB")
        if flags.verbose:
            for name, run in [("probe", probe), ("overload", overload), ("modest", modest),
                              ("after", after)]:
                for line in ("writes", "writes_worst_ms"):
                    print(name, line, *(round(value) for value in run["timeline"][line]))
            print(overload["first_failure"], overload["node_totals"])


if __name__ == "__main__":
    main()
