"""Writes that only two copies hold, and whose disks then go back to just before them."""

import shutil
import signal

import pytest
import redis

from admin import owner_of
from journal_folders import freeze
from test_clean_stops import NAMES
from waiting import wait_until


def outcome(cluster):
    status = cluster.status()
    if "may have lost acknowledged writes" in str(status["problems"]):
        return "closed"
    return status["healthy"] and cluster.patient().get("key").decode()


@pytest.mark.parametrize("ack", ["disk", "memory"])
def test_two_disks_that_go_back_while_the_third_copy_is_away_are_noticed(
        new_cluster, tmp_path, ack):
    cluster = new_cluster
    cluster.up(ack=ack)
    cluster.patient().set("key", "old")
    # Under --ack memory, only the disk of a clean stop does not show a loss by itself.
    for name in NAMES if ack == "memory" else NAMES[2:]:
        cluster.kill(name, signal.SIGTERM)
    for name in NAMES[:2]:
        if ack == "disk":
            freeze(cluster, name)
        shutil.copytree(cluster.dir / name, tmp_path / name)
    for name in NAMES[:2]:
        if ack == "disk":
            cluster.kill(name, signal.SIGCONT)
        else:
            cluster.start(name)
    cluster.patient().set("key", "new")
    for name in (*NAMES[:2], "compute-0", "compute-1"):
        cluster.kill(name)
    for name in NAMES[:2]:
        shutil.rmtree(cluster.dir / name)
        shutil.move(tmp_path / name, cluster.dir / name)
    for name in (*NAMES, "compute-0", "compute-1"):
        cluster.start(name)
    assert wait_until(lambda: outcome(cluster)) == "closed"


def refusal(cluster):
    with pytest.raises(redis.ResponseError) as error:
        cluster.redis().set("other", "new")
    return str(error.value)


@pytest.mark.long_lease
def test_without_the_third_copy_and_etcd_writes_are_refused_and_reads_go_on(cluster):
    cluster.patient().set("key", "old")
    cluster.kill("etcd-0")
    cluster.kill("memory-2")
    wait_until(lambda: refusal(cluster).startswith("BUSY"))
    assert cluster.patient().get("key") == b"old"
    assert "take no writes" in str(cluster.status()["problems"])
    cluster.start("etcd-0")
    cluster.patient().set("key", "new")


def test_without_the_third_copy_and_etcd_an_owner_that_stalls_keeps_its_range(new_cluster):
    def lapses():
        return min(cluster.metrics(name)["weir_lease_lapses_total"] for name in NAMES[:2])

    cluster = new_cluster
    cluster.up(compute_args="--lease-timeout=3s")
    cluster.patient().set("key", "old")
    owner = wait_until(lambda: owner_of(cluster.status(), b"key"))
    cluster.kill("etcd-0")
    cluster.kill("memory-2")
    wait_until(lambda: refusal(cluster).startswith("BUSY"))
    before = lapses()
    cluster.kill(owner, signal.SIGSTOP)
    try:
        wait_until(lambda: lapses() > before)
    finally:
        cluster.kill(owner, signal.SIGCONT)
    assert cluster.patient().get("key") == b"old"
