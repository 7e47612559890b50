"""What a memory node notices about its own disks when it starts."""

import contextlib
import json
import shutil
import signal
from pathlib import Path

import pytest
import redis

from admin import call_etcd, everything, fill_four_ranges, write
from closures import wait_until_closed
from journal_folders import journal_folder, start_with_journal_folder
from released_folders import post
from test_clean_stops import NAMES, marks
from test_damage import without_tails
from waiting import wait_until

NOTICED = "weir_replica_losses_noticed_total"
MARK = "/weir/journals/memory-1"


def files(cluster, name, pattern):
    return set(Path(cluster.node(name)["data_dir"]).glob(f"files/{pattern}"))


def kill_compute_nodes(cluster):
    for node in cluster.nodes("compute"):
        cluster.kill(node["name"])


def test_sorted_files_stay_when_both_files_of_their_checkpoint_are_missing(cluster):
    rows = fill_four_ranges(cluster)
    rows |= {b"a/%d" % number: bytes(1000) for number in range(600)}
    write(cluster.redis(), rows)
    wait_until(lambda: files(cluster, "memory-1", "sorted-*"))
    kill_compute_nodes(cluster)
    cluster.kill("memory-1", signal.SIGTERM)
    sorted_files = files(cluster, "memory-1", "sorted-*")
    for path in files(cluster, "memory-1", "range-*"):
        path.unlink()
    shutil.rmtree(cluster.dir / "memory-1/journal")  # Or it would make the ranges anew.
    (cluster.dir / "memory-1/disk-replaced").touch()
    cluster.start("memory-1")
    assert sorted_files and files(cluster, "memory-1", "sorted-*") == sorted_files

    cluster.up()
    assert everything(cluster.redis()) == rows
    wait_until(lambda: not files(cluster, "memory-1", "sorted-*") & sorted_files)


def test_old_data_folders_beside_current_journals_close_their_ranges(new_cluster, tmp_path):
    def start_all():
        cluster.start("etcd-0")
        for name in NAMES:
            start_with_journal_folder(cluster, name)
        for node in cluster.nodes("compute"):
            cluster.start(node["name"])

    def pushed_out_of_the_journals():
        write(cluster.redis(), {b"d/%d" % number: bytes(100_000) for number in range(5)})
        with contextlib.suppress(FileNotFoundError):
            return not any(b"a later value" in without_tails(path) for name in NAMES
                           for path in journal_folder(cluster, name).glob("journal/journal-*"))

    cluster = new_cluster
    cluster.up(memory_args="--poison --journal-size=4MiB")
    rows = fill_four_ranges(cluster)
    cluster.down()
    for name in NAMES:
        journal_folder(cluster, name).mkdir()
        shutil.move(cluster.dir / name / "journal", journal_folder(cluster, name))
        shutil.copytree(cluster.dir / name, tmp_path / name)
    start_all()
    cluster.patient().set("a0", "a later value")
    cluster.wait_healthy()
    wait_until(pushed_out_of_the_journals)
    cluster.down()
    for name in NAMES:
        shutil.rmtree(cluster.dir / name)
        shutil.move(tmp_path / name, cluster.dir / name)
        (cluster.dir / name / "disk-replaced").touch()  # Or the node refuses to start.
    start_all()

    wait_until_closed(cluster, "may have lost acknowledged writes")
    with pytest.raises(redis.ResponseError, match="BUSY"):
        cluster.redis().get("a0")
    assert [cluster.metrics(name)[NOTICED] for name in NAMES] == [1, 1, 1]
    cluster.run("recover", "--accept-loss")
    cluster.wait_healthy()
    assert cluster.patient().get("b0") == rows[b"b0"]


def test_a_mark_that_cannot_be_read_stops_the_start_and_spends_nothing(cluster):
    cluster.wait_healthy()
    cluster.kill("memory-1", signal.SIGTERM)
    good = json.dumps(marks(cluster)["memory-1"])
    for value, advice in [(good[:-5], "delete that key"), ('{"version": 9}', "a newer release")]:
        post(cluster, "put", key=MARK, value=value)
        done = cluster.run("local", "start", "memory-1", check=False)
        assert done.returncode != 0 and advice in done.stderr
    post(cluster, "put", key=MARK, value=good)
    cluster.start("memory-1")
    assert cluster.metrics("memory-1")["weir_replica_resumptions_total"] == 1


def test_an_idle_node_writes_its_mark_again_when_etcd_loses_it_or_goes_back(cluster):
    cluster.wait_healthy()
    kill_compute_nodes(cluster)
    cluster.kill("memory-1", signal.SIGTERM)
    stopped = marks(cluster)["memory-1"]
    cluster.start("memory-1")

    def is_current():
        mark = marks(cluster).get("memory-1", {})
        return mark.get("durable_end", 0) >= stopped["durable_end"] > 0 and "token" not in mark

    call_etcd(cluster, "deleterange", "journals")
    wait_until(is_current)
    for old in (stopped, {**stopped, "durable_end": 1}):
        post(cluster, "put", key=MARK, value=json.dumps(old))
        wait_until(is_current)
