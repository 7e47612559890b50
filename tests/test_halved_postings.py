"""A posting that ioredis sends as separate calls, on a connection that breaks."""

import subprocess
from pathlib import Path

NODE = Path(__file__).parent / "node"


def post_in_halves(url, halved, group):
    return subprocess.check_output(["node", NODE / "halved.js", url, halved, group], text=True,
                                   timeout=120)


def test_it_counts_once_if_the_node_gets_only_half_of_it(shared_cluster):
    post_in_halves(f"redis://{shared_cluster.node('compute-0')['resp']}", "commands", "{g}")
    assert shared_cluster.patient().get("{g}cash") == b"1"
