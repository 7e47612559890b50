#!/usr/bin/python3
"""Times a secondary cluster under a checked load: its base, first load, lag and promotion.

The backup and the restore are killed under that load, as in a disaster. The promoted cluster is
then compared with the backup's point.
"""

import argparse
import contextlib
import re
import shutil
import statistics
import subprocess
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

from harness import MIB, background_bench, cluster_words, local_cluster, make_parser

from cluster import WEIR, Cluster
from continuous import Backup, rfc3339, time_after
from waiting import wait_until


def parse_flags() -> argparse.Namespace:
    parser = make_parser(__doc__)
    parser.add_argument("--compute", type=int, default=2)
    parser.add_argument("--memory", type=int, default=3)
    parser.add_argument("--value-size", default="300B")
    parser.add_argument("--json-values", action="store_true", help="values that compress")
    parser.add_argument("--feed-retention", default="1min",
                        help="the primary keeps three copies of all changes for so long")
    parser.add_argument("--jobs", type=int, default=4, help="of the backup")
    parser.add_argument("--seconds", type=int, default=20, help="for which the lag is sampled")
    parser.add_argument("--patience", type=int, default=3600, help="seconds for each stage")
    parser.set_defaults(rate=150_000, keys=3_000_000, compute_lanes=2, pool_size="2GiB")
    return parser.parse_args()


@contextlib.contextmanager
def stage(name: str, folder: Path) -> Iterator[None]:
    began = time.monotonic()
    try:
        yield
    finally:
        print(f"{name}: {time.monotonic() - began:.1f} s, with "
              f"{shutil.disk_usage(folder).used / MIB / 1024:.1f} GiB in use", flush=True)


def lag_of(cluster: Cluster) -> float:
    return float(cluster.status().get("secondary", {}).get("lag_s") or "inf")


def sample_lag(cluster: Cluster, seconds: int) -> None:
    lags, end = [], time.monotonic() + seconds
    while time.monotonic() < end:
        lags.append(lag_of(cluster))
        time.sleep(0.1)
    print(f"Lag: from {min(lags):.1f} to {max(lags):.1f} s, median {statistics.median(lags):.1f}")


def follow(flags: argparse.Namespace, backup: Backup, secondary: Cluster) -> None:
    words = [str(WEIR), "restore", str(backup.folder), "--follow", f"--dir={secondary.dir}"]
    log = secondary.dir / "logs/follow.log"
    with log.open("w") as errors, subprocess.Popen(words, stderr=errors) as process:
        try:
            with stage("Checking the files", backup.folder):
                wait_until(lambda: "anew" in log.read_text(), timeout=flags.patience)
            with stage("The first load", backup.folder):
                print(*wait_until(lambda: re.findall("loaded .*", log.read_text()), flags.patience))
            with stage("Catching up", backup.folder):
                wait_until(lambda: lag_of(secondary) < 5, timeout=flags.patience, pause=0.2)
            caught_up = time.time()
            wait_until(lambda: time.time() - lag_of(secondary) > caught_up, flags.patience)
            sample_lag(secondary, flags.seconds)
        finally:
            process.kill()
    # So the promotion has a point to load.
    saved = len(list(backup.folder.glob("*/*/changes-*Z")))
    wait_until(lambda: len(list(backup.folder.glob("*/*/changes-*Z"))) > saved)


def run_until_promoted(flags: argparse.Namespace, folder: Path, secondary: Cluster) -> float:
    """Returns the point at which it was."""
    values = {"json_values": True} if flags.json_values else {}
    with contextlib.ExitStack() as stack:
        primary = stack.enter_context(local_cluster(
            flags.dir, *cluster_words(flags),
            f"--compute-args=--feed-retention={flags.feed_retention}",
            logs=flags.logs and flags.logs / "primary"))
        with stage("Filling the primary", folder):
            result = stack.enter_context(background_bench(
                primary, rate=flags.rate, keys=flags.keys, settle="0s",
                value_size=flags.value_size, **values))
        backup = Backup(primary, folder, "--rate=0", f"--jobs={flags.jobs}")
        backup.start()
        stack.callback(backup.kill)
        with stage("The base", folder):
            print(*wait_until(lambda: backup.said("with .* of rows"), timeout=flags.patience))
        follow(flags, backup, secondary)
        backup.kill()
        with stage("The promotion", folder):
            said = secondary.run("promote", folder, "--without-primary").stderr
            point = time_after("at the point", said)
    if result["wrong"]:
        raise RuntimeError(f"the load failed: {result['wrong_examples']}")
    print("The primary took {rate:,.0f} writes/s: worst {worst_ms:.0f} ms, {refused} refused"
          .format(**result["writes"]))
    return point


def main() -> None:
    flags = parse_flags()
    with tempfile.TemporaryDirectory(dir=flags.dir) as name, local_cluster(
            flags.dir, *cluster_words(flags),
            logs=flags.logs and flags.logs / "secondary") as secondary:
        folder = Path(name)
        point = run_until_promoted(flags, folder, secondary)
        size = sum(file.stat().st_size for file in folder.glob("*/*/*"))
        print(f"The folder has {size / MIB:,.0f} MiB")
        with stage("Comparing", folder):
            said = secondary.run("restore", "--resume", folder, "--until", rfc3339(point)).stderr
        print(said.splitlines()[-1])
        if "none were missing" not in said:
            raise RuntimeError("the secondary differs from the backup")


if __name__ == "__main__":
    main()
