"""Today's program on what released ones stored: stop every node, replace the program, start."""

import json
import os
import tarfile
import time
from pathlib import Path

import pytest

from admin import everything, starts, write
from closures import up_on_trust
from journal_folders import start_with_journal_folder
from patience import patiently
from preload import preload
from released_folders import (CASES, HAS_JOURNAL_FOLDER, MEMORY_NODES, SNAPSHOT_BOUNDS, as_rows,
                              unpack)

RELEASED = Path(__file__).with_name("released")
RELEASES = ["0.1.0", "0.1.1", "0.1.2", "0.1.3", "0.2.0", "0.3.0", "0.4.0", "0.4.1"]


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
