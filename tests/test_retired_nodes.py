"""A node that took no part in a recovery never joins that cluster again with its data."""

import shutil
import signal

import pytest

from admin import call_etcd, everything
from closures import trust_disks
from conftest import managed_cluster
from interrupted_recovery import (FIRST_SET, SECOND_SET, expect_retired, give_up,
                                  lose_the_first_set, start_empty)
from network import Network
from released_folders import post, unpack
from test_etcd import replace_etcd
from test_promises import in_own_process
from test_recovery import ROWS, read, restart_once_it_has_ended, start_with_a_spare
from test_rival_histories import init_from, reopen
from test_upgrade import RELEASED, start
from waiting import wait_until


def back_up_etcd(cluster, folder):
    cluster.kill("etcd-0")
    shutil.copytree(cluster.node("etcd-0")["data_dir"], folder)
    cluster.start("etcd-0")


def declare_lost_again(cluster):
    """They have registered in the old etcd, and after a full stop no range opens without them."""
    for name in FIRST_SET:
        cluster.run("node", "lost", name)


def test_a_recovery_waits_for_the_word_on_a_silent_node_that_no_closed_range_needs(new_cluster):
    cluster = new_cluster
    start_with_a_spare(cluster)
    cluster.run("local", "add", "memory")
    cluster.kill("memory-4", signal.SIGTERM)
    give_up(cluster, FIRST_SET[:2])
    refusal = cluster.run("recover", "--accept-loss", check=False)
    assert refusal.returncode == 1 and "bring back memory-4," in refusal.stderr
    assert "Reopen" not in refusal.stdout + refusal.stderr
    cluster.start("memory-4")
    for name in ("compute-0", "compute-1"):
        cluster.kill(name, signal.SIGTERM)
    assert "no compute node answers" in cluster.run("recover", "--accept-loss", check=False).stderr
    # A refusal retires nobody.
    cluster.up()
    assert everything(cluster.patient()) == ROWS


def test_they_are_refused_while_all_that_took_part_are_away(new_cluster):
    cluster = new_cluster
    lose_the_first_set(cluster)
    reopen(cluster)
    cluster.patient().set("z", "new")
    for name in ("compute-0", *SECOND_SET):
        cluster.kill(name, signal.SIGTERM)
    for folder in ("ranges", "members", "journals"):
        call_etcd(cluster, "deleterange", folder)
    for name in FIRST_SET:
        expect_retired(cluster, name)
    assert not cluster.status()["nodes"]

    # Nodes that join on empty folders are named by no recovery, and must still be able to restart.
    for name in FIRST_SET:
        start_empty(cluster, name)
        cluster.kill(name)
    for name in (*FIRST_SET, *SECOND_SET, "compute-0"):
        cluster.start(name)
    trust_disks(cluster)
    assert cluster.patient().get("z") == b"new"


@pytest.mark.parametrize("first", [FIRST_SET, SECOND_SET], ids=["retired", "survivors"])
def test_an_etcd_from_before_the_recovery_keeps_them_only_until_a_survivor_starts(new_cluster,
                                                                                  tmp_path, first):
    cluster = new_cluster
    lose_the_first_set(cluster)
    back_up_etcd(cluster, tmp_path / "backup")
    reopen(cluster)
    cluster.patient().set("z", "new")
    cluster.down()
    replace_etcd(cluster, tmp_path / "backup")
    for name in ("etcd-0", *first):
        cluster.start(name)
    for name in SECOND_SET:
        cluster.start(name)
    wait_until(lambda: not any(map(cluster.running, FIRST_SET)))
    for name in FIRST_SET:
        expect_retired(cluster, name)
    if first == FIRST_SET:
        declare_lost_again(cluster)
    cluster.start("compute-0")
    trust_disks(cluster)
    assert cluster.patient().get("z") == b"new"


def with_survivors_that_lack_etcd(folder):
    network = Network()
    with managed_cluster(folder / "cluster") as cluster:
        lose_the_first_set(cluster)
        back_up_etcd(cluster, folder / "backup")
        reopen(cluster)
        cluster.patient().set("z", "new")
        cluster.kill("compute-0", signal.SIGTERM)
        network.cut(map(cluster.node, SECOND_SET), cluster.nodes("etcd"))
        replace_etcd(cluster, folder / "backup")
        for name in ("etcd-0", *FIRST_SET, "compute-1"):
            cluster.start(name)
        wait_until(lambda: cluster.metrics("compute-1")["weir_planner_looks_total"] >= 10)
        assert read(cluster.redis(1)) is None, "the retired nodes answered"
        network.heal()
        restart_once_it_has_ended(cluster, "compute-1")
        assert cluster.patient(1).get("z") == b"new"


def test_retired_nodes_are_not_served_from_a_restored_etcd_while_a_survivor_answers(tmp_path):
    in_own_process(with_survivors_that_lack_etcd, tmp_path)


def test_retired_nodes_are_not_served_from_a_restored_etcd_that_lists_a_silent_survivor(
        new_cluster, tmp_path):
    cluster = new_cluster
    lose_the_first_set(cluster)
    back_up_etcd(cluster, tmp_path / "backup")
    reopen(cluster)
    cluster.patient().set("z", "new")
    cluster.down()
    replace_etcd(cluster, tmp_path / "backup")
    for name in ("etcd-0", *FIRST_SET, "compute-0"):
        cluster.start(name)
    cluster.run("recover", "--trust-disks")
    wait_until(lambda: cluster.metrics("compute-0")["weir_planner_looks_total"] >= 10)
    assert read(cluster.redis()) is None, "the retired nodes answered"
    for name in SECOND_SET:
        cluster.start(name)
    wait_until(lambda: not any(map(cluster.running, FIRST_SET)))
    declare_lost_again(cluster)
    restart_once_it_has_ended(cluster, "compute-0")
    trust_disks(cluster)
    assert cluster.patient().get("z") == b"new"


def test_their_keys_can_be_dumped_beside_an_etcd_of_their_own(new_cluster):
    cluster = new_cluster
    lose_the_first_set(cluster)
    reopen(cluster)
    cluster.down()
    init_from(cluster, FIRST_SET[0])
    for name in (*FIRST_SET, "compute-0"):
        cluster.start(name)
    trust_disks(cluster)
    assert cluster.patient().get("z") == b"old"


def test_the_end_of_an_upgrade_retires_the_nodes_that_are_declared_lost(new_cluster):
    cluster = new_cluster
    unpack(RELEASED / "0.4.1/disk-stopped.tar.xz", cluster)
    start(cluster)
    cluster.run("local", "add", "memory")
    give_up(cluster, ("memory-0",))
    assert "memory-0 is declared lost" in cluster.run("upgrade", "finish").stdout
    expect_retired(cluster, "memory-0")
    record = post(cluster, "range", key="/weir/cluster")["kvs"]
    assert "already" in cluster.run("upgrade", "finish").stdout
    assert post(cluster, "range", key="/weir/cluster")["kvs"] == record
    cluster.kill("memory-3")
    cluster.start("memory-3")
    cluster.wait_healthy()
