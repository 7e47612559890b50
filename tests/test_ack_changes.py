"""A change of --ack, which takes an empty etcd and a restart of every node."""

import json
import os
import shutil
import signal
from unittest import mock

from admin import everything
from preload import preload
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
    cluster.wait_healthy()
    assert cluster.status()["ack"] == "disk"
