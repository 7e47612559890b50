"""A backup, a restore and the feed claim no more than is true."""

import contextlib
import fcntl
import json
import os
import shutil
import subprocess
import time
from unittest import mock

import pytest
import redis

from admin import differences, everything, write
from closures import up_on_trust
from cluster import WEIR, weir
from continuous import Backup, last_point, rfc3339, time_after
from preload import preload
from released_folders import lasting_keys, post
from test_backup import filler, refusal
from test_continuous_backup import emptied, restored, write_until_the_feed_expires
from test_etcd import replace_etcd
from waiting import wait_until

# A fence would end the DELRANGE of `emptied` as UNKNOWN.
pytestmark = pytest.mark.long_lease


@contextlib.contextmanager
def fast_clock(folder):
    with mock.patch.dict(os.environ, WEIR_TEST_CLOCK_SHIFT=str(30 * 86400)):
        preload("skewed_clock", folder)
        yield


def point_count(folder):
    return len(list(folder.glob("points/after-*")))


@pytest.mark.injects_faults
def test_a_copy_that_is_put_back_expires_cursors_and_gets_a_new_base(new_cluster, tmp_path):
    cluster, folder, copy = new_cluster, tmp_path / "backup", tmp_path / "copy"
    cluster.up(compute=1, pool_size="256MiB")

    def write_and_back_up(prefix, count):
        client = cluster.patient()
        for number in range(count):
            client.set(f"{prefix}{number:02}", "v")
        with Backup(cluster, folder).running() as backup:
            backup.next_point()

    write_and_back_up("old", 1)
    cluster.down()
    shutil.copytree(cluster.dir, copy)
    cluster.up()
    write_and_back_up("bad", 10)
    cursor = cluster.patient().execute_command("FEED", "OPEN", "", "")
    cluster.down()
    shutil.rmtree(cluster.dir)
    shutil.move(copy, cluster.dir)
    cluster.up()
    write_and_back_up("new", 50)

    with pytest.raises(redis.ResponseError, match="EXPIRED .* history"):
        cluster.patient().execute_command("FEED", "READ", cursor)
    rows = everything(cluster.redis())
    assert not differences(restored(cluster, folder), rows)


@pytest.mark.injects_faults
def test_a_dead_node_that_may_have_the_changes_does_not_stop_a_backup(new_cluster, tmp_path):
    cluster, folder = new_cluster, tmp_path / "backup"
    cluster.up(compute=1, compute_args="--feed-retention=5s")
    backup, client = Backup(cluster, folder), cluster.patient()
    with backup.running():
        backup.next_point()
    write_until_the_feed_expires(client)
    cluster.kill("memory-2")
    with backup.running():
        backup.next_point()
    rows = everything(client)
    assert not differences(restored(cluster, folder), rows)


def test_a_fast_clock_drops_no_history_and_hides_no_dead_share(shared_cluster, tmp_path):
    cluster, folder = emptied(shared_cluster), tmp_path / "backup"
    low = Backup(cluster, folder, "--end=m", "--keep=7d", name="low")
    high = Backup(cluster, folder, "--start=m", name="high")
    with low.running("--base-period=1s", outlasts=True), high.running():
        first = high.next_point()
        wait_until(lambda: time_after("new base at", low.log.read_text()) > first)
    with low.running(outlasts=True), fast_clock(tmp_path), high.running():
        wait_until(lambda: last_point(folder) > time.time() + 86400, pause=0.3)

    count = point_count(folder)
    with low.running(outlasts=True):
        wait_until(lambda: point_count(folder) > count)
    assert last_point(folder, "--until", rfc3339(first)) == first
    assert 'lacks changes to the keys from "m"' in refusal(
        weir("restore", "--verify", folder, check=False))


def test_points_after_a_fast_clock_are_named_for_their_true_times(shared_cluster, tmp_path):
    cluster, folder = emptied(shared_cluster), tmp_path / "backup"
    backup, client = Backup(cluster, folder), cluster.patient()
    with fast_clock(tmp_path), backup.running():
        backup.next_point()
    client.set("key", "before")
    with backup.running():
        wait_until(lambda: backup.said("carrying on"))
    mistake = time.time() + 0.002
    wait_until(lambda: time.time() > mistake)
    client.set("key", "after")
    with backup.running():
        wait_until(lambda: len(backup.said("carrying on")) == 2)
    said = refusal(weir("restore", "--verify", folder, "--until", rfc3339(mistake), check=False))
    assert "clock has gone back" in said
    assert restored(cluster, folder, "--until", said.split()[-1]) == {b"key": b"before"}


@pytest.mark.injects_faults
def test_a_backup_knows_its_cluster_and_its_lag_through_outages(new_cluster, shared_cluster,
                                                                tmp_path):
    cluster, folder = new_cluster, tmp_path / "backup"
    cluster.up(compute=1, pool_size="256MiB")
    backup = Backup(cluster, folder)
    with fast_clock(tmp_path), backup.running():
        backup.next_point()
    for name in ("etcd-0", "memory-0", "memory-1"):
        cluster.kill(name)

    # Neither can take a point.
    pointless = Backup(cluster, tmp_path / "new", name="pointless")
    with contextlib.ExitStack() as stack:
        for one in (backup, pointless):
            one.start("--metrics=127.0.0.1:0")
            stack.callback(one.kill)
        wait_until(lambda: backup.metrics()["weir_backup_lag_seconds"] >= 1)
        wait_until(lambda: pointless.said("backing up"))
        assert "another cluster" in refusal(
            shared_cluster.run("backup", pointless.folder, check=False))


def test_a_backup_begins_nothing_until_its_cluster_has_an_id(cluster, tmp_path):
    member = "/weir/members/compute-0"
    listed = lasting_keys(cluster)[member]
    for node in cluster.nodes():
        cluster.kill(node["name"])
    replace_etcd(cluster, tmp_path / "nothing")
    cluster.start("etcd-0")
    # As a compute node of 0.4.1 leaves an empty etcd.
    record = {"version": 1, "id": "", "ack": "disk", "state": "forming"}
    post(cluster, "put", key="/weir/cluster", value=json.dumps(record))
    post(cluster, "put", key=member, value=listed)
    etcd, log = "--etcd-endpoints=" + cluster.node("etcd-0")["address"], tmp_path / "log"
    with open(log, "a") as errors, subprocess.Popen([WEIR, "backup", tmp_path / "backup", etcd],
                                                    stderr=errors) as backup:
        try:
            wait_until(lambda: "learn the cluster's id" in log.read_text())
            assert not (tmp_path / "backup").exists()
            up_on_trust(cluster)
            wait_until((tmp_path / "backup/cluster").exists)
        finally:
            backup.kill()


def test_a_stop_waits_for_the_base_or_fails(shared_cluster, tmp_path):
    cluster = emptied(shared_cluster)
    write(cluster.redis(), filler(1))
    backup = Backup(cluster, tmp_path, "--jobs=1")
    backup.start("--rate=1kB")
    try:
        wait_until(lambda: backup.said("starting a new base"))
        assert backup.stop() == 1 and "cannot be restored yet" in backup.log.read_text()
    finally:
        backup.kill()

    emptied(cluster).patient().set("last", "write")
    with backup.running():
        wait_until(lambda: backup.said("carrying on"))
    assert restored(cluster, tmp_path) == {b"last": b"write"}


def test_a_running_backup_starts_a_new_base_if_a_file_goes(shared_cluster, tmp_path):
    cluster = emptied(shared_cluster)
    with Backup(cluster, tmp_path).running() as backup:
        cluster.patient().set("key", "value")
        backup.next_point()
        min(tmp_path.glob("keys-*/*/changes-*")).unlink()
        wait_until(lambda: backup.said("new base .* files are missing"))
    assert restored(cluster, tmp_path) == {b"key": b"value"}


def test_a_backup_notices_a_missing_file_while_it_copies_a_base(shared_cluster, tmp_path):
    cluster = emptied(shared_cluster)
    write(cluster.redis(), filler(1))
    backup = Backup(cluster, tmp_path, "--jobs=1")
    with backup.running():
        backup.next_point()
    backup.start("--rate=1kB", "--base-period=1s")
    try:
        wait_until(lambda: backup.said("--base-period has passed"))
        min(tmp_path.glob("keys-*/*/changes-*")).unlink()
        wait_until(lambda: backup.said("files have gone"))
    finally:
        backup.kill()


def test_a_share_announces_its_last_point_and_the_others_wait(shared_cluster, tmp_path):
    low = Backup(emptied(shared_cluster), tmp_path, "--end=m", name="low")
    high = Backup(shared_cluster, tmp_path, "--start=m", name="high")

    def is_announced():
        try:
            fcntl.lockf(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            return True
        fcntl.lockf(lock, fcntl.LOCK_UN)
        return False

    (tmp_path / "points").mkdir()
    with open(tmp_path / "points/lock", "w+") as lock, contextlib.ExitStack() as stack:
        high.start()
        stack.callback(high.kill)
        with low.running():
            low.next_point()
            fcntl.lockf(lock, fcntl.LOCK_SH)
            began = time.monotonic()
        assert time.monotonic() - began > 6
        # It takes no point until somebody reads this.
        draft = tmp_path / "points" / ("draft-" + high.said(r"keys-\w+")[0])
        count = point_count(tmp_path)
        wait_until(lambda: point_count(tmp_path) > count and not draft.exists())
        os.mkfifo(draft)
        high.interrupt()
        wait_until(is_announced)


def test_a_resumed_restore_goes_by_deadlines(shared_cluster, tmp_path):
    cluster, dump, far = emptied(shared_cluster), tmp_path / "dump", 4_000_000_000_000
    client = cluster.patient()
    client.set("lasting", "v")
    client.set("long", "v", pxat=far)

    def dumps_a_brief_key():
        client.set("brief", "v", px=2000)
        return "3 keys" in cluster.run("dump", dump).stderr.splitlines()[-1]

    def resume():
        return cluster.run("restore", dump, "--resume", check=False)

    wait_until(dumps_a_brief_key)
    wait_until(lambda: not client.exists("brief"))
    assert "none were missing" in resume().stderr
    client.delete("long")
    assert "; 5 B were missing" in resume().stderr
    client.persist("long")
    assert '"long"' in refusal(resume())
    client.pexpireat("long", far)
    client.pexpireat("lasting", far)
    assert '"lasting"' in refusal(resume())


def test_a_backup_leaves_a_nodes_metrics_port_alone(shared_cluster, tmp_path):
    config = tmp_path / "compute.conf"
    config.write_text("resp = 127.0.0.1:0\nmetrics = 127.0.0.1:0\n")
    with Backup(shared_cluster, tmp_path / "backup").running(f"--config={config}") as backup:
        backup.next_point()
        assert not backup.said("metrics are on port")
