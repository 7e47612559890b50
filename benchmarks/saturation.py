#!/usr/bin/python3
"""Counts the ranges that change hands on a false alarm while every core is saturated.

A closed-loop `weir bench` runs on a local cluster, beside processes that only spin.
"""

import argparse
import os
import subprocess
from contextlib import ExitStack

from harness import local_cluster, result_of


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--duration", default="60s")
    parser.add_argument("--spinners-per-core", type=int, default=2)
    flags = parser.parse_args()
    with local_cluster(None, "--pool-size=2GiB") as cluster, ExitStack() as stack:
        for _ in range(flags.spinners_per_core * len(os.sched_getaffinity(0))):
            # Linux shares the cores out by session first, and each node has its own.
            spinner = subprocess.Popen(["sh", "-c", "while :; do :; done"], start_new_session=True)
            stack.enter_context(spinner)
            stack.callback(spinner.kill)
        output = cluster.run("bench", "--closed-loop", "--keys=1000000", "--json",
                             f"--duration={flags.duration}").stdout
    result = result_of(output)
    totals = result["node_totals"]
    print(f"{result['writes']['rate']:.0f} writes/s, worst {result['writes']['worst_ms']:.0f} ms, "
          f"{result['wrong']} wrong answers; "
          f"{totals['memory']['weir_lease_lapses_total']:.0f} lapses, "
          f"{totals['compute']['weir_owner_failovers_total']:.0f} ranges taken over")


if __name__ == "__main__":
    main()
