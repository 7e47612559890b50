#!/usr/bin/python3
"""Shows what `weir backup` costs a checked load, and times its base and a restore from it.

The load runs alone, then beside the first base, and then beside the saving of changes. The last
point is restored into a new cluster, and compared with the first one.
"""

import argparse
import os
import re
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

from harness import MIB, background_bench, cluster_words, local_cluster, make_parser
from spans import Span, measure, report

from cluster import Cluster
from continuous import Backup
from waiting import wait_until

# Waits are counted by the second, so spans must not share one.
GAP_S = 1.1


def parse_flags() -> argparse.Namespace:
    parser = make_parser(__doc__)
    parser.add_argument("--compute", type=int, default=3)
    parser.add_argument("--memory", type=int, default=3)
    parser.add_argument("--seconds", type=int, default=15, help="of each stretch")
    parser.set_defaults(rate=300_000, keys=3_000_000)
    return parser.parse_args()


def cpu_seconds(cluster: Cluster, backup: Backup | None) -> dict[str, float]:
    name = "process_cpu_seconds_total"
    used = {role: sum(cluster.metrics(node["name"])[name] for node in cluster.nodes(role))
            for role in ("compute", "memory")}
    return used | {"backup": backup.metrics()[name] if backup else 0}


def stretch(name: str, cluster: Cluster, backup: Backup | None,
            has_ended: Callable[[float], object]) -> Span:
    before, start, lags = cpu_seconds(cluster, backup), time.time(), [0.0]

    def sample() -> object:
        lags.extend([backup.metrics()["weir_backup_lag_seconds"]] if backup else [])
        return has_ended(time.time() - start)

    wait_until(sample, timeout=3600, pause=0.25)
    span = Span(name, start, time.time())
    cores = {role: (used - before[role]) / (span.end - start)
             for role, used in cpu_seconds(cluster, backup).items()}
    print(f"{name:10} {sum(cores.values()):5.2f} cores:",
          ", ".join(f"{role} {used:.2f}" for role, used in cores.items()),
          f"(lag up to {max(lags):.0f} s)" if backup else "")
    time.sleep(GAP_S)
    return span


def back_up_under_load(flags: argparse.Namespace, cluster: Cluster, folder: Path) -> None:
    def is_over(seconds: float) -> bool:
        return bool(seconds >= flags.seconds)

    backup = Backup(cluster, folder, "--metrics=127.0.0.1:0")
    with background_bench(cluster, rate=flags.rate, keys=flags.keys, warm_up="5s") as result:
        spans = [stretch("no backup", cluster, None, is_over)]
        with backup.running():
            spans.append(stretch("base", cluster, backup, lambda _: backup.said("is finished")))
            spans.append(stretch("changes", cluster, backup, is_over))
    if result["exit_code"] != 0:
        raise RuntimeError(f"the load failed: {result['wrong_examples']}")
    rates = re.findall(r"load: .*, (\d+)/s", (cluster.dir / "logs/bench.log").read_text())
    print(f"The load's first keys went in at {int(rates[-1]):,} a second.")
    report([measure(span, result) for span in spans])
    with backup.running():
        wait_until(lambda: backup.said("carrying on"))


def main() -> None:
    flags = parse_flags()
    with tempfile.TemporaryDirectory(dir=flags.dir) as name:
        folder = Path(name)
        with local_cluster(flags.dir, *cluster_words(flags), logs=flags.logs) as cluster:
            back_up_under_load(flags, cluster, folder)
            if "none were missing" not in cluster.run("restore", "--resume", folder).stderr:
                raise RuntimeError("the backup differs from the cluster")
        print(f"The folder has {sum(map(os.path.getsize, folder.glob('*/*/*'))) / MIB:,.0f} MiB.")
        with local_cluster(flags.dir, *cluster_words(flags)) as cluster:
            print(cluster.run("restore", folder).stderr.splitlines()[-1])


if __name__ == "__main__":
    main()
