#!/usr/bin/python3
"""Measures how long modest clients' writes wait beside greedy clients and very many connections.

One `weir bench` runs throughout, with connections on every lane of the node that is imposed on.
"""

import argparse
import json
import subprocess
import sys
import time
from contextlib import AbstractContextManager, contextmanager, nullcontext
from pathlib import Path
from typing import Callable, Iterator

from failover import COMPUTE_COUNT, checked_load
from harness import MIB, cluster_words, local_cluster, make_parser, result_of
from spans import Span, measure

import greedy
from cluster import WEIR, Cluster
from greedy import LARGE_GETS, LARGE_KEYS, command, flood

Imposition = Callable[[], AbstractContextManager[object]]


@contextmanager
def in_unison(address: str, count: int) -> Iterator[None]:
    """Every connection sends one SET, and then they all wait for their replies."""
    with greedy.connections([address], count) as clients:
        def step() -> None:
            for number, client in enumerate(clients):
                client.sendall(command("SET", f"unison:{number}", "v" * 300))
            for client in clients:
                greedy.read_line(client)

        with greedy.repeating(step):
            yield


def storm(address: str, count: int) -> AbstractContextManager[None]:
    def step() -> None:
        with greedy.connections([address], count) as clients:
            greedy.ask(clients[-1], b"PING\r\n")

    return greedy.repeating(step)


@contextmanager
def ledger(cluster: Cluster, addresses: list[str], flags: argparse.Namespace) -> Iterator[None]:
    """The checked load, with one command at a time on each connection."""
    words = [str(WEIR), "bench", "--resp=" + ",".join(addresses), "--shape=connections", "--json",
             f"--connections={flags.connections}", f"--rate={flags.rate}", "--keys=20000",
             f"--duration={flags.seconds}s"]
    with subprocess.Popen(words, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as bench:
        yield
        result = result_of(bench.communicate()[0])
    print(f"{flags.connections} connections to {len(addresses)} node(s): their own worst write "
          f"{result['writes']['worst_ms']} ms, {result['wrong']} wrong answers")


def impositions(cluster: Cluster, flags: argparse.Namespace) -> dict[str, Imposition]:
    everywhere = [node["resp"] for node in cluster.nodes("compute")]
    node, many = everywhere[0], flags.connections
    small_sets = b"".join(command("SET", f"small:{n}", "v" * 300) for n in range(10_000))
    large_sets = b"".join(command("SET", key, greedy.large_value(key)) for key in LARGE_KEYS[:8])
    unfinished = command("MSET", *[b"{g}", b"v" * MIB] * 7)
    return {
        "nothing": nullcontext,
        "idle": lambda: greedy.connections([node], many),
        "active": lambda: ledger(cluster, [node], flags),
        "active-spread": lambda: ledger(cluster, everywhere, flags),
        "unison": lambda: in_unison(node, many),
        "storm": lambda: storm(node, many),
        "pings-200": lambda: flood(node, b"PING\r\n", 200),
        "small-sets": lambda: flood(node, small_sets),
        "small-sets-50": lambda: flood(node, small_sets, 50),
        "large-sets": lambda: flood(node, large_sets),
        "large-sets-50": lambda: flood(node, large_sets, 50),
        "large-gets": lambda: flood(node, LARGE_GETS),
        "large-gets-50": lambda: flood(node, LARGE_GETS, 50),
        "ranges": lambda: flood(node, command("RANGE", "large:", "large;")),
        "mgets": lambda: flood(node, command("MGET", *LARGE_KEYS)),
        "unread": lambda: flood(node, LARGE_GETS, reads=False),
        "unread-500": lambda: flood(node, LARGE_GETS, 500, reads=False, size_max=16 * MIB),
        "unfinished-1000": lambda: flood(node, unfinished, 1000, size_max=len(unfinished) - 1),
        "frozen-library": lambda: greedy.frozen_library_client(cluster),
    }


def impose(cluster: Cluster, name: str, begin: Imposition, seconds: int) -> tuple[Span, str]:
    """Also returns the largest compute node's memory, before and at its peak."""
    nodes = cluster.nodes("compute")
    for node in nodes:
        Path(f"/proc/{node['pid']}/clear_refs").write_text("5")  # Resets the peak.
    before = {node["name"]: greedy.resident_mib(cluster, node["name"]) for node in nodes}
    start = time.time()
    with begin() as state:
        time.sleep(seconds)
    moved = sum(state.sent.values()) + state.received if isinstance(state, greedy.Flood) else 0
    time.sleep(1)
    span = Span(name, start, time.time())
    growth = max(greedy.resident_mib(cluster, node, "VmHWM") - before[node] for node in before)
    time.sleep(1)
    return span, f"{before['compute-0']:12.0f} {growth:7.0f} {moved / MIB / seconds:13.0f}"


def parse_flags() -> argparse.Namespace:
    parser = make_parser(__doc__)
    parser.add_argument("--only", nargs="+", metavar="NAME", help="of the rows that it prints")
    parser.add_argument("--seconds", type=int, default=5, help="for each row")
    parser.add_argument("--connections", type=int, default=10_000)
    parser.add_argument("--interface", choices=["client", "resp"], default="resp")
    parser.set_defaults(rate=20_000, keys=100_000, compute_lanes=2, pool_size="2GiB")
    return parser.parse_args()


def main() -> int:
    flags = parse_flags()
    with local_cluster(flags.dir, *cluster_words(flags), f"--compute={COMPUTE_COUNT}",
                       logs=flags.logs) as cluster:
        greedy.store_large_values(cluster)
        known = impositions(cluster, flags)
        with checked_load(cluster, flags) as result:
            spans = [impose(cluster, name, known[name], flags.seconds)
                     for name in flags.only or known]
    print("beside           worst ms: write  lookup  misses  MiB: before  growth  greedy MiB/s")
    rows = [measure(span, result) for span, _ in spans]
    for row, (span, memory) in zip(rows, spans):
        print(f"{span.name:16} {row['write_ms']:15.1f} {row['lookup_ms']:7.1f} {row['misses']:7} "
              + memory)
    print(f"{result['wrong']} wrong answers, {result['writes']['refused']} writes refused; "
          f"the generator's own worst stall was {result['worst_stall_ms']} ms")
    if flags.json:
        flags.json.write_text(json.dumps({"spans": rows, "bench": result}))
    return int(result["exit_code"])


if __name__ == "__main__":
    sys.exit(main())
