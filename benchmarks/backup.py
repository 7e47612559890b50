#!/usr/bin/python3
"""Times `weir dump` and `weir restore`, and shows what a dump costs the writers of a checked load.

Each dump under load is followed by an equally long stretch without one. The last dump is restored
into a new cluster, which is then compared with it.
"""

import argparse
import json
import statistics
import tempfile
import time
from pathlib import Path
from typing import Any

from harness import MIB, background_bench, cluster_words, local_cluster, make_parser
from spans import Span, measure, report

from cluster import Cluster

# Waits are counted by the second, so spans must not share one.
GAP_S = 1.5


def parse_flags() -> argparse.Namespace:
    parser = make_parser(__doc__)
    add = parser.add_argument
    add("--compute", type=int, default=3)
    add("--memory", type=int, default=3)
    add("--trials", type=int, default=3)
    add("--dump-rates", nargs="+", default=["default", "0"], help="values of the dump's --rate")
    add("--dump-dir", type=Path, help="where to put the dump; by default beside the cluster")
    parser.set_defaults(rate=300_000, keys=5_000_000)
    return parser.parse_args()


def timed(cluster: Cluster, name: str, *words: object) -> Span:
    start = time.time()
    cluster.run(*words)
    return Span(name, start, time.time())


def dump_under_load(flags: argparse.Namespace, cluster: Cluster,
                    path: Path) -> tuple[list[Span], Any]:
    spans: list[Span] = []
    with background_bench(cluster, rate=flags.rate, keys=flags.keys, warm_up="5s") as result:
        for _ in range(flags.trials):
            for rate in flags.dump_rates:
                words = [] if rate == "default" else [f"--rate={rate}"]
                # Freeing a large file holds up some disks, so no dump replaces one.
                path = path.with_name(f"under-load-{len(spans)}")
                time.sleep(GAP_S)
                dump = timed(cluster, f"dump at {rate}", "dump", path, *words)
                time.sleep(GAP_S + dump.end - dump.start)
                spans += [dump, Span("no dump", dump.end + GAP_S, time.time())]
        time.sleep(GAP_S)
    if result["exit_code"] != 0:
        raise RuntimeError(f"the load failed: {result['wrong_examples']}")
    return spans, result


def main() -> None:
    flags = parse_flags()
    with tempfile.TemporaryDirectory(dir=flags.dump_dir or flags.dir) as folder:
        path = Path(folder) / "idle"
        with local_cluster(flags.dir, *cluster_words(flags), logs=flags.logs) as cluster:
            spans, result = dump_under_load(flags, cluster, path)
            others = [timed(cluster, "idle dump at 0", "dump", path, "--rate=0")]
        with local_cluster(flags.dir, *cluster_words(flags)) as cluster:
            others.append(timed(cluster, "verify", "restore", "--verify", path))
            others.append(timed(cluster, "restore", "restore", path))
            start = time.time()
            summary = cluster.run("restore", "--resume", path).stderr
            others.append(Span("compare", start, time.time()))
            if "none were missing" not in summary:
                raise RuntimeError(f"the restore was not complete: {summary}")
        size = path.stat().st_size / MIB

    rows = [measure(span, result) for span in spans]
    report(rows)
    print(f"{result['live_keys']:,} keys in a file of {size:,.0f} MiB:")
    for name in dict.fromkeys(span.name for span in spans + others if span.name != "no dump"):
        seconds = statistics.median(
            span.end - span.start for span in spans + others if span.name == name)
        print(f"{name:16} {seconds:6.1f} s {size / seconds:7,.0f} MiB/s "
              f"{result['live_keys'] / seconds:12,.0f} keys/s")
    if flags.json:
        flags.json.write_text(json.dumps({"rows": rows, "bench": result}))


if __name__ == "__main__":
    main()
