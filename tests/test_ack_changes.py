"""A change of --ack, which takes an empty etcd and a restart of every node."""

import json
import os
import shutil
import signal
from unittest import mock

import pytest

from admin import call_etcd, everything
from closures import trust_disks
from journal_folders import start_with_journal_folder
from preload import preload
from released_folders import HAS_JOURNAL_FOLDER, MEMORY_NODES, as_rows, unpack
from test_upgrade import RELEASED
from waiting import wait_until

MEMORY = ["memory-0", "memory-1", "memory-2"]


def change_to_ack_disk(cluster):
    cluster.kill("etcd-0")
    shutil.rmtree(cluster.node("etcd-0")["data_dir"])
    layout = json.loads((cluster.dir / "cluster.json").read_text())
    layout["settings"]["ack"] = "disk"
    (cluster.dir / "cluster.json").write_text(json.dumps(layout))
    cluster.start("etcd-0")


def test_a_compute_node_that_was_left_running_waits_for_the_disks(new_cluster, tmp_path):
    cluster = new_cluster
    cluster.up(ack="memory", compute=1)
    cluster.kill("compute-0", signal.SIGSTOP)
    for name in MEMORY:
        cluster.kill(name, signal.SIGTERM)
    change_to_ack_disk(cluster)
    # A kill then loses what has waited for a commit.
    with mock.patch.dict(os.environ, WEIR_TEST_SYNC_TIME="0.1"):
        preload("slow_disk", tmp_path)
        for name in MEMORY:
            cluster.start(name)
    cluster.kill("compute-0", signal.SIGCONT)
    trust_disks(cluster)

    rows = {b"%d" % number: b"saved" for number in range(10)}
    client = cluster.patient()
    for key, value in rows.items():
        client.set(key, value)
    for name in ["compute-0", *MEMORY]:
        cluster.kill(name, signal.SIGSTOP)
    for name in ["compute-0", *MEMORY]:
        cluster.kill(name)
    cluster.up()
    assert everything(cluster.redis()) == rows


def test_the_status_lists_a_compute_node_that_was_left_running(new_cluster):
    cluster = new_cluster
    cluster.up(ack="memory", compute=1)
    cluster.kill("compute-0", signal.SIGSTOP)
    for name in MEMORY:
        cluster.kill(name, signal.SIGTERM)
    change_to_ack_disk(cluster)
    for name in MEMORY:
        cluster.start(name)
    cluster.kill("compute-0", signal.SIGCONT)
    wait_until(lambda: "compute-0" in [node["name"] for node in cluster.status()["nodes"]])
    trust_disks(cluster)
    cluster.wait_healthy()
    assert cluster.status()["ack"] == "disk"


@pytest.mark.parametrize("release", ["0.1.0", "0.1.1"])
def test_the_crash_of_a_release_that_left_no_record_of_its_ack_is_a_loss(new_cluster, release):
    cluster = new_cluster
    unpack(RELEASED / release / "memory-stopped.tar.xz", cluster)
    for name in MEMORY_NODES:
        (cluster.dir / name / "files/node-stopped-cleanly").unlink()
    change_to_ack_disk(cluster)
    start_with_journal_folder(cluster, HAS_JOURNAL_FOLDER)
    for name in {*MEMORY_NODES, "compute-0"} - {HAS_JOURNAL_FOLDER}:
        cluster.start(name)
    for name in MEMORY_NODES:
        assert cluster.metrics(name)["weir_replica_losses_noticed_total"] == 1
    wait_until(lambda: "may have lost acknowledged writes" in str(cluster.status()["problems"]))


def lose_marks(cluster):
    call_etcd(cluster, "deleterange", "journals")


@pytest.mark.parametrize("archive, mishap", [("0.1.0/disk-killed", lose_marks),
                                             ("0.1.0/memory-stopped", change_to_ack_disk),
                                             ("0.1.2/disk-killed", change_to_ack_disk)])
def test_no_loss_is_assumed_where_anything_rules_it_out(new_cluster, archive, mishap):
    facts = unpack(RELEASED / f"{archive}.tar.xz", new_cluster)
    mishap(new_cluster)
    start_with_journal_folder(new_cluster, HAS_JOURNAL_FOLDER)
    for name in {*MEMORY_NODES, "compute-0", "compute-1"} - {HAS_JOURNAL_FOLDER}:
        new_cluster.start(name)
    trust_disks(new_cluster)
    new_cluster.wait_healthy()
    assert everything(new_cluster.redis()).items() >= as_rows(facts["rows"]).items()
