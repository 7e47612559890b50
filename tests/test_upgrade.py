"""Today's program on what released ones stored: stop every node, replace the program, start."""

import json
import os
import shutil
import tarfile
import time
from pathlib import Path

import pytest
import redis

from admin import everything, starts, write
from closures import up_on_trust
from continuous import rfc3339
from journal_folders import start_with_journal_folder
from patience import patiently
from preload import preload
from released_folders import (CASES, FAR_DEADLINE_MS, HAS_JOURNAL_FOLDER, MEMORY_NODES,
                              SNAPSHOT_BOUNDS, as_rows, unpack)

RELEASED = Path(__file__).with_name("released")
RELEASES = ["0.1.0", "0.1.1", "0.1.2", "0.1.3", "0.2.0", "0.3.0", "0.4.0", "0.4.1", "0.5.0"]


def start(cluster):
    start_with_journal_folder(cluster, HAS_JOURNAL_FOLDER)
    cluster.up()  # Waits until the store is healthy.


def check_snapshot(cluster, facts):
    flat = patiently(lambda: cluster.redis().execute_command(
        "RANGE", *SNAPSHOT_BOUNDS, "AT", facts["snapshot"]))
    assert dict(zip(flat[::2], flat[1::2])) == as_rows({
        key: value for key, value in facts["dumped"].items() if key[0] == SNAPSHOT_BOUNDS[0]})


@pytest.mark.parametrize("case", CASES)
@pytest.mark.parametrize("release", RELEASES)
def test_released_folders_open_whole(new_cluster, tmp_path, monkeypatch, release, case):
    cluster = new_cluster
    facts = unpack(RELEASED / release / f"{case}.tar.xz", cluster)
    # The clock goes back to that day, or the snapshot would have expired.
    for variable in ("LD_PRELOAD", "ASAN_OPTIONS"):  # So that they are restored.
        monkeypatch.setenv(variable, os.environ.get(variable, ""))
    monkeypatch.setenv("WEIR_TEST_CLOCK_SHIFT", str(facts["time"] + 60 - int(time.time())))
    preload("skewed_clock", tmp_path)

    start_with_journal_folder(cluster, HAS_JOURNAL_FOLDER)
    # Earlier releases kept no receipts for the checkpoints of quiet ranges.
    assert not up_on_trust(cluster) or release < "0.3.0"
    rows = everything(cluster.redis())
    doubtful = as_rows(facts["doubtful"])
    assert dict(rows.items() - doubtful.items()) == as_rows(facts["rows"])
    assert [key.decode() for key in starts(cluster.status())] == facts["starts"]
    check_snapshot(cluster, facts)
    for name in MEMORY_NODES:
        assert cluster.metrics(name)["weir_replica_losses_noticed_total"] == 0

    changes = dict.fromkeys(list(rows)[::10], b"after the upgrade")
    write(cluster.redis(), changes)
    victims = MEMORY_NODES if CASES[case][0] == "disk" else [HAS_JOURNAL_FOLDER]
    for name in [*victims, "compute-0", "compute-1"]:
        cluster.kill(name)
    start(cluster)
    assert everything(cluster.redis()) == rows | changes
    check_snapshot(cluster, facts)


@pytest.mark.parametrize("release", RELEASES)
def test_a_released_dump_is_restored(cluster, tmp_path, release):
    with tarfile.open(RELEASED / release / "disk-stopped.tar.xz") as archive:
        facts = json.load(archive.extractfile("facts.json"))
        (tmp_path / "dump").write_bytes(archive.extractfile("dump").read())
    cluster.run("restore", tmp_path / "dump")
    assert everything(cluster.redis()) == as_rows(facts["dumped"])


@pytest.mark.parametrize("release", ["0.4.1", "0.5.0"])
def test_a_released_backup_is_restored(cluster, tmp_path, release):
    shutil.unpack_archive(RELEASED / release / "backup.tar.xz", tmp_path / "released")
    facts = json.loads((tmp_path / "released/facts.json").read_text())
    cluster.run("restore", tmp_path / "released/backup")
    assert everything(cluster.redis()) == as_rows(facts["rows"])
    assert cluster.patient().pexpiretime("a099") == FAR_DEADLINE_MS
    for half in (("", "m"), ("m", "")):
        cluster.patient().execute_command("DELRANGE", *half)
    cluster.run("restore", tmp_path / "released/backup", "--until", rfc3339(facts["point"] + 0.001))
    assert everything(cluster.redis()) == as_rows(facts["rows_at_point"])


def test_the_last_releases_cluster_gets_new_formats_only_when_its_upgrade_is_finished(new_cluster):
    cluster = new_cluster
    unpack(RELEASED / RELEASES[-1] / "disk-stopped.tar.xz", cluster)
    start(cluster)
    client, level = cluster.patient(), cluster.status()["level"]
    assert client.execute_command("ADDBY", "{a}n", 2) == b"OK"
    with pytest.raises(redis.ResponseError, match="weir upgrade finish"):
        client.mset({"{a}n": 3, "{e}n": 4})
    assert "weir upgrade finish" in cluster.run("demote", check=False).stderr
    cluster.run("upgrade", "finish")
    assert cluster.status()["level"] == level + 1
    assert client.mset({"{a}n": 3, "{e}n": 4})
