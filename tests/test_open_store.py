"""Open bugs: repairs that do not end."""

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
from preload import preload
from recorded.damage import flip
from test_damage import (NODES, REPAIRS, damage, holding, load, remove, settle, value_of,
                         write_interleaved_files)
from waiting import wait_until


def count_problems(cluster, words):
    return sum(words in problem["cause"] for problem in cluster.status()["problems"])


@open_bug("three copies are not repaired if each has lost another file over the same keys")
def test_copies_are_repaired_if_each_has_lost_another_file(new_cluster):
    cluster = new_cluster
    write_interleaved_files(cluster)
    cluster.down()
    for index, name in enumerate(NODES):
        damage(cluster, name, 30 + index, remove)
    cluster.up()

    def repaired():
        return all(cluster.metrics(name)[REPAIRS] for name in NODES)

    wait_until(lambda: repaired() or count_problems(cluster, "every copy is damaged") == len(NODES))
    promise(repaired(), "no copy can tell that its lost file lacked the oldest keys")


@open_bug("a range with a key that is damaged in every copy cannot leave a live node")
def test_a_node_is_drained_though_one_key_is_damaged_in_all(new_cluster):
    cluster = new_cluster
    load(cluster, memory_args="--scrub-period=1s")
    cluster.down()
    for name in NODES:
        damage(cluster, name, 1500, flip)
    cluster.up()
    wait_until(lambda: count_problems(cluster, "every copy is damaged") == len(NODES))
    cluster.run("local", "add", "memory")

    # The command waits until the copies are replaced.
    with contextlib.suppress(subprocess.TimeoutExpired):
        subprocess.run([WEIR, "node", "drain", "memory-2", "--dir", cluster.dir], timeout=10,
                       check=True)
    promise(cluster.metrics("memory-3")["weir_replica_imports_total"], "the drain does not end")


@open_bug("a block that is damaged in every copy fails scans even once its keys are deleted")
def test_keys_that_are_damaged_in_every_copy_can_be_given_up(new_cluster):
    cluster = new_cluster
    load(cluster, memory_args="--scrub-period=1s")
    cluster.down()
    for name in NODES:
        damage(cluster, name, 1500, flip)
    cluster.up()
    wait_until(lambda: count_problems(cluster, "every copy is damaged") == len(NODES))
    cluster.patient().execute_command("DELRANGE", "\0", "")
    [rows] = cluster.redis().pipeline(transaction=False).execute_command(
        "RANGE", "", "").execute(raise_on_error=False)
    promise(rows == [], rows)


def overwrite_under_snapshots(cluster, writes):
    """Gives each write a file on every node, and a snapshot. Its first value must be new."""
    cluster.up(compute=1, compute_lanes=1, memory_args="--scrub-period=1s")
    for rows in writes:
        cluster.patient().mset(rows)
        cluster.patient().execute_command("SNAPSHOT", "OPEN", "", "", "TTL", 3600)
        first = next(iter(rows.values()))
        wait_until(lambda: all(holding(cluster, name, first) for name in NODES))
    settle(cluster)


@open_bug("a repair waits for snapshots that keep over 8 MiB of one key's versions")
def test_a_copy_is_repaired_though_snapshots_keep_many_large_versions(new_cluster):
    cluster = new_cluster
    overwrite_under_snapshots(
        cluster, [{"k": value_of(number, 1_001_000)} for number in range(10)])
    damage(cluster, NODES[0], 5, flip)
    wait_until(lambda: cluster.metrics(NODES[0])[REPAIRS] or count_problems(cluster, "snapshot"))
    promise(cluster.metrics(NODES[0])[REPAIRS], "it waits until the snapshots are closed")


@open_bug("a repair waits for snapshots if no one copy can read all that they keep of a key")
def test_copies_are_repaired_if_each_has_lost_another_version_of_a_key(new_cluster):
    cluster = new_cluster
    overwrite_under_snapshots(cluster, [{"k": value_of(number, 303_900)} for number in range(3)])
    cluster.down()
    for number, name in enumerate(NODES):
        damage(cluster, name, number, flip)
    cluster.up()

    def repaired():
        return all(cluster.metrics(name)[REPAIRS] for name in NODES)

    wait_until(lambda: repaired() or count_problems(cluster, "every copy is damaged") == len(NODES))
    promise(repaired(), "each version is intact on two copies, but they are not combined")


@open_bug("a copy on a disk that is barely fast enough gains on the writes too slowly", race=True)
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
