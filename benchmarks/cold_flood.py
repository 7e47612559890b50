#!/usr/bin/python3
"""Writes beside more cold lookups than the disks can read.

One C++ client floods, and writes a little. A modest RESP client sets and deletes keys of its own,
and each of its DELs must read a cold key. The folder's file system must have asynchronous reads.
"""

import os
import tempfile
import time
from pathlib import Path
from typing import Any

from harness import background_bench, cluster_words, local_cluster, make_parser, sample_bench, \
    words_of

from cluster import Cluster
from preload import preload


def show(name: str, kind: Any) -> None:
    failed = kind["misses"] - kind["slow"]
    median, p99 = (kind[field] or float("inf") for field in ("p50_ms", "p99_ms"))
    print(f"{name:<22}{kind['count']:>9} succeeded, {failed:>7} failed; median {median:7.1f}, "
          f"p99 {p99:7.1f}, worst {kind['worst_ms'] or 0:7.1f} ms", flush=True)


def measure(cluster: Cluster, flags: Any) -> None:
    start = int(time.time()) + flags.load_time
    with background_bench(cluster, wait=False, interface="resp", keys=flags.keys // 4, rate=1000,
                          lookups=0, scans=0, threads=1, start_at=start) as modest:
        flood, _ = sample_bench(
            words_of(dir=cluster.dir, shape="cold-reads", keys=flags.keys, rate=flags.rate,
                     lookups=flags.lookups / flags.rate, scans=0, threads=2, start_at=start,
                     duration=flags.duration), lambda: None, 0.1)
    show("modest client's DELs", modest["deletes"])
    show("flooder's SETs", flood["writes"])
    show("flooder's lookups", flood["lookups"])
    print(f"{flood['cpu_s_per_million']['nodes']:.1f} CPU-s per million; "
          f"{flood['wrong'] + modest['wrong']} wrong")


def main() -> None:
    parser = make_parser(__doc__)
    parser.set_defaults(rate=5000, keys=1_200_000, compute_lanes=1, memory_lanes=1,
                        pool_size="48MiB")
    parser.add_argument("--lookups", type=int, default=60_000, help="a second")
    parser.add_argument("--read-rate", type=int, default=10_000, help="of each lane's disk")
    parser.add_argument("--load-time", type=int, default=15, help="seconds allowed for loading")
    parser.add_argument("--duration", default="10s")
    flags = parser.parse_args()
    os.environ["WEIR_TEST_READ_RATE"] = str(flags.read_rate)
    with tempfile.TemporaryDirectory() as folder:
        preload("slow_disk", Path(folder))
        with local_cluster(flags.dir, *cluster_words(flags), logs=flags.logs) as cluster:
            measure(cluster, flags)


if __name__ == "__main__":
    main()
