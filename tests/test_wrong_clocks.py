"""Memory nodes that start with clocks three hours ahead, which to them is also how a long stop
looks. The simulator has the other cases."""

import os
import signal
import time
from pathlib import Path
from unittest import mock

import pytest
import redis

from open_bugs import open_bug, promise
from preload import preload
from waiting import wait_until

pytestmark = pytest.mark.long_lease

MEMORY = ("memory-0", "memory-1", "memory-2")
LAGS = "the cluster's time lags"


def ahead(folder):
    with mock.patch.dict(os.environ):
        preload("skewed_clock", folder)
        return mock.patch.dict(os.environ, dict(os.environ))


def restart_ahead(cluster, folder, *names):
    with ahead(folder):
        for name in names:
            cluster.kill(name, signal.SIGTERM)
            cluster.start(name)


def await_saved_times(cluster):
    files = [Path(cluster.node(name)["data_dir"], "files/node-time") for name in MEMORY]
    wait_until(lambda: all(file.exists() for file in files))


def refusal_of_a_lock(cluster):
    try:
        cluster.redis().set("lock", "held", ex=600)
    except redis.ResponseError as error:
        return str(error)
    pytest.fail("a time to live was counted from a clock that is ahead")


def problems(cluster):
    return str(cluster.status()["problems"])


def test_nodes_that_start_with_wrong_clocks_expire_no_key(cluster, tmp_path):
    client = cluster.patient()
    client.set("k", "v", ex=3600)
    restart_ahead(cluster, tmp_path, *MEMORY, "compute-0", "compute-1")
    client = cluster.patient()
    assert client.get("k") == b"v"
    wait_until(lambda: LAGS in problems(cluster))
    assert "clock accept" in problems(cluster)
    wait_until(lambda: cluster.metrics("memory-0")["weir_replica_clock_gap_seconds"] > 10_000)
    refused = cluster.run("clock", "accept", check=False)
    assert refused.returncode != 0 and "nothing was changed" in refused.stderr
    assert client.get("k") == b"v" and client.ttl("k") != -2


def test_a_wrong_clock_lengthens_no_life_while_a_replica_is_away(cluster, tmp_path):
    restart_ahead(cluster, tmp_path, "memory-0")
    cluster.wait_healthy()
    wait_until(lambda: "the clock of memory-0 is" in problems(cluster))
    assert "memory-0" in cluster.run("clock", "accept").stdout
    assert "the clock of memory-0 is" in problems(cluster)
    cluster.kill("memory-2", signal.SIGTERM)
    wait_until(lambda: "clocks disagree" in refusal_of_a_lock(cluster))
    cluster.start("memory-2")
    cluster.wait_healthy()
    cluster.patient().set("lock", "held", ex=600)
    assert cluster.patient().ttl("lock") <= 610


def test_after_a_long_stop_keys_wait_for_the_command(cluster, tmp_path):
    cluster.patient().set("hour", "v", ex=3600)
    cluster.patient().set("day", "v", ex=86400)
    await_saved_times(cluster)
    for name in MEMORY:
        cluster.kill(name, signal.SIGTERM)
    with ahead(tmp_path):
        for name in MEMORY[:2]:
            cluster.start(name)
    assert cluster.patient().get("hour") == b"v"
    wait_until(lambda: "clocks disagree" in refusal_of_a_lock(cluster))
    wait_until(lambda: LAGS in problems(cluster))
    with ahead(tmp_path):
        assert "moved the time" in cluster.run("clock", "accept").stdout
    assert LAGS not in problems(cluster)
    wait_until(lambda: cluster.patient().get("hour") is None)
    assert cluster.patient().set("lock", "held", ex=600)
    assert cluster.patient().get("day") == b"v"


def outlasts_a_start_minutes_ahead(cluster, folder, reboots):
    cluster.patient().set("k", "v", ex=480)
    await_saved_times(cluster)
    for name in MEMORY:
        cluster.kill(name, signal.SIGTERM)
    lost_uptime = int(time.clock_gettime(time.CLOCK_BOOTTIME)) if reboots else 0
    with ahead(folder), mock.patch.dict(os.environ, WEIR_TEST_CLOCK_SHIFT="490",
                                        WEIR_TEST_LOST_UPTIME=str(lost_uptime)):
        for name in MEMORY:
            cluster.start(name)
    return cluster.patient().get("k") == b"v"


def test_nodes_that_start_minutes_ahead_expire_no_key(cluster, tmp_path):
    assert outlasts_a_start_minutes_ahead(cluster, tmp_path, reboots=False)


@open_bug("after a reboot, a clock that is minutes ahead looks like a stop of that length")
def test_nor_do_nodes_that_boot_minutes_ahead(cluster, tmp_path):
    promise(outlasts_a_start_minutes_ahead(cluster, tmp_path, reboots=True), "the key has expired")


def test_local_up_runs_the_command(cluster, tmp_path):
    cluster.patient().set("hour", "v", ex=3600)
    await_saved_times(cluster)
    cluster.down()
    with ahead(tmp_path):
        cluster.up()
    assert cluster.patient().get("hour") is None
    assert cluster.patient().set("lock", "held", ex=600)
