"""Open bugs: repairs that do not end, and slow reads at an old snapshot."""

import contextlib
import itertools
import os
import shutil
import subprocess
import time
from threading import Event
from unittest import mock

from background import in_background
from cluster import WEIR
from open_bugs import open_bug, promise
from patience import pipelined
from preload import preload
from recorded.damage import flip
from test_damage import DAMAGED, NODES, damage, load
from waiting import wait_until

SCRUB = {"memory_args": "--scrub-period=1s"}


@open_bug("a range with a key that is damaged in every copy can get no new copy")
def test_a_copy_is_replaced_though_one_key_is_damaged_in_all(new_cluster):
    cluster = new_cluster
    load(cluster, **SCRUB)
    cluster.down()
    for name in NODES:
        damage(cluster, name, 1500, flip)
    cluster.up()
    wait_until(lambda: all(cluster.metrics(name)[DAMAGED] for name in NODES))
    cluster.run("local", "add", "memory")
    cluster.kill("memory-2")

    def copied():
        return cluster.metrics("memory-3")["weir_replica_imports_total"]

    # The command waits until the copies are replaced.
    with contextlib.suppress(subprocess.TimeoutExpired):
        subprocess.run([WEIR, "node", "lost", "memory-2", "--dir", cluster.dir], timeout=10,
                       check=True)
    assert any(node["lost"] for node in cluster.status()["nodes"]) or copied()
    promise(copied(), "the range's sound keys stay at two copies")


@open_bug("a scan at a snapshot passes every key that was written since", race=True)
def test_a_short_scan_at_an_old_snapshot_is_quick(new_cluster):
    new_cluster.up(compute=1, compute_lanes=1, pool_size="256MiB", memtable_size="16MiB")
    client = new_cluster.patient()
    client.set("u", "end")
    snapshot = client.execute_command("SNAPSHOT", "OPEN", "", "", "TTL", 600)
    for group in range(500):
        words = [word for number in range(1000) for word in (b"t{%03d}%03d" % (group, number), "")]
        pipelined(new_cluster.redis(), [("MSET", *words)])

    def seconds():
        began = time.monotonic()
        rows = client.execute_command("RANGE", "t", "", "LIMIT", 1, "AT", snapshot)
        assert rows == [b"u", b"end"]
        return time.monotonic() - began

    least = min(seconds() for _ in range(3))
    promise(least < 0.02, f"one row took {least:.3f} s")


@open_bug("a copy that takes longer than its source keeps the log never catches up", race=True)
def test_a_copy_catches_up_on_a_disk_five_times_as_fast_as_the_writes(new_cluster, tmp_path):
    cluster, stop, value = new_cluster, Event(), os.urandom(256 << 10)
    cluster.up(compute=1, compute_lanes=1, pool_size="32MiB", memtable_size="4MiB", memory_args="")
    client = cluster.patient()
    for number in range(400):
        client.set(f"{{doc}}{number}", value)

    def overwrite():
        began = time.monotonic()
        for count in itertools.count():
            if stop.wait(began + count / 40 - time.monotonic()):  # 10 MiB/s
                return
            client.set(f"{{doc}}{count * 151 % 400}", value)

    cluster.kill("memory-1")
    shutil.rmtree(cluster.node("memory-1")["data_dir"])
    with in_background([overwrite], stop):
        with mock.patch.dict(os.environ, WEIR_TEST_DISK_RATE=str(50 << 20)):
            preload("slow_disk", tmp_path)
            cluster.start("memory-1")
        caught_up = cluster.run("status", "--wait", "20s", check=False).returncode == 0
    promise(caught_up, "it was still copying after ten times what one copy takes")
