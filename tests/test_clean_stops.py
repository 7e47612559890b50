"""Memory nodes that keep their votes across a clean stop, by a token that works once."""

import base64
import json
import shutil
import signal

import pytest
import redis

from admin import call_etcd, everything, fill_four_ranges, write
from waiting import wait_until

NAMES = ["memory-0", "memory-1", "memory-2"]
RESUMED = "weir_replica_resumptions_total"


def marks(cluster):
    pairs = call_etcd(cluster, "range", "journals").get("kvs", [])
    return {base64.b64decode(pair["key"]).decode().rpartition("/")[2]:
            json.loads(base64.b64decode(pair["value"])) for pair in pairs}


def restart_compute_nodes(cluster):
    for node in cluster.nodes("compute"):
        cluster.kill(node["name"])
        cluster.start(node["name"])


def check_open(cluster, rows):
    wait_until(lambda: all(entry["owner"] for entry in cluster.status()["ranges"]))
    assert everything(cluster.redis()) == rows
    rows.update(dict.fromkeys(rows, rows[b"a0"] + b"+"))
    write(cluster.redis(), rows)


@pytest.mark.parametrize("ack", ["disk", "memory"])
def test_ranges_stay_open_with_one_node_dead_and_the_others_stopped_and_started(new_cluster, ack):
    cluster = new_cluster
    cluster.up(ack=ack)
    rows = fill_four_ranges(cluster)
    cluster.wait_healthy()
    cluster.kill("memory-0")
    for name in ("memory-1", "memory-2", "memory-1"):
        cluster.kill(name, signal.SIGTERM)
        cluster.start(name)
        check_open(cluster, rows)
    restart_compute_nodes(cluster)
    check_open(cluster, rows)


def test_a_disk_that_was_copied_at_a_clean_stop_resumes_only_once(cluster, tmp_path):
    rows = fill_four_ranges(cluster)
    cluster.wait_healthy()
    # With no owner the journal stands still, so only the token tells the copy from the disk.
    cluster.kill("compute-0")
    cluster.kill("compute-1")
    cluster.kill("memory-0")
    cluster.kill("memory-1", signal.SIGTERM)
    assert "token" in marks(cluster)["memory-1"]
    folder = cluster.node("memory-1")["data_dir"]
    shutil.copytree(folder, tmp_path / "copy")
    cluster.start("memory-1")
    assert cluster.metrics("memory-1")[RESUMED] == 1
    assert "token" not in marks(cluster)["memory-1"]

    cluster.kill("memory-1")
    shutil.rmtree(folder)
    shutil.move(tmp_path / "copy", folder)
    for name in ("memory-1", "compute-0", "compute-1"):
        cluster.start(name)
    page = cluster.metrics("memory-1")
    assert page[RESUMED] == 0 and page["weir_replica_journal_gaps_total"] == 0
    with pytest.raises(redis.ResponseError, match="BUSY"):
        cluster.redis().get("a0")
    cluster.start("memory-0")
    check_open(cluster, rows)


def test_a_start_on_an_empty_disk_spends_the_token_too(cluster, tmp_path):
    cluster.wait_healthy()
    cluster.kill("memory-1", signal.SIGTERM)
    assert "token" in marks(cluster)["memory-1"]
    shutil.rmtree(cluster.node("memory-1")["data_dir"])
    cluster.start("memory-1")
    assert "token" not in marks(cluster)["memory-1"]
    assert cluster.metrics("memory-1")[RESUMED] == 0


def test_every_node_resumes_after_local_down(cluster):
    cluster.wait_healthy()
    cluster.down()
    cluster.up()
    assert [cluster.metrics(name)[RESUMED] for name in NAMES] == [1, 1, 1]
