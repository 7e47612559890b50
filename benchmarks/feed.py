#!/usr/bin/python3
"""Shows what the change feed costs a checked load, and how fast its readers are.

The load runs three times: without a feed, with one that nobody reads, and with readers. Those then
read all of it again from the disks. It needs build/weir-follow.
"""

import json
import subprocess
import time
from typing import Any

from harness import background_bench, cluster_words, local_cluster, make_parser

from cluster import WEIR, Cluster


def follow(cluster: Cluster, cursor: bytes, threads: int, seconds: int = 0) -> str:
    words = [f"--address={cluster.node('compute-0')['address']}", f"--threads={threads}",
             f"--cluster-id={cluster.status()['cluster_id']}", f"--seconds={seconds}"]
    got = json.loads(subprocess.check_output([WEIR.with_name("weir-follow"), *words], input=cursor))
    lag = ", median lag {} ms, worst {} ms".format(*got["lag_ms"]) if seconds else ""
    return (f"{threads} readers: {got['changes'] / got['seconds']:,.0f} changes/s, "
            f"{got['changes'] / got['pages']:,.0f} a page, "
            f"{1e6 * got['cpu_s'] / got['changes']:.2f} CPU-s a million{lag}")


def report(name: str, result: Any) -> None:
    writes = result["writes"]
    print(f"{name:8} {writes['rate']:,.0f} writes/s, p99 {writes['p99_ms']:.1f} ms, "
          f"worst {writes['worst_ms']:.1f} ms, {writes['misses']} misses, "
          f"{result['cpu_s_per_million']['nodes']:.2f} CPU-s a million, "
          f"{result['disk_bytes_per_user_byte']:.2f} disk bytes a user byte", flush=True)


def main() -> None:
    parser = make_parser(__doc__)
    parser.add_argument("--compute", type=int, default=3)
    parser.add_argument("--memory", type=int, default=3)
    parser.add_argument("--range-size", default="1GiB")
    parser.add_argument("--readers", type=int, default=1)
    parser.add_argument("--seconds", type=int, default=20)
    flags = parser.parse_args()
    with local_cluster(flags.dir, *cluster_words(flags), logs=flags.logs) as cluster:
        cursors = []
        for name in ("no feed", "unread", "read"):
            with background_bench(cluster, rate=flags.rate, keys=flags.keys, settle="0s",
                                  warm_up="2s") as result:
                if name != "no feed":
                    cursors.append(cluster.patient().execute_command("FEED", "OPEN", "", ""))
                if name == "read":
                    print(follow(cluster, cursors[-1], flags.readers, flags.seconds))
                else:
                    time.sleep(flags.seconds)
            report(name, result)
        print("catching up,", follow(cluster, cursors[0], flags.readers))
        print(f"{len(cluster.status()['ranges'])} ranges, a cursor of {len(cursors[-1])} bytes")


if __name__ == "__main__":
    main()
