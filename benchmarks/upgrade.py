#!/usr/bin/python3
"""Upgrades a loaded local cluster node by node, goes back, goes forward again, and finishes.

A checked `weir bench` of the old build runs throughout, so the load comes from the old C++ client.
Redis clients count through each compute node and the proxy, and move on when theirs stops.
It fails if any write is refused, lost, applied twice or over 50 ms.
"""

import itertools
import signal
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path

import redis

from harness import (background_bench, cluster_words, local_cluster, make_parser, split_ledger,
                     use_program)
from spans import Span, measure, report

from cluster import Cluster

PIPELINE_LENGTH = 8


@dataclass
class Count:
    """What one Redis client saw."""

    key: str
    acknowledged: int = 0
    worst_ms: float = 0
    errors: list[str] = field(default_factory=list)

    def add_through(self, connection: redis.Connection, began: float) -> None:
        commands = connection.pack_commands([("INCR", self.key)] * PIPELINE_LENGTH)
        connection.send_packed_command(commands)
        for _ in range(PIPELINE_LENGTH):
            try:
                total = connection.read_response()
            except redis.ResponseError as error:
                self.errors.append(str(error))
                continue
            if total != self.acknowledged + 1:
                self.errors.append(f"{total} followed {self.acknowledged}")
            self.acknowledged = total
            self.worst_ms = max(self.worst_ms, (time.monotonic() - began) * 1000)


def count(cluster: Cluster, names: list[str], stop: threading.Event) -> Count:
    """It sends again whatever got no reply, as a planned stop allows."""
    seen = Count(f"count through {names[0]}")
    addresses = [cluster.node(name)["resp"].split(":") for name in names]
    connections = [redis.Connection(host, int(port), socket_timeout=30) for host, port in addresses]
    while not stop.wait(0.002):
        began = time.monotonic()
        for connection in 2 * connections:  # The second may have been closed while it was idle.
            try:
                seen.add_through(connection, began)
                break
            except redis.ConnectionError:
                connection.disconnect()
        else:
            seen.errors.append("no port answered")
    return seen


def restart_in_turn(cluster: Cluster, program: Path, roles: list[str], step: str) -> list[Span]:
    use_program(program)
    spans = []
    for node in itertools.chain(*map(cluster.nodes, roles)):
        start = time.time()
        cluster.kill(node["name"], signal.SIGTERM)
        cluster.start(node["name"])
        cluster.run("status", "--wait")
        spans.append(Span(f"{step} {node['role']}", start, time.time() + 2))
        time.sleep(3)  # For its ranges to come back, and so that no two spans share a second.
    print(f"after {step}: {cluster.status().get('upgrade_step', 'nothing to do')}", flush=True)
    return spans


def upgrade(cluster: Cluster, old: Path, new: Path, straight: bool) -> list[Span]:
    roles = ["memory", "compute", "proxy"]
    spans = [Span("at rest", time.time(), time.time() + 2)]
    time.sleep(3)
    spans += restart_in_turn(cluster, new, roles, "forward")
    if not straight:
        spans += restart_in_turn(cluster, old, roles[::-1], "back")
        spans += restart_in_turn(cluster, new, roles, "forward")
    start = time.time()
    print(cluster.run("upgrade", "finish").stdout, end="")
    spans.append(Span("finish", start, time.time() + 1))
    time.sleep(2)
    return spans


def main() -> int:
    parser = make_parser(__doc__)
    parser.add_argument("old", type=Path, help="the old build's weir")
    parser.add_argument("new", type=Path, help="the new build's")
    parser.add_argument("--straight", action="store_true", help="do not go back")
    parser.add_argument("--ranges", type=int, default=36, help="to begin with")
    parser.set_defaults(rate=100_000, keys=500_000, compute_lanes=2)
    flags = parser.parse_args()
    if "tls" in flags or flags.json:
        parser.error("this script has neither --tls nor --json")
    use_program(flags.old)
    stop = threading.Event()
    with local_cluster(flags.dir, *cluster_words(flags), "--compute=3", "--memory=3", "--proxies=1",
                       logs=flags.logs) as cluster:
        split_ledger(cluster, flags.ranges)
        ports = ["proxy-0", *(node["name"] for node in cluster.nodes("compute"))]
        with background_bench(cluster, rate=flags.rate, keys=flags.keys, settle="5s") as result, \
                ThreadPoolExecutor() as pool:
            clients = [pool.submit(count, cluster, [name, ports[index - 1]], stop)
                       for index, name in enumerate(ports)]
            try:
                spans = upgrade(cluster, flags.old, flags.new, flags.straight)
            finally:
                stop.set()
    report([measure(span, result) for span in spans])
    writes = {name: result["writes"][name] + result["deletes"][name]
              for name in ("count", "refused", "unknown", "slow", "misses")}
    print(f"C++ client: {result['wrong']} wrong answers; writes: {writes}")
    counts = [client.result() for client in clients]
    for seen in counts:
        print(f"{seen.key}: {seen.acknowledged} writes, worst {seen.worst_ms:.1f} ms, "
              f"{len(seen.errors)} errors {seen.errors[:1]}")
    return int(bool(result["exit_code"] or writes["misses"]
                    or any(seen.errors or seen.worst_ms > 50 for seen in counts)))


if __name__ == "__main__":
    sys.exit(main())
