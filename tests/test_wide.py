"""A cluster of over six nodes of each kind, whose lanes share their connections."""

import json
import signal

from waiting import wait_until

WIDTH = 7


def test_lanes_that_share_connections_answer_rightly_and_stop_cleanly(new_cluster):
    cluster = new_cluster
    cluster.up(compute=WIDTH, memory=WIDTH, compute_lanes=2, memory_lanes=1)
    cuts = [f"ledger/{{trip:{digit:x}" for digit in range(1, 16)]
    cluster.run("split", cuts[0], *(f"--and={cut}" for cut in cuts[1:]))
    wait_until(lambda: {part["lane"] for part in cluster.status()["ranges"]} == {0, 1}, 180)
    for interface, node in [("client", "compute-1"), ("resp", "compute-2")]:
        done = cluster.run("bench", "--json", "--read-back", "--keys=2000", "--rate=1000",
                           "--duration=1s", f"--interface={interface}")
        result = json.loads(done.stdout.splitlines()[-1])
        assert result["wrong"] == 0 and result["writes"]["count"] > 0
        assert result["keys_read_back"] == result["live_keys"]
        cluster.kill(node, signal.SIGTERM)
        assert "stopped cleanly" in (cluster.dir / "logs" / f"{node}.log").read_text()
        cluster.start(node)
