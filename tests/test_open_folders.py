"""Known issues of memory nodes' disks."""

import errno
import os
import shutil
from contextlib import suppress
from threading import Event, Thread
from unittest import mock

import redis

import test_space
from admin import owner_of
from open_bugs import open_bug, promise
from preload import preload
from released_folders import unpack
from test_clean_stops import NAMES
from test_disk_errors import fail_opens
from test_full_devices import fill
from test_upgrade import RELEASED
from waiting import wait_until

small_device = test_space.small_device


@open_bug("a start that must make a file can lose its reserve to what fills the device",
          race=True)
def test_an_upgraded_node_starts_on_a_device_that_is_still_being_filled(small_device, new_cluster):
    def keep_filling():
        while not done.is_set():
            fill(small_device)

    cluster, done = new_cluster, Event()
    unpack(RELEASED / "0.1.0/disk-stopped.tar.xz", cluster)
    folder = cluster.dir / "memory-0"
    folder.symlink_to(shutil.move(folder, small_device))
    fill(small_device)
    filler = Thread(target=keep_filling)
    filler.start()
    try:
        started = cluster.run("local", "start", "memory-0", check=False)
    finally:
        done.set()
        filler.join()
        (small_device / "filler").unlink()
    promise(started.returncode == 0, started.stderr)


@open_bug("a journal that is written to its end on a full device takes no fence", race=True)
def test_reads_go_on_after_a_fail_over_while_the_journals_wait_for_room(new_cluster, tmp_path):
    def stalled():
        with suppress(redis.ResponseError):
            cluster.redis().set("large", bytes(500_000))
        return sum(cluster.metrics(name)["weir_journal_stalls_total"] > 0 for name in NAMES) >= 2

    def read():
        with suppress(redis.ResponseError):
            return cluster.redis(int(owner == "compute-0")).get("key")

    cluster = new_cluster
    with mock.patch.dict(os.environ):
        preload("failing_disk", tmp_path)
        cluster.up()
    cluster.patient().set("key", "value")
    owner = owner_of(cluster.status(), b"key")
    switch = fail_opens(cluster, errno.ENOSPC, "/journal-0")
    try:
        wait_until(stalled)
        cluster.kill(owner)
        found = read() or read()
    finally:
        switch.unlink()
    promise(found == b"value", "no owner could take over")
