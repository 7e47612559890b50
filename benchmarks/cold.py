#!/usr/bin/python3
"""Lookups in data far larger than the memory nodes' pools, while writes go on.

Each shape has a local cluster of its own, under $TMPDIR. Files bypass the page cache. Reads are
counted by the kernel at the block device that holds them, so keep other work off it.
"""

import argparse
import os
import time
from pathlib import Path

from harness import MIB, local_cluster, sample_bench, words_of

from cluster import Cluster

ROW_SIZE = 336

Totals = dict[str, float]


def take_totals(cluster: Cluster) -> Totals:
    """The sums of the memory nodes' metrics, and the device's own counts."""
    pages = [cluster.metrics(node["name"]) for node in cluster.nodes("memory")]
    totals = {name.removeprefix("weir_").removesuffix("_total"): sum(page[name] for page in pages)
              for name in pages[0]}
    device = cluster.dir.stat().st_dev
    fields = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat").read_text().split()
    return {**totals, "time": time.time(), "device_reads": int(fields[0]),
            "device_bytes": int(fields[2]) * 512}


def measure(cluster: Cluster, shape: str, flags: argparse.Namespace) -> None:
    words = words_of(dir=cluster.dir, shape=shape, keys=flags.keys, rate=flags.rate, scans=0,
                     lookups=flags.lookups, warm_up=flags.warm_up, duration=flags.duration)
    result, samples = sample_bench(words + flags.bench.split(), lambda: take_totals(cluster), 0.5)
    start = result["started_at"]
    inside = [one for one in samples if start <= one["time"] <= start + result["elapsed_s"]]
    last = inside[-1]
    grown = {name: last[name] - inside[0][name] for name in last}

    def each(name: str) -> float:
        return grown.get(name, 0) / grown["replica_lookups"]

    writes, lookups = result["writes"], result["lookups"]
    verdict = "held" if result["held"] else "NOT held: " + "; ".join(result["not_held_because"])
    if result["first_failure"]:
        verdict += f" ({result['first_failure']})"
    print(f"{shape}: {verdict}\n"
          f"  {writes['rate']:.0f} writes/s, worst {writes['worst_ms']:.0f} ms; "
          f"{lookups['rate']:.0f} lookups/s, median {lookups['p50_ms'] or 0:.1f} ms, "
          f"p99 {lookups['p99_ms'] or float('inf'):.1f} ms; {result['wrong']} wrong\n"
          f"  for each lookup, at the device, merges included: {each('device_reads'):.3f} reads, "
          f"{each('device_bytes'):.0f} bytes\n"
          f"  by the nodes' count: {each('store_cold_reads'):.3f} reads and "
          f"{each('store_cold_read_bytes'):.0f} bytes for itself, "
          f"{each('store_cache_loaded_bytes'):.0f} bytes into the cache, "
          f"{each('store_merge_read_bytes'):.0f} for merges; "
          f"{each('replica_threaded_lookups'):.3f} went to a thread\n"
          f"  memory nodes: {result['cpu_s_per_million']['by_role']['memory']:.1f} CPU-s per "
          f"million operations, {grown['loop_stalls']:.0f} turns over 10 ms; each has "
          f"{last['process_resident_memory_bytes'] / 3 / MIB:.0f} MiB resident, with "
          f"{last.get('store_index_bytes', 0) / 3 / result['live_keys']:.2f} bytes of index and "
          "filter for each live key", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--shapes", nargs="+", default=["cold-reads", "absent-reads"])
    parser.add_argument("--keys", type=int, default=20_000_000)
    parser.add_argument("--ratio", type=float, default=10, help="of live data to one node's pool")
    parser.add_argument("--rate", type=int, default=50_000, help="SETs a second")
    parser.add_argument("--lookups", type=float, default=1, help="for each SET")
    parser.add_argument("--warm-up", default="10s")
    parser.add_argument("--duration", default="60s")
    parser.add_argument("--up", default="", help="more flags for `weir local up`")
    parser.add_argument("--bench", default="", help="more flags for `weir bench`")
    flags = parser.parse_args()
    live = flags.keys * ROW_SIZE // MIB
    pool = int(live / flags.ratio)
    print(f"{len(os.sched_getaffinity(0))} cores; {live} MiB live, {pool} MiB in each pool")
    for shape in flags.shapes:
        with local_cluster(None, "--memory=3", f"--pool-size={pool}MiB", *flags.up.split()) as one:
            measure(one, shape, flags)


if __name__ == "__main__":
    main()
