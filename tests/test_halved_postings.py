"""A posting that ioredis sends as separate calls, on a connection that breaks."""

import subprocess
from pathlib import Path


def cents_after_cutting(cluster, halved):
    subprocess.run(["node", Path(__file__).parent / "node/halved.js",
                    cluster.node("compute-0")["resp"], halved], check=True, timeout=120)
    return int(cluster.patient().get(f"{{{halved}}}cash"))


def test_it_counts_once_if_the_node_gets_only_half_of_it(shared_cluster):
    assert cents_after_cutting(shared_cluster, "commands") == 1
