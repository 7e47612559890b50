"""Nodes under a low limit on open files."""

import contextlib
import os
import re
import resource
import signal
import subprocess
from pathlib import Path

import pytest

import greedy
from admin import everything, owners, write
from cluster import WEIR, weir
from waiting import wait_until

MEMORY_NODES = ("memory-0", "memory-1", "memory-2")


def restart(cluster, name, limit, check=True):
    if cluster.running(name):
        cluster.kill(name, signal.SIGTERM)
    return weir("local", "start", name, "--dir", cluster.dir, check=check,
                preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (limit, limit)))


def log_of(cluster, name):
    return Path(cluster.node(name)["log"]).read_text()


def file_count(cluster, name):
    return len(list(Path(cluster.node(name)["data_dir"]).glob("files/sorted-*")))


def test_memory_nodes_serve_and_start_with_more_files_than_descriptors(new_cluster):
    cluster, limit, rows = new_cluster, 220, {}
    cluster.up(memtable_size="64KiB", pool_size="16MiB")
    for name in MEMORY_NODES:
        restart(cluster, name, limit)
        cluster.wait_healthy()
    while min(file_count(cluster, name) for name in MEMORY_NODES) < 1.5 * limit:
        batch = {b"%06d" % (len(rows) + i): os.urandom(8000) for i in range(100)}
        write(cluster.redis(), batch)
        rows |= batch
        assert not any("Too many open files" in log_of(cluster, name) for name in MEMORY_NODES)
    assert everything(cluster.patient()) == rows
    for name in MEMORY_NODES:
        restart(cluster, name, limit)
        cluster.wait_healthy()
    assert everything(cluster.patient()) == rows
    assert not any("Too many open files" in log_of(cluster, name) for name in MEMORY_NODES)


def test_readers_of_the_metrics_cannot_shut_out_a_memory_nodes_peers(cluster):
    restart(cluster, "memory-0", 220)
    with greedy.connections([cluster.node("memory-0")["metrics"]], 300):
        assert all(node["up"] for node in cluster.status()["nodes"])


@contextlib.contextmanager
def cpp_clients(cluster):
    """More than a node with few descriptors can take."""
    with subprocess.Popen([WEIR, "bench", "--dir", cluster.dir, "--threads=24", "--rate=500",
                           "--keys=1000", "--duration=10min"], stdout=subprocess.DEVNULL,
                          stderr=subprocess.DEVNULL) as bench:
        try:
            yield
        finally:
            bench.kill()


@pytest.mark.long_lease  # A false alarm would take its ranges away.
def test_clients_cannot_keep_a_compute_node_from_its_peers(cluster):
    """It must still reach nodes that restart or are added, and be reached by them."""
    cluster.run("split", "m")
    restart(cluster, "compute-0", 256)
    cluster.run("move", "a", "compute-0")
    client = cluster.patient()
    assert client.set("a", "before")
    with greedy.connections([cluster.node("compute-0")["resp"]], 300) as crowd:
        with cpp_clients(cluster):
            wait_until(lambda: f"port {cluster.node('compute-0')['address'].split(':')[1]}"
                       in log_of(cluster, "compute-0"))
            assert all(node["up"] for node in cluster.status()["nodes"])
            cluster.run("local", "add", "memory")
            for name in ("memory-0", "compute-1"):
                cluster.kill(name)
                cluster.start(name)
                cluster.wait_healthy()
            cluster.run("move", "a", "compute-0")
            assert cluster.patient(1).set("a", "after") and client.get("a") == b"after"
            assert owners(cluster)["compute-0"] > 0 and cluster.metrics("compute-0")
        assert greedy.read_line(crowd[-1]) == b"-ERR max number of clients reached\r\n"


@pytest.mark.parametrize("name", ["compute-0", "memory-0"])
def test_a_limit_that_is_too_low_is_refused_with_one_that_is_enough(cluster, name):
    refusal = restart(cluster, name, 32, check=False).stderr
    assert "the limit on open files is 32" in refusal and "ulimit -n" in refusal
    restart(cluster, name, int(re.search(r"this node needs (\d+)", refusal)[1]))
    cluster.run("move", "a", "compute-0")
    cluster.wait_healthy()
    assert cluster.patient().set("a", "value") and cluster.patient(1).get("a") == b"value"
