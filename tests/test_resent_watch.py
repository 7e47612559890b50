"""A WATCH outlasts the fence that refuses its EXEC."""

import signal
import time

import pytest
import redis

from patience import patiently
from test_commands import Connection


def test_a_transaction_that_is_sent_again_keeps_its_watch(cluster):
    connection, other = Connection(cluster, "{g}"), cluster.patient(1)
    patiently(lambda: connection("WATCH @cash"))
    cluster.kill("compute-0", signal.SIGSTOP)
    time.sleep(1)  # Longer than its lease.
    other.set("{g}cash", 0)
    cluster.kill("compute-0", signal.SIGCONT)
    with pytest.raises(redis.ResponseError, match="BUSY"):
        connection.transact("SET @cash 70")
    patiently(lambda: connection.transact("SET @cash 70"))
    assert other.get("{g}cash") == b"0"
