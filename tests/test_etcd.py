"""etcd down, frozen, restarted, wiped and wound back, with real processes."""

import base64
import contextlib
import json
import os
import shutil
import signal
import time
from unittest import mock

import pytest

from admin import (call_etcd, everything, fill_four_ranges, owners, post_to_etcd, starts, write,
                   writer)
from closures import up_on_trust
from cluster import weir
from preload import preload
from waiting import wait_until


def copy_etcd(cluster, folder):
    cluster.kill("etcd-0")
    shutil.copytree(cluster.node("etcd-0")["data_dir"], folder)
    cluster.start("etcd-0")
    wait_for_map(cluster)


def replace_etcd(cluster, copy):
    """Leaves it stopped, with the copy's data if there is a copy and otherwise with none."""
    if cluster.running("etcd-0"):
        cluster.kill("etcd-0")
    shutil.rmtree(cluster.node("etcd-0")["data_dir"])
    if copy.exists():
        shutil.copytree(copy, cluster.node("etcd-0")["data_dir"])


def read_map(cluster):
    entries = call_etcd(cluster, "range", "ranges").get("kvs", [])
    return [json.loads(base64.b64decode(entry["value"])) for entry in entries]


def layout(ranges, fields=("id", "start_hex", "end_hex", "replicas")):
    return sorted([entry[field] for field in fields] for entry in ranges)


def wait_for_map(cluster):
    """Returns the status, once it is healthy and etcd's range map says the same."""
    fields = ("id", "start_hex", "end_hex", "replicas", "epoch")

    def rebuilt():
        status = cluster.status()
        with contextlib.suppress(OSError):
            same = layout(read_map(cluster), fields) == layout(status["ranges"], fields)
            return status["healthy"] and status["planner"] and same and status

    return wait_until(rebuilt)


def discards(cluster):
    return sum(cluster.metrics(node["name"])["weir_replica_discards_total"]
               for node in cluster.nodes("memory") if cluster.running(node["name"]))


@pytest.mark.parametrize("restart_all", [False, True], ids=["running", "cold"])
@pytest.mark.parametrize("fate", ["wiped", "wound back"])
def test_etcd_forgets_splits_and_a_replacement(new_cluster, tmp_path, fate, restart_all):
    cluster = new_cluster
    cluster.up(compute_args="--fixed-replicas")
    if fate == "wound back":
        copy_etcd(cluster, tmp_path / "etcd")
    rows = fill_four_ranges(cluster)
    cluster.run("local", "add", "memory")
    cluster.kill("memory-0")
    cluster.run("node", "lost", "memory-0")
    rows = dict.fromkeys(rows, b"newer than memory-0")
    write(cluster.redis(), rows)
    before = wait_for_map(cluster)

    if restart_all:
        cluster.down()
        replace_etcd(cluster, tmp_path / "etcd")
        assert up_on_trust(cluster)
    else:
        with writer(cluster.redis(0)) as acknowledged:
            replace_etcd(cluster, tmp_path / "etcd")
            cluster.start("etcd-0")
            wait_for_map(cluster)
        rows |= acknowledged
        assert discards(cluster) == 0
        cluster.start("memory-0")
    wait_until(lambda: cluster.metrics("memory-0")["weir_replica_discards_total"] == 4)
    after = wait_for_map(cluster)
    assert discards(cluster) == 4
    assert after["cluster_id"] == before["cluster_id"]
    assert layout(after["ranges"]) == layout(before["ranges"])
    assert everything(cluster.redis(0)) == everything(cluster.redis(1)) == rows


def test_nodes_register_again_although_their_clocks_were_set_back(new_cluster, tmp_path):
    with mock.patch.dict(os.environ):
        preload("skewed_clock", tmp_path)
        new_cluster.up()
    before = wait_for_map(new_cluster)
    replace_etcd(new_cluster, tmp_path / "nothing")
    new_cluster.start("etcd-0")
    wait_until(lambda: len(call_etcd(new_cluster, "range", "live").get("kvs", []))
               == len(before["nodes"]))
    assert layout(wait_for_map(new_cluster)["ranges"]) == layout(before["ranges"])


def test_an_old_etcd_that_calls_a_member_lost_frees_nothing(cluster, tmp_path):
    rows = fill_four_ranges(cluster)
    cluster.kill("memory-0")
    cluster.run("node", "lost", "memory-0")
    cluster.kill("etcd-0")
    shutil.copytree(cluster.node("etcd-0")["data_dir"], tmp_path / "etcd")
    cluster.start("etcd-0")
    cluster.start("memory-0")
    before = wait_for_map(cluster)

    replace_etcd(cluster, tmp_path / "etcd")
    cluster.start("etcd-0")
    after = wait_for_map(cluster)
    assert not any(node["lost"] for node in after["nodes"])
    assert layout(after["ranges"]) == layout(before["ranges"])
    assert discards(cluster) == 0
    assert everything(cluster.redis()) == rows


@pytest.mark.parametrize("ack", ["disk", "memory"])
def test_a_node_that_dies_while_etcd_is_down_is_replaced(new_cluster, ack):
    def is_replaced():
        return all(victim not in entry["replicas"] for entry in cluster.status()["ranges"])

    def is_ordered():
        return any("is to be kept on" in log.read_text()
                   for log in cluster.dir.glob("logs/compute-*.log"))

    cluster = new_cluster
    # Under --ack disk, a take-over after a stall would wait for etcd, as the new copy does.
    cluster.up(memory=4, ack=ack,
               compute_args="--replace-after=2s --fixed-replicas --lease-timeout=60s")
    rows = fill_four_ranges(cluster)
    victim = wait_for_map(cluster)["ranges"][0]["replicas"][0]
    cluster.kill("etcd-0")
    cluster.kill(victim)
    wait_until(is_replaced if ack == "memory" else is_ordered)
    assert everything(cluster.redis()) == rows
    cluster.start("etcd-0")
    wait_until(is_replaced)
    wait_for_map(cluster)
    assert everything(cluster.redis()) == rows


def test_requests_go_on_without_etcd_and_a_wiped_one_is_refilled(cluster):
    rows = fill_four_ranges(cluster)
    before = cluster.status()
    cluster.kill("etcd-0")
    assert "cannot reach etcd" in cluster.run("split", "x", check=False).stderr
    meanwhile = cluster.status()
    assert starts(meanwhile) == starts(before)
    assert "cannot reach etcd" in meanwhile["problems"][0]["cause"]
    time.sleep(4)  # Longer than a compute node's lease.
    rows = dict.fromkeys(rows, b"new")
    write(cluster.redis(0), rows)
    assert everything(cluster.redis(1)) == rows

    shutil.rmtree(cluster.node("etcd-0")["data_dir"])
    cluster.start("etcd-0")
    endpoint = cluster.node("etcd-0")["address"]
    wait_until(lambda: "Healthy: 5 of 5" in weir(
        "status", "--etcd-endpoints", endpoint, check=False).stdout)
    after = cluster.status()
    assert (after["cluster_id"], starts(after)) == (before["cluster_id"], starts(before))
    assert everything(cluster.redis(0)) == rows


def test_all_nodes_return_to_an_etcd_whose_keys_were_deleted(cluster):
    post_to_etcd(cluster, "kv/deleterange", {"key": "AA==", "range_end": "AA=="})
    wait_until(lambda: "Healthy: 5 of 5" in weir(
        "status", "--etcd-endpoints", cluster.node("etcd-0")["address"], check=False).stdout)


def test_a_dead_owner_is_replaced_while_etcd_is_down(new_cluster):
    cluster = new_cluster
    cluster.up(compute=3)
    victim, bystander = sorted({0, 1, 2} - {int(cluster.status()["planner"][-1])})
    cluster.run("move", "key", f"compute-{victim}")
    cluster.patient(bystander).set("key", "value")
    cluster.kill("etcd-0")
    cluster.kill(f"compute-{victim}")
    assert cluster.patient(bystander).get("key") == b"value"


def test_a_frozen_etcd_member_is_passed_over(new_cluster):
    cluster = new_cluster
    cluster.up(etcd=3)
    fill_four_ranges(cluster)
    victim = cluster.status()["planner"]
    cluster.kill("etcd-0", signal.SIGSTOP)
    cluster.kill(victim)
    wait_until(lambda: owners(cluster) == {f"compute-{1 - int(victim[-1])}": 4})
    cluster.kill("etcd-0", signal.SIGCONT)


def test_a_planner_stays_in_office_until_another_is_elected(new_cluster):
    new_cluster.up(compute=1)
    key = base64.b64encode(b"/weir/planner").decode()
    for _ in range(3):
        post_to_etcd(new_cluster, "kv/deleterange", {"key": key})
        wait_until(lambda: new_cluster.status()["planner"])
    assert "no longer the planner" not in (new_cluster.dir / "logs/compute-0.log").read_text()
