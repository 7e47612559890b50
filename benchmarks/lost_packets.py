#!/usr/bin/python3
"""Measures how long writes wait when packets between C++ clients and one compute node are lost.

In a "burst" all of them are lost for a few milliseconds. In a "hold" only the busy connections lose
theirs, but for longer, as when TCP's first attempts to resend are lost too.
"""

import sys
import time

from harness import background_bench, cluster_words, local_cluster, make_parser
from spans import Span, measure, report

from network import CLIENTS, Network


def main() -> int:
    parser = make_parser(__doc__)
    parser.add_argument("--trials", type=int, default=10, help="of each kind of loss")
    parser.add_argument("--burst-ms", type=float, default=10)
    parser.add_argument("--hold-ms", type=float, default=100)
    parser.set_defaults(rate=50_000, keys=200_000, compute_lanes=2, pool_size="1GiB")
    flags = parser.parse_args()
    network = Network()
    spans = []
    with local_cluster(flags.dir, *cluster_words(flags), "--compute=2", logs=flags.logs) as cluster:
        node = cluster.node("compute-0")
        losses = [("no loss", network.heal, 0),
                  ("burst", lambda: network.cut([CLIENTS], [node]), flags.burst_ms),
                  ("hold", lambda: network.hold(node), flags.hold_ms)]
        with background_bench(cluster, rate=flags.rate, keys=flags.keys, warm_up="5s") as result:
            for name, begin, length_ms in losses * flags.trials:
                start = time.time()
                begin()
                time.sleep(length_ms / 1000)
                network.heal()
                spans.append(Span(name, start, start + 0.4))
                time.sleep(1.4)  # No two spans share a second.
    report([measure(span, result) for span in spans])
    print(f"{result['wrong']} wrong answers, {result['writes']['refused']} writes refused, "
          f"{result['writes']['unknown']} unknown, {network.dropped()} packets lost")
    return int(result["exit_code"])


if __name__ == "__main__":
    sys.exit(main())
