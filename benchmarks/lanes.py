#!/usr/bin/python3
"""Measures how a load's packets, CPU and waits change with the lanes of each node.

Packets are the TCP segments of the whole network namespace, so nothing else should run in it.
"""

import json
import time
from pathlib import Path

from harness import background_bench, cluster_words, local_cluster, make_parser


def segment_count() -> int:
    names, values = (line.split() for line in Path("/proc/net/snmp").read_text().splitlines()
                     if line.startswith("Tcp:"))
    return int(values[names.index("OutSegs")])


def main() -> None:
    parser = make_parser(__doc__)
    parser.add_argument("--lanes", type=int, nargs="+", default=[1, 2, 4])
    parser.add_argument("--compute", type=int, default=3)
    parser.add_argument("--memory", type=int, default=3)
    parser.add_argument("--range-size", default="16MiB", help="so that every lane owns ranges")
    parser.add_argument("--loads", nargs="+", default=["client:100000", "resp:100000"],
                        help="each an interface and a rate; 0 is a closed loop")
    parser.add_argument("--warm-up", default="5s")
    parser.add_argument("--duration", type=float, default=5, help="seconds of each run")
    parser.set_defaults(keys=600_000, pool_size="2GiB", memory_lanes=0)
    flags = parser.parse_args()
    memory_lanes, rows = flags.memory_lanes, []
    print("lanes load           writes/s packets/s CPU-s/M: compute memory; ms: p50  p99 worst")
    for lanes in flags.lanes:
        flags.compute_lanes, flags.memory_lanes = lanes, memory_lanes or lanes
        with local_cluster(flags.dir, *cluster_words(flags), logs=flags.logs) as cluster:
            for load in flags.loads:
                interface, rate = load.split(":")
                pace = {"rate": rate} if int(rate) else {"closed_loop": True}
                with background_bench(cluster, True, interface=interface, keys=flags.keys,
                                      settle="1s", warm_up=flags.warm_up, **pace) as result:
                    before = segment_count()
                    time.sleep(flags.duration)
                    packets = (segment_count() - before) / flags.duration
                assert result["wrong"] == 0, result["wrong_examples"]
                cpu, writes = result["cpu_s_per_million"]["by_role"], result["writes"]
                waits = " ".join(f"{writes[f'{name}_ms'] or float('inf'):5.1f}"
                                 for name in ("p50", "p99", "worst"))
                print(f"{lanes:5} {load:14} {writes['rate']:8.0f} {packets:9.0f} "
                      f"{cpu['compute']:16.1f} {cpu['memory']:6.1f}   {waits}", flush=True)
                rows.append({"lanes": lanes, "load": load, "packets": packets, "result": result})
    if flags.json:
        flags.json.write_text(json.dumps(rows))


if __name__ == "__main__":
    main()
