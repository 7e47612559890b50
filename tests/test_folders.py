"""A memory node starts with both of its disks or with neither."""

import shutil
import signal

import pytest

from admin import call_etcd, everything, fill_four_ranges, post_to_etcd, write
from closures import wait_until_closed
from cluster import weir
from journal_folders import freeze, journal_folder, start_with_journal_folder
from released_folders import MEMORY_NODES, as_rows, unpack
from test_clean_stops import NAMES, marks
from test_noticed_losses import NOTICED
from test_upgrade import RELEASED, start
from waiting import wait_until


def contents(*folders):
    """Without drafts, which a kill may leave behind and any start removes."""
    return {path: path.read_bytes() for folder in folders for path in folder.rglob("*")
            if path.is_file() and not path.match(".*.tmp")}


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


@pytest.mark.parametrize("half", ["files", "journal"])
def test_a_left_over_copy_of_one_half_is_refused_and_costs_no_write(cluster, tmp_path, half):
    rows = fill_four_ranges(cluster)
    cluster.kill("memory-1", signal.SIGTERM)
    data = cluster.dir / "memory-1"
    shutil.copytree(data / half, tmp_path / "left-over")
    cluster.start("memory-1")
    cluster.wait_healthy()
    rows = dict.fromkeys(rows, b"new")
    write(cluster.patient(), rows)
    cluster.kill("memory-1", signal.SIGTERM)

    shutil.move(data / half, tmp_path / "current")
    shutil.move(tmp_path / "left-over", data / half)
    before = contents(data)
    started = cluster.run("local", "start", "memory-1", check=False)
    assert f"memory-1/{half} is older than" in started.stderr and contents(data) == before

    shutil.rmtree(data / half)
    shutil.move(tmp_path / "current", data / half)
    cluster.start("memory-1")
    assert cluster.metrics("memory-1")[NOTICED] == 0
    assert everything(cluster.patient()) == rows


@pytest.mark.parametrize("end", ["stop", "crash"])
@pytest.mark.parametrize("half", ["files", "journal"])
def test_a_half_that_was_copied_while_the_node_ran_is_refused(cluster, tmp_path, half, end):
    rows = fill_four_ranges(cluster)
    data = cluster.dir / "memory-0"
    freeze(cluster, "memory-0")
    shutil.copytree(data / half, tmp_path / "left-over")
    cluster.kill("memory-0", signal.SIGCONT)

    def superblock():
        write(cluster.patient(), rows)
        return (data / "journal/node-identity").read_bytes()

    rows = dict.fromkeys(rows, b"new")
    if end == "stop":
        write(cluster.patient(), rows)
        cluster.wait_healthy()
    else:
        for _ in range(2):  # Once the second renewal shows, the first is complete.
            last = superblock()
            wait_until(lambda: superblock() != last)
    cluster.kill("memory-0", signal.SIGTERM if end == "stop" else signal.SIGKILL)

    shutil.move(data / half, tmp_path / "current")
    shutil.move(tmp_path / "left-over", data / half)
    before = contents(data)
    started = cluster.run("local", "start", "memory-0", check=False)
    assert f"memory-0/{half} is older than" in started.stderr and contents(data) == before

    shutil.rmtree(data / half)
    shutil.move(tmp_path / "current", data / half)
    cluster.start("memory-0")
    assert cluster.metrics("memory-0")[NOTICED] == 0
    assert everything(cluster.patient()) == rows


def test_journals_that_are_put_back_and_declared_are_a_loss_without_etcds_marks(cluster, tmp_path):
    def crash_all():
        for name in ("compute-0", "compute-1", *NAMES):
            cluster.kill(name)

    rows = fill_four_ranges(cluster)
    crash_all()
    for name in NAMES:
        shutil.copytree(cluster.dir / name / "journal", tmp_path / name)
    cluster.up()
    write(cluster.patient(), dict.fromkeys(rows, b"new"))
    crash_all()
    call_etcd(cluster, "deleterange", "journals")
    for name in NAMES:
        shutil.rmtree(cluster.dir / name / "journal")
        shutil.move(tmp_path / name, cluster.dir / name / "journal")
        (cluster.dir / name / "disk-replaced").touch()
    for name in (*NAMES, "compute-0", "compute-1"):
        cluster.start(name)
    assert [cluster.metrics(name)[NOTICED] for name in NAMES] == [1, 1, 1]
    wait_until_closed(cluster, "may have lost acknowledged writes")


@pytest.mark.parametrize("pattern", ["journal", "files", "journal/*", "journal/journal-*"])
def test_a_node_whose_folder_is_deleted_takes_its_copies_out_of_service(cluster, pattern):
    rows = fill_four_ranges(cluster)
    freeze(cluster, "memory-0")
    for path in list((cluster.dir / "memory-0").glob(pattern)):
        shutil.rmtree(path) if path.is_dir() else path.unlink()
    cluster.kill("memory-0", signal.SIGCONT)
    wait_until(lambda: "the disk of memory-0 has failed" in str(cluster.status()["problems"]))
    wait_until(lambda: cluster.metrics("memory-0")['weir_replica_copies{state="sound"}'] == 0)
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


def test_disks_that_are_mounted_over_running_nodes_reopen_their_ranges(cluster, tmp_path):
    rows = fill_four_ranges(cluster)
    cluster.down()
    for name in ("etcd-0", "compute-0", "compute-1", "memory-2"):
        cluster.start(name)
    start_on_empty_folders(cluster, NAMES[:2], tmp_path)
    wait_until_closed(cluster, "may have lost acknowledged writes")
    before = contents(*(tmp_path / name for name in NAMES[:2]))
    for name in NAMES[:2]:
        (cluster.dir / name).rename(tmp_path / f"under-{name}")
        (tmp_path / name).rename(cluster.dir / name)
    cluster.down()
    after = contents(*(cluster.dir / name for name in NAMES[:2]))
    assert sorted(after.values()) == sorted(before.values())
    cluster.up()
    assert everything(cluster.patient()) == rows


@pytest.mark.parametrize("release", ["0.1.0", "0.1.1"])
def test_disks_may_be_mounted_late_at_an_upgrade(new_cluster, tmp_path, release):
    cluster, late = new_cluster, MEMORY_NODES[:2]
    facts = unpack(RELEASED / release / "disk-stopped.tar.xz", cluster)
    start_on_empty_folders(cluster, late, tmp_path)
    bring_back(cluster, late, tmp_path)
    start(cluster)
    assert everything(cluster.patient()) == as_rows(facts["rows"])
    assert [cluster.metrics(name)[NOTICED] for name in late] == [0, 0]


@pytest.mark.parametrize("part", ["memory-0", "memory-0/journal"])
def test_a_disk_that_its_snapshot_stood_in_for_is_old_though_its_journal_is_longer(
        cluster, tmp_path, part):
    fill_four_ranges(cluster)
    cluster.kill("memory-0", signal.SIGTERM)
    shutil.copytree(cluster.dir / part, tmp_path / "snapshot")
    snapshot_end = marks(cluster)["memory-0"]["durable_end"]
    cluster.start("memory-0")
    cluster.wait_healthy()
    write(cluster.patient(), {b"key": b"small"})
    wait_until(lambda: marks(cluster)["memory-0"]["durable_end"] > snapshot_end)
    early_marks = call_etcd(cluster, "range", "journals")["kvs"]
    cluster.kill("memory-2")
    write(cluster.patient(), {b"key": bytes(50_000)})
    for name in ("compute-0", "compute-1", *NAMES[:2]):
        cluster.kill(name)
    for mark in early_marks:  # So the journal is ahead of its mark.
        post_to_etcd(cluster, "kv/put", {"key": mark["key"], "value": mark["value"]})

    def put_back(copy):
        shutil.move(tmp_path / copy, cluster.dir / part)
        if part != "memory-0":  # An older half alone is refused.
            (cluster.dir / "memory-0/disk-replaced").touch()

    shutil.move(cluster.dir / part, tmp_path / "crashed")
    put_back("snapshot")
    cluster.start("memory-0")
    cluster.kill("memory-0", signal.SIGTERM)
    shutil.rmtree(cluster.dir / part)
    put_back("crashed")
    cluster.start("memory-0")
    assert cluster.metrics("memory-0")[NOTICED] == 1

    shutil.rmtree(cluster.dir / "memory-1")
    for name in (*NAMES[1:], "compute-0", "compute-1"):
        cluster.start(name)
    wait_until_closed(cluster, "may have lost acknowledged writes")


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
