"""A known issue of WATCH."""

import signal
import time

import pytest
import redis

from open_bugs import open_bug, promise
from patience import patiently
from test_commands import Connection


@open_bug("a transaction that is sent again after BUSY runs without its WATCH")
def test_a_transaction_that_is_sent_again_keeps_its_watch(cluster):
    connection, other = Connection(cluster, "{g}"), cluster.patient(1)
    patiently(lambda: connection("WATCH @cash"))
    other.set("{g}cash", 0)
    cluster.kill("compute-0", signal.SIGSTOP)
    time.sleep(1)  # Longer than its lease.
    cluster.kill("compute-0", signal.SIGCONT)
    with pytest.raises(redis.ResponseError, match="BUSY"):
        connection.transact("SET @cash 70")
    patiently(lambda: connection.transact("SET @cash 70"))
    promise(other.get("{g}cash") == b"0", "a stale balance was written")
