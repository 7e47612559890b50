#!/usr/bin/python3
"""Shows what a copy takes when keys are overwritten and deleted at random ages, and a restart.

Each size has a local cluster of its own, in which every memory node holds all the data. Half of
the SETs overwrite a key, and half replace one with another. It needs build/weir-ages.
"""

import argparse
import statistics
import subprocess
import time
from select import select

from churn import ROW_SIZE, WRITERS, disk_use
from harness import MIB, local_cluster

from cluster import WEIR, Cluster


def follow_phase(cluster: Cluster, load: "subprocess.Popen[str]", name: str, keys: int) -> None:
    assert load.stdout
    node, live = cluster.node("memory-0"), keys * ROW_SIZE
    before, began, disks = cluster.metrics("memory-0"), time.monotonic(), []
    while not select([load.stdout], [], [], 0.5)[0]:
        disks.append(disk_use(node["data_dir"])[0] / live)
    puts, refused = map(int, load.stdout.readline().split())
    after, seconds = cluster.metrics("memory-0"), time.monotonic() - began

    def grown(series: str) -> float:
        return after[series] - before[series]

    written = (f"{writer} {grown(f'weir_{counter}_written_bytes_total') / puts / ROW_SIZE:.2f}"
               for writer, counter in WRITERS.items())
    late = disks[len(disks) // 2:]
    print(f"  {name}: {puts / seconds:.0f} SETs/s, {refused} refusals, "
          f"{len(cluster.status()['ranges'])} ranges. One memory node:\n"
          f"    disk / live: {disks[-1]:.2f} at the end; in the second half "
          f"{statistics.mean(late):.2f}, and at most {max(late):.2f}\n"
          f"    written for each byte set: {', '.join(written)}\n"
          f"    {1e6 * grown('process_cpu_seconds_total') / puts:.1f} CPU-s a million SETs, "
          f"{after['weir_store_index_bytes'] / keys:.1f} bytes of index a key, "
          f"{after['process_resident_memory_bytes'] / MIB:.0f} MiB resident", flush=True)


def restart(cluster: Cluster) -> None:
    cluster.kill("memory-0")
    began = time.monotonic()
    cluster.start("memory-0")
    cluster.wait_healthy()
    print(f"  healthy {time.monotonic() - began:.1f} s after a crashed node's start, for "
          f"{cluster.metrics('memory-0')['process_cpu_seconds_total']:.1f} CPU-s", flush=True)


def measure(cluster: Cluster, keys: int, flags: argparse.Namespace) -> None:
    words = [f"--address={cluster.node('compute-0')['address']}", f"--keys={keys}",
             f"--cluster-id={cluster.status()['cluster_id']}", f"--rate={flags.rate}",
             f"--rounds={flags.rounds}", *["--random-values"] * flags.random_values]
    with subprocess.Popen([WEIR.with_name("weir-ages"), *words], text=True, stdin=subprocess.PIPE,
                          stdout=subprocess.PIPE) as load:
        assert load.stdin
        follow_phase(cluster, load, "loading", keys)
        print(file=load.stdin, flush=True)
        follow_phase(cluster, load, "churn", keys)
        restart(cluster)
        print(file=load.stdin, flush=True)
        assert load.wait() == 0, "the check failed"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--keys", type=int, nargs="+", default=[2_000_000, 20_000_000])
    parser.add_argument("--rate", type=int, default=100_000, help="SETs a second, at most")
    parser.add_argument("--rounds", type=float, default=1.5, help="SETs for each key")
    parser.add_argument("--random-values", action="store_true", help="instead of JSON")
    parser.add_argument("--up", default="", help="more flags for `weir local up`")
    flags = parser.parse_args()
    for keys in flags.keys:
        print(f"{keys} keys, {keys * ROW_SIZE / MIB:.0f} MiB live")
        with local_cluster(None, "--memory=3", *flags.up.split()) as cluster:
            measure(cluster, keys, flags)


if __name__ == "__main__":
    main()
