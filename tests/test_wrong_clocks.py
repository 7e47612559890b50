"""Memory nodes that start with clocks three hours ahead. The simulator has the other cases."""

import os
import signal
from unittest import mock

import pytest
import redis

from preload import preload
from waiting import wait_until

pytestmark = pytest.mark.long_lease


def restart_ahead(cluster, folder, *names):
    with mock.patch.dict(os.environ):
        preload("skewed_clock", folder)
        for name in names:
            cluster.kill(name, signal.SIGTERM)
            cluster.start(name)


def refusal_of_a_lock(cluster):
    try:
        cluster.redis().set("lock", "held", ex=600)
    except redis.ResponseError as error:
        return str(error)
    pytest.fail("a time to live was counted from a clock that is ahead")


def test_two_nodes_that_start_with_wrong_clocks_expire_no_key(cluster, tmp_path):
    client = cluster.patient()
    client.set("k", "v", ex=3600)
    restart_ahead(cluster, tmp_path, "memory-0", "memory-1")
    assert client.get("k") == b"v"
    wait_until(lambda: "keys expire late" in str(cluster.status()))
    assert client.get("k") == b"v" and client.ttl("k") != -2


def test_a_wrong_clock_lengthens_no_life_while_a_replica_is_away(cluster, tmp_path):
    restart_ahead(cluster, tmp_path, "memory-0")
    cluster.wait_healthy()
    cluster.kill("memory-2", signal.SIGTERM)
    wait_until(lambda: "clocks disagree" in refusal_of_a_lock(cluster))
    cluster.start("memory-2")
    cluster.wait_healthy()
    cluster.patient().set("lock", "held", ex=600)
    assert cluster.patient().ttl("lock") <= 610
