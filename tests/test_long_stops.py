"""A memory node with a long journal flushes before it stops."""

import os
import signal
from pathlib import Path
from unittest import mock

import pytest

from cluster import wait_until
from preload import preload
from sanitizers import SANITIZED
from test_identity import up_nodes
from test_storage import least_received


@pytest.mark.skipif(SANITIZED, reason="three journals of over 512 MiB")
def test_a_node_that_flushes_before_its_stop_does_not_count_as_up(new_cluster, tmp_path):
    cluster = new_cluster
    with mock.patch.dict(os.environ):
        preload("stalled_flushes", tmp_path)
        cluster.up(compute=1, pool_size="3GiB", memtable_size="128MiB", range_size="4GiB")
    stall = cluster.dir / "stall-flushes"
    stall.touch()
    try:
        client = cluster.patient()
        for count in range(1, 561):
            client.set("key", bytes(1_000_000))
            if count % 16 == 0:  # A replica that lags by 32 MiB would drop out.
                wait_until(lambda: least_received(cluster) > count * 1_000_000)
        # The cluster need not be healthy: a flush that has stalled for 10 s counts as a hung disk.
        wait_until(lambda: "memory-0" in up_nodes(cluster))
        cluster.kill("memory-0", signal.SIGINT)
        wait_until(lambda: "flushing first" in Path(cluster.node("memory-0")["log"]).read_text())
        assert "memory-0" not in up_nodes(cluster) and not cluster.status()["complete"]
    finally:
        stall.unlink()
    assert "already running" not in cluster.run("local", "start", "memory-0").stdout
