#!/usr/bin/python3
"""Measures each kind of node's peak memory under floods of large values, beside its budget.

Each flood gets a new cluster, whose values far outgrow the pools. A modest `weir bench` runs
meanwhile, and the waits are its.
"""

import argparse
import sys
import time
from contextlib import AbstractContextManager, contextmanager
from typing import Callable, Iterator

from harness import MIB, background_bench, cluster_words, local_cluster, make_parser
from spans import Span, measure

import greedy
from cluster import Cluster
from greedy import command, flood

Imposition = Callable[[Cluster, list[str]], AbstractContextManager[object]]


def resp(*words: str, count: int = 24, reads: bool = True) -> Imposition:
    """Each connection sends the command for each key in turn, with the key as its first word."""
    return lambda cluster, keys: flood(
        cluster.node("compute-0")["resp"],
        b"".join(command(words[0], key, *words[1:]) for key in keys), count, reads)


def mgets(cluster: Cluster, keys: list[str]) -> AbstractContextManager[object]:
    requests = b"".join(command("MGET", *keys[at:at + 40]) for at in range(0, len(keys), 40))
    return flood(cluster.node("compute-0")["resp"], requests, 24)


def sets(cluster: Cluster, keys: list[str]) -> AbstractContextManager[object]:
    requests = b"".join(command("SET", key, greedy.large_value(key)) for key in keys[:50])
    return flood(cluster.node("compute-0")["resp"], requests, 200)


def library(lookups: int) -> Imposition:
    @contextmanager
    def impose(cluster: Cluster, _: list[str]) -> Iterator[None]:
        with background_bench(cluster, closed_loop=True, window=4000, threads=2, keys=300, scans=0,
                              value_size="1MiB", lookups=lookups, settle="0", patience="2min"):
            yield

    return impose


def tiny_writes(cluster: Cluster, _: list[str]) -> AbstractContextManager[object]:
    return background_bench(cluster, closed_loop=True, threads=2, keys=2_000_000, value_size=10,
                            lookups=0, scans=0, settle="0")


FLOODS: dict[str, Imposition] = {
    "exists": resp("EXISTS"),
    "get": resp("GET"),
    "strlen": resp("STRLEN"),
    "mget": mgets,
    "range": resp("RANGE", "large;", "LIMIT", "4"),
    "set-nx": resp("SET", "v", "NX"),
    "set-nx-get": resp("SET", "v", "NX", "GET"),
    "del": resp("DEL"),
    "get-2000": resp("GET", count=2000),
    "unread-500": resp("GET", count=500, reads=False),
    "sets-200": sets,
    "library-gets": library(lookups=1000),
    "library-puts": library(lookups=0),
    "tiny-writes": tiny_writes,
}


def peak_and_budget(cluster: Cluster, role: str) -> str:
    names = [node["name"] for node in cluster.nodes(role)]
    peak = max(greedy.resident_mib(cluster, name, "VmHWM") for name in names)
    return f"{peak:13.0f} {cluster.metrics(names[0]).get('weir_memory_budget_bytes', 0) / MIB:7.0f}"


def run(name: str, flags: argparse.Namespace) -> int:
    """Prints a row, and returns the count of wrong answers."""
    words = [*cluster_words(flags), "--compute=2", f"--compute-args={flags.compute_args}",
             f"--memory-args={flags.memory_args}"]
    keys = [f"large:{number:04}" for number in range(flags.values)]
    with local_cluster(flags.dir, *words, logs=flags.logs) as cluster:
        greedy.store_large_values(cluster, keys)
        with background_bench(cluster, rate=flags.rate, keys=flags.keys, interface="resp",
                              settle="0") as result:
            (cluster.dir / "logs/bench.log").unlink()  # A second bench needs its own.
            with FLOODS[name](cluster, keys) as state:
                start = time.time()
                time.sleep(flags.seconds)
                span = Span(name, start, time.time())
        row = measure(span, result)
        read = state.received / MIB / flags.seconds if isinstance(state, greedy.Flood) else 0
        print(f"{name:13} {peak_and_budget(cluster, 'memory')} "
              f"{peak_and_budget(cluster, 'compute')} {row['write_ms']:15.0f} "
              f"{row['lookup_ms']:7.0f} {row['misses']:7} {read:13.0f}", flush=True)
    return int(result["wrong"])


def main() -> int:
    parser = make_parser(__doc__)
    parser.add_argument("--only", nargs="+", choices=FLOODS, default=FLOODS)
    parser.add_argument("--seconds", type=int, default=5, help="for each flood")
    parser.add_argument("--values", type=int, default=600, help="of 1 MiB each")
    parser.add_argument("--compute-args", default="")
    parser.add_argument("--memory-args", default="")
    parser.set_defaults(rate=1000, keys=5000, compute_lanes=2, pool_size="256MiB")
    flags = parser.parse_args()
    print("flood           MiB: memory  budget       compute  budget worst ms: write  lookup"
          "  misses  greedy MiB/s")
    return 1 if sum(run(name, flags) for name in flags.only) else 0


if __name__ == "__main__":
    sys.exit(main())
