#!/usr/bin/python3
"""Measures a local cluster of many nodes and small ranges: idle, and while compute nodes fail.

It splits the benchmark's keys evenly, waits until the planner has spread the ranges, and then
runs the trials of failover.py on nodes that own at least their share.
"""

import sys
import time
from collections import Counter
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Iterator

from failover import Trials, make_trials_parser, run_trials
from harness import cluster_words, local_cluster

from cluster import Cluster
from network import Network
from waiting import wait_until

IDLE_SECONDS = 10


class ScaleTrials(Trials):
    def __init__(self, cluster: Cluster, network: Network) -> None:
        super().__init__(cluster, network)
        self.handed_over: list[int] = []

    def _compute_victim(self) -> str:
        """The node with the fewest ranges, of those that have their share."""
        owned = Counter(part["owner"] for part in self.cluster.status()["ranges"])
        share = owned.total() // len(self.cluster.nodes("compute"))
        count, name = min((count, name) for name, count in owned.items() if name and count >= share)
        self.handed_over.append(count)
        return str(name)

    def _await_even_load(self) -> None:
        def even() -> bool:
            status = self.cluster.status()
            owned = Counter(part["owner"] for part in status["ranges"])
            names = [node["name"] for node in self.cluster.nodes("compute")]
            # The owner of a hot key has fewer.
            least = owned.total() // len(names) // 3
            time.sleep(1)
            return bool(status["healthy"]) and all(owned[name] >= least for name in names)

        wait_until(even, timeout=120)


@contextmanager
def timed(step: str) -> Iterator[None]:
    start = time.monotonic()
    yield
    print(f"{step}: {time.monotonic() - start:.2f} s", flush=True)


def split_evenly(cluster: Cluster, count: int) -> None:
    keys = [f"ledger/{{trip:{number * 16**6 // count:06x}" for number in range(1, count)]
    # A few first, as the three memory nodes that a cluster starts on have no room for all.
    few = keys[::max(count // (2 * len(cluster.nodes("memory"))), 1)]
    # The planner gathers a range's copies 15 s after its last change of owner.
    for some, seconds in (few, 3), (keys, 17):
        cluster.run("split", "", *(f"--and={key}" for key in some))
        await_rest(cluster, seconds)


def await_rest(cluster: Cluster, seconds: float) -> None:
    """Until the cluster is healthy, and hardly a range has changed places for so long."""
    def places() -> set[tuple[str, ...]]:
        status = cluster.status()
        return {(part["start_hex"], part["owner"], *part["replicas"])
                for part in status["ranges"] if status["healthy"]}

    def at_rest() -> bool:
        before = places()
        time.sleep(seconds)
        return len(before & places()) > 0.998 * len(before)

    wait_until(at_rest, timeout=900)


def describe(cluster: Cluster) -> str:
    ranges = cluster.status()["ranges"]
    owned = Counter(part["owner"] for part in ranges)
    held = Counter(name for part in ranges for name in part["replicas"])
    pairs = {(part["owner"], name) for part in ranges for name in part["replicas"]}
    return (f"{len(ranges)} ranges: {min(owned.values())} to {max(owned.values())} on each of "
            f"{len(owned)} compute nodes, {min(held.values())} to {max(held.values())} on each of "
            f"{len(held)} memory nodes; {len(pairs)} pairs of nodes share ranges")


def cpu_seconds(cluster: Cluster, role: str) -> float:
    return sum(int(thread.read_text().split()[0]) for node in cluster.nodes(role)
               for thread in Path(f"/proc/{node['pid']}/task").glob("*/schedstat")) / 1e9


def idle_cores(cluster: Cluster) -> str:
    before = {role: cpu_seconds(cluster, role) for role in ["compute", "memory", "etcd"]}
    time.sleep(IDLE_SECONDS)
    return ", ".join(f"{role} {(cpu_seconds(cluster, role) - used) / IDLE_SECONDS:.2f}"
                     for role, used in before.items())


def main() -> int:
    parser = make_trials_parser(__doc__)
    parser.add_argument("--compute", type=int, default=20)
    parser.add_argument("--memory", type=int, default=40)
    parser.add_argument("--ranges", type=int, default=3000)
    parser.set_defaults(targets=["compute"], means=["kill", "freeze"], trials=5, keys=1_000_000,
                        compute_lanes=1, memory_lanes=1, pool_size="1GiB")
    flags = parser.parse_args()
    network = Network()
    with ExitStack() as stack:
        with timed("start"):
            cluster = stack.enter_context(
                local_cluster(flags.dir, *cluster_words(flags), logs=flags.logs))
        with timed("split and spread"):
            split_evenly(cluster, flags.ranges)
        with timed("status"):
            cluster.status()
        print(describe(cluster))
        print(f"idle cores: {idle_cores(cluster)}", flush=True)
        trials = ScaleTrials(cluster, network)
        code = run_trials(trials, flags)
        print(f"ranges handed over in each trial: {trials.handed_over}")
        print(describe(cluster))
        with timed("stop"):
            cluster.down()
    return code


if __name__ == "__main__":
    sys.exit(main())
