"""Known issues of clients that send commands again by themselves."""

import subprocess
from pathlib import Path

import redis

from open_bugs import open_bug, promise
from patience import patiently
from test_commands import Connection
from test_halved_postings import cents_after_cutting


@open_bug("ioredis sends the rest of a transaction again without its MULTI", race=True)
def test_a_posting_in_separate_calls_counts_once_if_its_replies_are_cut_in_two(shared_cluster):
    cash = cents_after_cutting(shared_cluster, "replies")
    promise(cash == 1, f"one cent became {cash}")


@open_bug("ioredis reconnects without its WATCH, and says nothing")
def test_a_watch_of_ioredis_guards_its_exec_through_a_lost_connection(shared_cluster):
    subprocess.run(["node", Path(__file__).parent / "node/unwatched.js",
                    shared_cluster.node("compute-0")["resp"]], check=True, timeout=120)
    promise(shared_cluster.patient().get("wallet") == b"0", "a stale balance was written")


@open_bug("a watch does not follow its transaction to another connection")
def test_a_transaction_that_is_sent_on_another_connection_keeps_its_watch(shared_cluster):
    first, second = (Connection(shared_cluster, "{g}") for _ in range(2))
    patiently(lambda: first("WATCH @cash"))
    shared_cluster.patient().set("{g}cash", 0)
    patiently(lambda: second.transact("SET @cash 70"))
    promise(shared_cluster.patient().get("{g}cash") == b"0", "a stale balance was written")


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
