"""Known issues of clients that send commands again by themselves."""

import subprocess
from pathlib import Path

import redis

from open_bugs import open_bug, promise
from patience import patiently


@open_bug("ioredis sends the rest of a transaction again without its MULTI", race=True)
def test_a_posting_in_separate_calls_counts_once_through_a_lost_connection(shared_cluster):
    words = ["node", Path(__file__).parent / "node/halved.js",
             shared_cluster.node("compute-0")["resp"]]
    cash = int(subprocess.check_output(words, timeout=120))
    promise(cash == 1, f"one cent became {cash}")


@open_bug("redis-py's transaction() takes a lost connection for a conflict")
def test_a_transaction_whose_reply_is_lost_counts_once(shared_cluster):
    lost = []

    class Breaking(redis.Connection):
        def read_response(self, *args, **options):
            reply = super().read_response(*args, **options)
            if isinstance(reply, list) and not lost:
                lost.append(reply)
                raise redis.ConnectionError("closed before the reply to EXEC")
            return reply

    def credit(pipeline):
        cash = int(pipeline.get("cash") or 0)
        pipeline.multi()
        pipeline.set("cash", cash + 1)

    client = shared_cluster.redis()
    client.connection_pool.connection_class = Breaking
    patiently(lambda: client.transaction(credit, "cash"))
    assert lost
    promise(shared_cluster.patient().get("cash") == b"1", "one call credited twice")
