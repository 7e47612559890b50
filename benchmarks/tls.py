#!/usr/bin/python3
"""Measures what TLS costs, on new local clusters with and without it, in turn.

load    CPU and waits at --rate, through each interface
peak    the rate of a closed loop, through each interface
storm   the load's waits while Redis clients connect, send one command and leave, without pause
"""

import argparse
import json
import socket
import ssl
import statistics
import time
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack
from pathlib import Path
from typing import Any

from harness import (background_bench, cluster_words, local_cluster, make_parser, result_of,
                     words_of)

from cluster import Cluster
from spans import Span, measure

INTERFACES = ["client", "resp"]
# Connections that each process of a storm holds at once.
BURST = 100
Figures = dict[str, float]


def bench(cluster: Cluster, flags: argparse.Namespace, **options: object) -> Any:
    words = words_of(keys=flags.keys, duration=f"{flags.duration}s", json=True, **options)
    return result_of(cluster.run("bench", *words, *flags.bench.split()).stdout)


def load(cluster: Cluster, flags: argparse.Namespace, interface: str) -> Figures:
    result = bench(cluster, flags, interface=interface, rate=flags.rate)
    cpu, writes = result["cpu_s_per_million"], result["writes"]
    return {"nodes' CPU-s per million": cpu["nodes"],
            "generator's CPU-s per million": cpu["generator"],
            **{f"write {name}, ms": writes[f"{name}_ms"] or float("inf")
               for name in ("p50", "p99", "worst")}}


def peak(cluster: Cluster, flags: argparse.Namespace, interface: str) -> Figures:
    result = bench(cluster, flags, interface=interface, closed_loop=True)
    return {"writes/s": result["writes"]["rate"]}


def reconnect(address: str, tls: Path | None, seconds: float) -> int:
    host, port = address.split(":")
    context = ssl.create_default_context(cafile=tls / "ca.crt") if tls else None
    count, end = 0, time.monotonic() + seconds
    while time.monotonic() < end:
        with ExitStack() as opened:
            peers = [opened.enter_context(socket.create_connection((host, int(port))))
                     for _ in range(BURST)]
            if context:
                peers = [opened.enter_context(context.wrap_socket(peer, server_hostname=host))
                         for peer in peers]
            for peer in peers:
                peer.sendall(b"QUIT\r\n")
            count += sum(peer.recv(64) == b"+OK\r\n" for peer in peers)
    return count


def storm(cluster: Cluster, flags: argparse.Namespace, interface: str) -> Figures:
    def cpu_s() -> float:
        return cluster.metrics("compute-0")["process_cpu_seconds_total"]

    arguments = (cluster.node("compute-0")["resp"], cluster.tls if cluster.tls.exists() else None,
                 flags.duration / 2)
    with background_bench(cluster, interface=interface, rate=flags.rate, keys=flags.keys) as result:
        start, before = time.time(), cpu_s()
        time.sleep(flags.duration / 2)
        middle, calm = time.time(), cpu_s()
        with ProcessPoolExecutor(flags.stormers) as pool:
            counts = [pool.submit(reconnect, *arguments) for _ in range(flags.stormers)]
        end, after = time.time(), cpu_s()
    assert result["exit_code"] == 0, result
    count = sum(part.result() for part in counts)
    added_s = after - calm - (calm - before) * (end - middle) / (middle - start)
    return {"connections/s to one node": count / (end - middle),
            "its CPU for each, ms": added_s / count * 1000,
            "worst write before, ms": measure(Span("", start, middle - 1), result)["write_ms"],
            "worst write meanwhile, ms": measure(Span("", middle, end), result)["write_ms"]}


PARTS = {"load": load, "peak": peak, "storm": storm}


def spread(values: list[float]) -> str:
    form = "{:,.0f}" if min(values) >= 100 else "{:.2f}"
    middle, low, high = map(form.format, (statistics.median(values), min(values), max(values)))
    return middle if len(values) == 1 else f"{middle} ({low} to {high})"


def main() -> None:
    parser = make_parser(__doc__)
    parser.formatter_class = argparse.RawDescriptionHelpFormatter
    parser.add_argument("--parts", choices=PARTS, nargs="+", default=PARTS)
    parser.add_argument("--interfaces", choices=INTERFACES, nargs="+", default=INTERFACES)
    parser.add_argument("--duration", type=int, default=20, help="seconds of each run")
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--stormers", type=int, default=6, help="processes that reconnect")
    parser.add_argument("--bench", default="", help="more flags for `weir bench`, in load and peak")
    flags = parser.parse_args()
    vars(flags).pop("tls", None)
    rows = []
    print(f"{'median (range)':44} {'plain':36} TLS")
    for part in flags.parts:
        for interface in flags.interfaces[:1] if part == "storm" else flags.interfaces:
            runs: dict[str, list[Figures]] = {"plain": [], "tls": []}
            for _ in range(flags.runs):
                for name in runs:
                    words = ["--tls"] if name == "tls" else []
                    with local_cluster(flags.dir, *cluster_words(flags), *words,
                                       logs=flags.logs) as cluster:
                        runs[name].append(PARTS[part](cluster, flags, interface))
            for figure in runs["tls"][0]:
                plain, tls = (spread([run[figure] for run in own]) for own in runs.values())
                print(f"{part:5} {interface:6} {figure:31} {plain:36} {tls}", flush=True)
            rows.append({"part": part, "interface": interface, **runs})
    if flags.json:
        flags.json.write_text(json.dumps(rows))


if __name__ == "__main__":
    main()
