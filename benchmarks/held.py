#!/usr/bin/python3
"""Finds the highest of some rates that a cluster holds, under `--ack disk` and `--ack memory`.

Each run has a new cluster. The two settings alternate, and each ends at the first rate with a miss.
With a slowed disk, put the folder in memory, so that the real one adds nothing.
"""

import argparse
import json
import math
import tempfile
from pathlib import Path
from typing import Any

from harness import MIB, local_cluster, result_of, slow_disks


def parse_flags() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--rates", type=int, nargs="+", default=list(range(200_000, 1_300_000, 100_000)))
    add("--acks", nargs="+", choices=["disk", "memory"], default=["disk", "memory"])
    add("--keys", type=int, default=10_000_000)
    add("--duration", type=int, default=60, help="seconds of each run")
    add("--runs", type=int, default=1, help="at each rate; all must hold")
    add("--keep-going", action="store_true", help="run the higher rates after a miss too")
    add("--save", type=Path, help="a folder for each run's JSON, which plot.py draws")
    add("--disk-rate", type=int, default=0, help="slow each memory node's writes to so many MiB/s")
    add("--sync-ms", type=float, default=0, help="make each sync so much slower")
    add("--folder", help="for the clusters' data")
    add("--up", default="", help="more flags for `weir local up`")
    add("--bench", default="", help="more flags for `weir bench`")
    return parser.parse_args()


def run(flags: argparse.Namespace, folder: Path, ack: str, rate: int) -> Any:
    with local_cluster(folder, f"--ack={ack}", *flags.up.split()) as cluster:
        output = cluster.run("bench", f"--rate={rate}", f"--keys={flags.keys}", "--json",
                             f"--duration={flags.duration}s", *flags.bench.split()).stdout
    return result_of(output)


def describe(result: Any) -> str:
    writes, totals = result["writes"], result["node_totals"]["memory"]
    waits = ", ".join("failed" if writes[name] is None else f"{writes[name]:.1f}"
                      for name in ("p50_ms", "p99_ms", "worst_ms"))
    cpu = result["cpu_s_per_million"]
    written = totals["weir_disk_written_bytes_total"] / result["elapsed_s"] / MIB
    commit_ms = (totals.get("weir_journal_commit_seconds_sum", 0) * 1000
                 / max(totals["weir_journal_commits_total"], 1))
    return (f"{'held' if result['held'] else 'MISSED'}; p50, p99, worst {waits} ms; "
            f"{writes['slow']:,} slow, {writes['refused']:,} refused; "
            f"lookup p99 {result['lookups']['p99_ms'] or math.inf:.1f} ms; "
            f"CPU-s per million {cpu['nodes']:.1f}, generator {cpu['generator']:.1f}; "
            f"all disks {written:.0f} MiB/s, {result['disk_bytes_per_user_byte'] / 3:.2f} "
            f"bytes a user byte a copy, a commit {commit_ms:.1f} ms")


def holds(flags: argparse.Namespace, folder: Path, ack: str, rate: int) -> bool:
    verdicts = []
    for number in range(flags.runs):
        result = run(flags, folder, ack, rate)
        print(f"{ack:6} {rate:9,}: {describe(result)}", flush=True)
        verdicts.append(result["held"])
        if flags.save:
            flags.save.mkdir(parents=True, exist_ok=True)
            (flags.save / f"{ack}-{rate}-{number}.json").write_text(json.dumps(result))
    return all(verdicts)


def main() -> None:
    flags = parse_flags()
    held = dict.fromkeys(flags.acks, 0)
    with tempfile.TemporaryDirectory(dir=flags.folder) as folder:
        if flags.disk_rate or flags.sync_ms:
            slow_disks(Path(folder), flags.disk_rate, flags.sync_ms)
        holding = list(flags.acks)
        for rate in sorted(flags.rates):
            for ack in list(holding):
                if holds(flags, Path(folder), ack, rate):
                    held[ack] = rate
                elif not flags.keep_going:
                    holding.remove(ack)
    print("highest held:", ", ".join(f"{ack} {rate:,}" for ack, rate in held.items()))


if __name__ == "__main__":
    main()
