#!/usr/bin/python3
"""Measures how the peak of one compute node in a wide cluster grows with its cores.

The cluster has seven nodes of each kind, so that lanes share their connections. All compute nodes
but one are drained. That one gets as many cores as lanes, and all else runs on the other cores, of
which there should be four times as many.
"""

import contextlib
import os
import time

from harness import background_bench, cluster_words, local_cluster, make_parser, split_ledger

from waiting import wait_until

WIDTH = 7


def pin(pid: int, cores: list[int]) -> None:
    for thread in os.listdir(f"/proc/{pid}/task"):
        with contextlib.suppress(ProcessLookupError):
            os.sched_setaffinity(int(thread), cores)


def main() -> None:
    parser = make_parser(__doc__)
    parser.add_argument("--cores", type=int, nargs="+", default=[1, 2, 4])
    parser.add_argument("--threads", type=int, default=8, help="of the generator")
    parser.add_argument("--window", type=int, default=4096, help="of each")
    parser.add_argument("--warm-up", default="5s")
    parser.add_argument("--seconds", type=float, default=5)
    parser.set_defaults(compute=WIDTH, memory=WIDTH, memory_lanes=1, pool_size="2GiB")
    flags = parser.parse_args()
    cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, cores[max(flags.cores):])
    print("cores  writes/s  CPU-s/M: compute memory  busy share of each lane")
    for count in flags.cores:
        flags.compute_lanes = count
        with local_cluster(flags.dir, *cluster_words(flags), logs=flags.logs) as cluster:
            for index in range(1, WIDTH):
                cluster.run("node", "drain", f"compute-{index}")
            split_ledger(cluster, 12)
            wait_until(lambda: {part["owner"] for part in cluster.status()["ranges"]}
                       == {"compute-0"})
            pin(cluster.node("compute-0")["pid"], cores[:count])
            with background_bench(cluster, True, keys=flags.keys, settle="0s", closed_loop=True,
                                  warm_up=flags.warm_up, threads=flags.threads,
                                  window=flags.window) as result:
                before = cluster.metrics("compute-0")
                time.sleep(flags.seconds)
                after = cluster.metrics("compute-0")
        assert result["wrong"] == 0, result["wrong_examples"]
        names = (f'weir_loop_cpu_seconds_total{{loop="lane-{lane}"}}' for lane in range(count))
        shares = " ".join(f"{(after[name] - before[name]) / flags.seconds:.0%}" for name in names)
        cpu = result["cpu_s_per_million"]["by_role"]
        print(f"{count:5} {result['writes']['rate']:9.0f} {cpu['compute']:17.2f} "
              f"{cpu['memory']:6.2f}  {shares}", flush=True)


if __name__ == "__main__":
    main()
