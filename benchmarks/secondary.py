#!/usr/bin/python3
"""Times a secondary cluster: its first load, its lag under a checked load, and its promotion.

The backup and the restore are killed under that load, as in a disaster. The promoted cluster is
then compared with the backup's point.
"""

import argparse
import contextlib
import re
import statistics
import subprocess
import tempfile
import time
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
    parser.add_argument("--seconds", type=int, default=20, help="for which the lag is sampled")
    parser.set_defaults(rate=150_000, keys=3_000_000, compute_lanes=2, pool_size="2GiB")
    return parser.parse_args()


def lag_of(cluster: Cluster) -> float:
    return float(cluster.status().get("secondary", {}).get("lag_s") or "inf")


def sample_lag(cluster: Cluster, seconds: int) -> None:
    lags, end = [], time.monotonic() + seconds
    while time.monotonic() < end:
        lags.append(lag_of(cluster))
        time.sleep(0.1)
    print(f"Lag: from {min(lags):.1f} to {max(lags):.1f} s, median {statistics.median(lags):.1f}")


def follow(flags: argparse.Namespace, backup: Backup, secondary: Cluster) -> None:
    began = time.monotonic()
    words = [str(WEIR), "restore", str(backup.folder), "--follow", f"--dir={secondary.dir}"]
    log = secondary.dir / "logs/follow.log"
    with log.open("w") as errors, subprocess.Popen(words, stderr=errors) as process:
        try:
            loaded = wait_until(lambda: re.search("loaded (.*)", log.read_text()), timeout=3600)
            assert loaded
            print(f"First load: {loaded[1]} in {time.monotonic() - began:.1f} s")
            wait_until(lambda: lag_of(secondary) < 5, timeout=600, pause=0.2)
            print(f"Under 5 s behind after {time.monotonic() - began:.1f} s")
            caught_up = time.time()
            wait_until(lambda: time.time() - lag_of(secondary) > caught_up, timeout=600)
            sample_lag(secondary, flags.seconds)
        finally:
            process.kill()
    # So the promotion has a point to load.
    saved = len(list(backup.folder.glob("*/*/changes-*Z")))
    wait_until(lambda: len(list(backup.folder.glob("*/*/changes-*Z"))) > saved)


def main() -> None:
    flags = parse_flags()
    with contextlib.ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=flags.dir)))
        secondary = stack.enter_context(
            local_cluster(flags.dir, *cluster_words(flags), logs=flags.logs))
        with local_cluster(flags.dir, *cluster_words(flags)) as primary:
            backup = Backup(primary, folder, "--rate=0")
            with background_bench(primary, rate=flags.rate, keys=flags.keys, settle="0s",
                                  value_size=flags.value_size) as result:
                with backup.running():
                    wait_until(lambda: backup.said("is finished"), timeout=3600)
                    follow(flags, backup, secondary)
                    backup.kill()
                    began = time.monotonic()
                    point = time_after("at the point", secondary.run("promote", folder).stderr)
                    print(f"Promoted in {time.monotonic() - began:.1f} s")
                    backup.start()
                    wait_until(lambda: backup.said("carrying on"))
        if result["wrong"]:
            raise RuntimeError(f"the load failed: {result['wrong_examples']}")
        print("The primary took {rate:,.0f} writes/s: worst {worst_ms:.0f} ms, {refused} refused"
              .format(**result["writes"]))
        size = sum(file.stat().st_size for file in folder.glob("*/*/*"))
        print(f"The folder has {size / MIB:,.0f} MiB")
        said = secondary.run("restore", "--resume", folder, "--until", rfc3339(point)).stderr
        print(said.splitlines()[-1])
        if "none were missing" not in said:
            raise RuntimeError("the secondary differs from the backup")


if __name__ == "__main__":
    main()
