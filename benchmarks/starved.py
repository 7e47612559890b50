#!/usr/bin/python3
"""Loads a local cluster from a starved machine, through a proxy or with the C++ client.

The round trips to the compute nodes wander. The proxy, or else the C++ client, stands still now and
then, and may share its core with busy programs. It prints what was carried, and who refused what.
"""

import argparse
import os
import random
import signal
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path
from typing import Any

from harness import local_cluster, result_of, use_program, words_of
from overload import describe
from stalls import stall

from cluster import WEIR, Cluster
from waiting import wait_until

COUNTED = ("refused_total{", "shed_total", "fences")


def parse_flags() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--interface", choices=["proxy", "client"], default="proxy")
    add("--rate", type=int, default=40_000)
    add("--duration", type=int, default=15, help="in seconds")
    add("--round-trip-ms", type=float, nargs=2, default=[10, 100], metavar=("LEAST", "MOST"),
        help="0 0 leaves the relay out")
    add("--stall-ms", type=float, nargs=2, default=[20, 300], metavar=("LEAST", "MOST"))
    add("--stalled-share", type=float, default=0.3, help="of the time")
    add("--hogs", type=int, default=0, help="busy programs on the same core")
    add("--threads", type=int, default=1, help="of the load, each with a core of the nodes'")
    add("--seed", type=int, default=1)
    add("--program", type=Path, default=WEIR)
    add("--dir", type=Path, help="where to make the cluster's temporary folder")
    add("bench", nargs="*", help="more flags for `weir bench`, after --")
    return parser.parse_args()


def start(stack: ExitStack, words: list[Any], core: int | None = None, **options: Any) -> Any:
    pin = [] if core is None else ["taskset", "-c", core]
    process = stack.enter_context(subprocess.Popen([*map(str, pin + words)], **options))
    stack.callback(process.kill)
    return process


def start_relay(stack: ExitStack, cluster: Cluster, round_trip_ms: list[float]) -> dict[str, str]:
    """Returns the environment of a program that is to go through it."""
    if not any(round_trip_ms):
        return dict(os.environ)
    source, relay = Path(__file__).with_name("wandering.cc"), cluster.dir / "wandering"
    subprocess.run(["g++", "-std=c++20", "-O1", "-fPIC", "-c", "-o", f"{relay}.o", source],
                   check=True)
    subprocess.run(["g++", "-o", relay, f"{relay}.o"], check=True)
    subprocess.run(["g++", "-shared", "-o", f"{relay}.so", f"{relay}.o"], check=True)
    ports = [node["address"].split(":")[1] for node in cluster.nodes("compute")]
    start(stack, [relay, *round_trip_ms, *ports])
    return {**os.environ, "LD_PRELOAD": f"{relay}.so", "WANDERING_PORTS": " ".join(ports)}


def start_proxy(stack: ExitStack, cluster: Cluster, core: int, way: dict[str, str]) -> Any:
    """In place of the cluster's own."""
    node = cluster.node("proxy-0")
    cluster.kill("proxy-0", signal.SIGKILL)
    wait_until(lambda: not cluster.running("proxy-0"))
    proxy = start(stack, node["argv"], core, env=way, stderr=subprocess.DEVNULL,
                  stdout=subprocess.DEVNULL)
    ping = ["redis-cli", "-u", f"redis://{node['resp']}", "GET", "k"]
    wait_until(lambda: subprocess.run(ping, capture_output=True).returncode == 0)
    return proxy


def count_refusals(cluster: Cluster, with_proxy: bool) -> dict[str, float]:
    counts: dict[str, float] = {}
    for node in cluster.nodes("compute") + (cluster.nodes("proxy") if with_proxy else []):
        for name, value in cluster.metrics(node["name"]).items():
            if any(word in name for word in COUNTED):
                counts[name] = counts.get(name, 0) + value
    return counts


def main() -> None:
    flags = parse_flags()
    use_program(flags.program)
    starved_core, *cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, cores[flags.threads:])
    has_proxy = flags.interface == "proxy"
    with ExitStack() as stack:
        cluster = stack.enter_context(local_cluster(flags.dir, *words_of(
            compute=2, compute_lanes=1, memory_lanes=1, proxies=1, proxy_lanes=1, ack="memory",
            pool_size="1GiB")))
        os.sched_setaffinity(0, cores[:flags.threads])
        way = start_relay(stack, cluster, flags.round_trip_ms)
        words = [flags.program, "bench", *words_of(
            dir=cluster.dir, json=True, rate=flags.rate, keys=200_000, settle="0s",
            threads=flags.threads, duration=f"{flags.duration}s"), *flags.bench]
        progress = stack.enter_context(tempfile.NamedTemporaryFile("w+"))
        output = stack.enter_context(tempfile.TemporaryFile("w+"))
        if has_proxy:
            victim = start_proxy(stack, cluster, starved_core, way)
            words.append(f"--resp={cluster.node('proxy-0')['resp']}")
            words += [] if "--connections" in "".join(flags.bench) else ["--connections=64"]
            bench = start(stack, words, stdout=output, stderr=progress)
        else:
            victim = bench = start(stack, words, starved_core, env=way, stdout=output,
                                   stderr=progress)
        wait_until(lambda: bench.poll() is not None
                   or " writes, worst" in Path(progress.name).read_text(), 600)
        before = count_refusals(cluster, has_proxy)
        for _ in range(flags.hogs):
            start(stack, [sys.executable, "-c", "while True: pass"], starved_core)
        chance, end = random.Random(flags.seed), time.time() + flags.duration - 1.5
        while flags.stalled_share and time.time() < end:
            stall([victim.pid], chance.uniform(*flags.stall_ms) / 1000)
            mean_gap_s = sum(flags.stall_ms) / 2000 * (1 / flags.stalled_share - 1)
            time.sleep(chance.expovariate(1 / mean_gap_s))
        bench.wait()
        output.seek(0)
        result = result_of(output.read())
        writes = result["writes"]
        print(f"{writes['count'] / flags.duration:,.0f} writes/s; {describe(writes)}; "
              f"{result['wrong']} wrong; loaded in {result['load_s']:.1f} s; "
              f"CPU-s a million {result['cpu_s_per_million']['by_role'].get('proxy', 0):.1f}")
        print("  ", {name.removeprefix("weir_"): round(count - before.get(name, 0))
                     for name, count in count_refusals(cluster, has_proxy).items()
                     if count > before.get(name, 0)})


if __name__ == "__main__":
    main()
