"""A node that answers, but of which a part hangs."""

import ctypes
import os
import shutil
from pathlib import Path
from unittest import mock

import pytest

from admin import everything, owner_of, write, writer
from patience import patiently
from preload import preload
from test_damage import NODES, load
from waiting import wait_until

PTRACE_SEIZE, PTRACE_INTERRUPT, WALL = 0x4206, 0x4207, 0x40000000


def test_a_hung_disk_is_named_and_its_copies_are_replaced(new_cluster, tmp_path):
    cluster = new_cluster
    with mock.patch.dict(os.environ):
        preload("failing_disk", tmp_path)
        cluster.up(memory=4, compute_args="--replace-after=1s --fixed-replicas")

    def members():
        return {node for entry in cluster.status()["ranges"] for node in entry["replicas"]}

    victim = min(members())
    switch = cluster.dir / "hang-syncs"
    switch.write_text(f"/{victim}/")
    try:
        with writer(cluster.redis()) as acknowledged:
            wait_until(lambda: f"the disk of {victim} hangs" in str(cluster.status()["problems"]))
            wait_until(lambda: victim not in members())
    finally:
        switch.unlink()
    wait_until(lambda: not cluster.status()["problems"])
    assert everything(cluster.redis()) == acknowledged


def test_a_recovery_goes_on_without_a_hung_disk(new_cluster, tmp_path):
    cluster = new_cluster
    with mock.patch.dict(os.environ):
        preload("failing_disk", tmp_path)
        cluster.up(compute=1)
        cluster.patient().set("z", "kept")
        cluster.wait_healthy()
        cluster.down()
        for name in ("memory-1", "memory-2"):
            shutil.rmtree(cluster.node(name)["data_dir"])
        for name in ("etcd-0", *NODES, "compute-0"):
            cluster.start(name)
    switch = cluster.dir / "hang-syncs"
    switch.write_text("/memory-2/")
    try:
        wait_until(lambda: "the disk of memory-2 hangs" in str(cluster.status()["problems"]))
        assert "Reopened" in cluster.run("recover", "--accept-loss").stdout
        assert cluster.patient().get("z") == b"kept"
    finally:
        switch.unlink()
    cluster.wait_healthy()


@pytest.mark.parametrize("read", ["lookup", "scan"])
def test_reads_avoid_a_disk_on_which_only_reads_hang(new_cluster, tmp_path, read):
    def read_and_count():
        """How many reads the victim has declined."""
        key = keys.pop(0)
        keys.append(key)
        command = ("GET", key) if read == "lookup" else ("RANGE", key, key + b"\0")
        found = patiently(lambda: cluster.redis().execute_command(*command))
        assert found == (model[key] if read == "lookup" else [key, model[key]])
        return cluster.metrics(victim)["weir_replica_declined_lookups_total"]

    cluster = new_cluster
    with mock.patch.dict(os.environ):
        preload("failing_disk", tmp_path)
        model = load(cluster)
        cluster.down()
        cluster.up()
    cluster.wait_healthy()
    keys = list(model)[:3000]
    for _ in range(100):
        patiently(lambda: cluster.redis().get("absent"))
    victim = max(NODES, key=lambda name: cluster.metrics(name)["weir_replica_lookups_total"])
    switch = cluster.dir / "hang-reads"
    switch.write_text(f"/{victim}/")
    try:
        wait_until(read_and_count)
        wait_until(lambda: f"the disk of {victim} hangs" in str(cluster.status()["problems"]))
    finally:
        switch.unlink()


def test_down_kills_no_memory_node_that_is_still_saving(new_cluster, tmp_path):
    cluster, rows = new_cluster, {b"trip": b"completed"}
    with mock.patch.dict(os.environ):
        preload("failing_disk", tmp_path)
        cluster.up(ack="memory")
    write(cluster.redis(), rows)
    for node in cluster.nodes("compute"):
        cluster.kill(node["name"])
    switch = cluster.dir / "hang-syncs"
    switch.write_text("/memory-")
    try:
        done = cluster.run("local", "down", "--timeout=1s", check=False)
        assert done.returncode == 1 and "still run" in done.stderr
        assert all(cluster.running(node["name"]) for node in cluster.nodes("memory"))
    finally:
        switch.unlink()
    wait_until(lambda: not any(cluster.running(node["name"]) for node in cluster.nodes("memory")))
    cluster.down()
    cluster.up()
    assert everything(cluster.redis()) == rows


def test_a_node_with_a_hung_lane_ends(cluster):
    write(cluster.redis(), {b"trip": b"requested"})
    owner = owner_of(cluster.status(), b"trip")
    threads = Path(f"/proc/{cluster.node(owner)['pid']}/task").iterdir()
    lane = next(int(path.name) for path in threads if (path / "comm").read_text() == "lane-0\n")
    ptrace = ctypes.CDLL(None).ptrace
    if ptrace(PTRACE_SEIZE, lane, None, None) != 0:
        pytest.skip("threads cannot be traced here")
    assert ptrace(PTRACE_INTERRUPT, lane, None, None) == 0
    assert os.WIFSTOPPED(os.waitpid(lane, WALL)[1])
    wait_until(lambda: os.waitpid(lane, WALL | os.WNOHANG)[0], timeout=120)
    assert "lane 0 has hung" in (cluster.dir / cluster.node(owner)["log"]).read_text()
    other = cluster.redis(int(owner == "compute-0"))
    assert patiently(lambda: other.get("trip")) == b"requested"
