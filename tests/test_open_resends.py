"""A known issue of clients that send commands again by themselves."""

import subprocess
from pathlib import Path

from open_bugs import open_bug, promise


@open_bug("ioredis sends the rest of a transaction again without its MULTI", race=True)
def test_a_posting_in_separate_calls_counts_once_through_a_lost_connection(shared_cluster):
    words = ["node", Path(__file__).parent / "node/halved.js",
             shared_cluster.node("compute-0")["resp"]]
    cash = int(subprocess.check_output(words, timeout=120))
    promise(cash == 1, f"one cent became {cash}")
