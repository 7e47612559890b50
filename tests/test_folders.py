"""A memory node starts with both of its disks or with neither."""

import shutil
import signal

import pytest

from admin import everything, fill_four_ranges, write
from closures import wait_until_closed
from cluster import weir
from journal_folders import journal_folder, start_with_journal_folder
from test_clean_stops import NAMES


def contents(*folders):
    return {path: path.read_bytes() for folder in folders for path in folder.rglob("*")
            if path.is_file()}


def refusal(cluster, name, *flags):
    done = weir("memory", "--name", name, "--etcd-endpoints", cluster.node("etcd-0")["address"],
                "--listen", "127.0.0.1:0", "--metrics", "127.0.0.1:0", "--pool-size", "64MiB",
                *flags, check=False)
    assert done.returncode == 1
    return done.stderr


@pytest.mark.parametrize("lost", ["data", "journal"])
def test_one_disk_without_the_other_is_refused_until_it_is_declared_replaced(cluster, lost):
    rows = fill_four_ranges(cluster)
    cluster.kill("memory-1")
    data, journal = cluster.dir / "memory-1", journal_folder(cluster, "memory-1")
    journal.mkdir()
    shutil.move(data / "journal", journal)
    new = {"data": data, "journal": journal}[lost]
    shutil.rmtree(new)
    new.mkdir()

    before = contents(data, journal)
    said = refusal(cluster, "memory-1", "--data-dir", data, "--journal-dir", journal)
    assert f"{new}/disk-replaced" in said and contents(data, journal) == before

    (new / "disk-replaced").touch()
    start_with_journal_folder(cluster, "memory-1")
    cluster.wait_healthy()
    cluster.kill("memory-0")
    assert everything(cluster.patient()) == rows


def test_a_quiet_range_does_not_open_empty_when_every_journal_is_replaced(cluster):
    fill_four_ranges(cluster)
    cluster.down()
    for name in NAMES:
        shutil.rmtree(cluster.dir / name / "journal")
        (cluster.dir / name / "disk-replaced").touch()
    for node in cluster.nodes():
        cluster.start(node["name"])
    wait_until_closed(cluster, "may have lost acknowledged writes")


def start_on_empty_folders(cluster, names, shelf):
    for name in names:
        shutil.move(cluster.dir / name, shelf / name)
        cluster.start(name)


def bring_back(cluster, names, shelf):
    for name in names:
        cluster.kill(name, signal.SIGTERM)
    for name in names:
        shutil.rmtree(cluster.dir / name)
        shutil.move(shelf / name, cluster.dir / name)


def test_disks_that_are_mounted_late_reopen_their_ranges(cluster, tmp_path):
    rows = fill_four_ranges(cluster)
    cluster.down()
    for name in ("etcd-0", "compute-0", "compute-1", "memory-2"):
        cluster.start(name)
    start_on_empty_folders(cluster, NAMES[:2], tmp_path)
    wait_until_closed(cluster, "may have lost acknowledged writes")
    bring_back(cluster, NAMES[:2], tmp_path)
    cluster.up()
    assert everything(cluster.patient()) == rows


def test_disks_that_others_stood_in_for_count_as_lost(cluster, tmp_path):
    rows = fill_four_ranges(cluster)
    for name in NAMES[:2]:
        cluster.kill(name, signal.SIGTERM)
        start_on_empty_folders(cluster, [name], tmp_path)
        cluster.wait_healthy()
    cluster.kill("memory-2")
    write(cluster.patient(), dict.fromkeys(rows, b"new"))
    for name in ("compute-0", "compute-1"):
        cluster.kill(name)
    bring_back(cluster, NAMES[:2], tmp_path)
    for name in (*NAMES, "compute-0", "compute-1"):
        cluster.start(name)
    wait_until_closed(cluster, "may have lost acknowledged writes")
