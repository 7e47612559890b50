#!/usr/bin/python3
"""Measures Weir, Kvrocks and Valkey side by side, under the same checked load.

A closed loop finds each store's peak. Open loops then bisect for the highest rate that it holds.
Every run has a new, empty store. docs/peers.md describes the method.
"""

import argparse
import json
from pathlib import Path
from typing import Any

import stores

NAMES = [*stores.PEERS, "weir-resp", "weir-client"]


def run(name: str, flags: argparse.Namespace, rate: float | None) -> dict[str, Any]:
    """A closed loop if there is no rate."""
    pace = [f"--rate={rate:.0f}"] if rate else ["--closed-loop", f"--window={flags.window}"]
    with stores.running(name, flags) as store:
        report = store.bench(*pace, "--scans=0", f"--keys={flags.keys}", "--warm-up=1s",
                             f"--duration={flags.seconds}s", *flags.bench_flags.split())
    writes, p99 = report["writes"], report["lookups"]["p99_ms"]
    verdict = "peak" if not rate else "held" if report["held"] else "not held"
    print(f"{name:16} {verdict:9} {writes['rate'] / 1000:10.0f} {writes['worst_ms']:15.0f} "
          f"{'failed' if p99 is None else f'{p99:.1f}':>14} "
          f"{writes['misses'] - writes['slow']:13} {report['cpu']:17.1f}", flush=True)
    return {"store": name, "offered": rate, **report}


def bisect(name: str, flags: argparse.Namespace, peak: float, first: float) -> list[dict[str, Any]]:
    reports = []
    held, missed, rate = 0.0, max(peak, first), first
    for _ in range(flags.steps):
        reports.append(run(name, flags, rate))
        held, missed = (rate, missed) if reports[-1]["held"] else (held, rate)
        rate = (held + missed) / 2
    return reports


def parse_flags() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    stores.add_flags(parser)
    parser.add_argument("--only", nargs="+", choices=NAMES, default=NAMES[:-1])
    parser.add_argument("--keys", type=int, default=1_000_000)
    parser.add_argument("--seconds", type=int, default=8, help="of each run")
    parser.add_argument("--steps", type=int, default=2, help="open loops for each store")
    parser.add_argument("--window", type=int, default=stores.WINDOW, help="in a closed loop")
    parser.add_argument("--bench-flags", default="", metavar="FLAGS", help="for `weir bench`")
    parser.add_argument("--json", type=Path, help="write every run's report here")
    return parser.parse_args()


def main() -> None:
    flags = parse_flags()
    stores.use_cores(flags)
    print("store            run       k writes/s  worst write, ms  lookup p99, ms  failed writes  "
          "CPU-s per million")
    reports, peaks = [], {}
    for name in flags.only:
        reports.append(run(name, flags, None))
        peaks[name] = reports[-1]["writes"]["rate"]
        # Weir's first try is its target: twice the peak of Kvrocks.
        has_target = name not in stores.PEERS and "kvrocks" in peaks
        reports += bisect(name, flags, peaks[name],
                          2 * peaks["kvrocks"] if has_target else peaks[name] / 2)
    if flags.json:
        flags.json.write_text(json.dumps(reports))


if __name__ == "__main__":
    main()
