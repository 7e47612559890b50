#!/usr/bin/python3
"""Prints Weir's headline figures, through the C++ client and through the Redis protocol.

Name two builds to run them in turn and compare them. A build is a `weir` program, or a commit,
which is then built under build/commits. The exit code is 1 if an answer was wrong.
docs/performance.md describes the method.
"""

import argparse
import json
import statistics
import subprocess
from collections import defaultdict
from pathlib import Path
from typing import Any

from harness import local_cluster, sample_bench, use_program, words_of

TOP = Path(__file__).resolve().parents[1]
# For 32 cores. Each is a rate that 0.4.1 carried.
RATES = {"client": 700_000, "resp": 200_000}
# With fewer in flight, a closed loop measures only the waits.
PEAK_OPTIONS = {"threads": 8, "window": 4096}


def program_of(build: str) -> Path:
    if Path(build).is_file():
        return Path(build)
    found = subprocess.run(["git", "-C", TOP, "rev-parse", "--verify", "-q", f"{build}^{{commit}}"],
                           text=True, stdout=subprocess.PIPE)
    if found.returncode != 0:
        raise SystemExit(f"{build} is neither a program nor a commit")
    commit = found.stdout.strip()
    folder = TOP / "build/commits" / commit
    folder.mkdir(parents=True, exist_ok=True)
    archive = subprocess.check_output(["git", "-C", TOP, "archive", commit])
    subprocess.run(["tar", "-x", "-C", folder], input=archive, check=True)
    subprocess.run([folder / "scripts/build"], stdout=subprocess.DEVNULL, check=True)
    return folder / "build/weir"


def bench(flags: argparse.Namespace, **options: object) -> Any:
    """On a new cluster. Raises an error if an answer is wrong."""
    with local_cluster(flags.dir, "--compute=3", "--memory=3",
                       f"--pool-size={flags.pool_size}") as cluster:
        words = words_of(dir=cluster.dir, keys=flags.keys, shape=flags.shape, warm_up="2s",
                         duration=f"{flags.seconds}s", settle="10s", **options)
        return sample_bench(words, lambda: None, 0.1)[0]


def figures_of(flags: argparse.Namespace, interface: str) -> dict[str, float]:
    peak = bench(flags, interface=interface, closed_loop=True, **PEAK_OPTIONS)
    rate = round(RATES[interface] * flags.scale)
    steady = bench(flags, interface=interface, rate=rate)
    writes = steady["writes"]
    offered = writes["count"] + writes["misses"] - writes["slow"]
    return {
        "peak, thousand writes/s": peak["writes"]["rate"] / 1000,
        "peak, CPU-s a million": peak["cpu_s_per_million"]["nodes"],
        f"{rate}/s, CPU-s a million": steady["cpu_s_per_million"]["nodes"],
        f"{rate}/s, median write, ms": writes["p50_ms"] or float("inf"),
        f"{rate}/s, worst write, ms": writes["worst_ms"],
        f"{rate}/s, % missed": 100 * writes["misses"] / offered,
    }


def print_table(runs: dict[str, dict[str, list[float]]]) -> None:
    """A row for each figure, with every run of each build."""
    for figure, by_build in runs.items():
        cells = [" ".join(f"{value:.4g}" for value in values) for values in by_build.values()]
        first, *others = [statistics.median(values) for values in by_build.values()]
        ratios = [f"x{other / first:.2f}" for other in others if first]
        print(f"{figure:34}", " | ".join([*cells, *ratios]))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("builds", nargs="*", default=[str(TOP / "build/weir")], metavar="BUILD")
    parser.add_argument("--runs", type=int, default=3, help="of each build")
    parser.add_argument("--interfaces", nargs="+", choices=RATES, default=list(RATES))
    parser.add_argument("--shape", default="ledger", help="of `weir bench`")
    parser.add_argument("--keys", type=int, default=12_000_000)
    parser.add_argument("--seconds", type=int, default=15, help="of each load")
    parser.add_argument("--scale", type=float, default=1, help="multiplies the steady rates")
    parser.add_argument("--pool-size", default="6GiB")
    parser.add_argument("--dir", type=Path, default=Path("/dev/shm"),
                        help="where the nodes keep their files; by default in memory")
    parser.add_argument("--json", type=Path, help="write every run's figures here")
    flags = parser.parse_args()

    programs = {build: program_of(build) for build in flags.builds}
    runs: dict[str, dict[str, list[float]]] = defaultdict(lambda: defaultdict(list))
    for _ in range(flags.runs):
        for interface in flags.interfaces:
            for build, program in programs.items():
                use_program(program)
                for figure, value in figures_of(flags, interface).items():
                    runs[f"{interface} {figure}"][build].append(value)
    print(" | ".join(programs))
    print_table(runs)
    if flags.json:
        flags.json.write_text(json.dumps(runs))


if __name__ == "__main__":
    main()
