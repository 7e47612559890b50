"""Which faults leave a range open, and which close it, with real processes."""

import os
import shutil
import signal
from pathlib import Path

import pytest
import redis

from admin import (call_etcd, differences, everything, fill_four_ranges, starts, write,
                   write_without)
from closures import trust_disks
from patience import pipelined
from test_missed_joins import assert_asks_for_the_flag
from waiting import wait_until

MEMORY = ["memory-0", "memory-1", "memory-2"]


@pytest.fixture
def cluster(new_cluster):
    new_cluster.up(compute_args="--fixed-replicas")
    return new_cluster


def kill_all(cluster):
    for node in cluster.nodes():
        if node["role"] != "etcd" and cluster.running(node["name"]):
            cluster.kill(node["name"])


def remedies(cluster):
    return " ".join(problem["remedy"] for problem in cluster.status()["problems"])


def served(cluster):
    return [entry["owner"] is not None for entry in cluster.status()["ranges"]]


def sleep_through_a_split(cluster, size):
    """Leaves memory-1 frozen. Returns the rows, of which `size` bytes came before the split."""
    rows = {b"a": b"old", b"z": b"old"}
    write(cluster.redis(), rows)
    cluster.wait_healthy()
    cluster.kill("memory-1", signal.SIGSTOP)
    for _ in range(size // 2**20):
        rows |= {b"b%d" % number: os.urandom(2**16) for number in range(16)}
        write(cluster.redis(), rows)
    cluster.run("split", "m")
    return rows


def test_a_split_off_range_closes_when_the_two_disks_with_its_writes_are_wiped(cluster):
    rows = sleep_through_a_split(cluster, 0)
    cluster.kill("memory-2")
    cluster.kill("memory-1", signal.SIGCONT)
    write(cluster.redis(), {b"a": b"new", b"z": b"new"})
    kill_all(cluster)
    for name in MEMORY[:2]:
        shutil.rmtree(cluster.node(name)["data_dir"])
    cluster.up(check=False, timeout="3s")

    wait_until(lambda: any(problem["cause"].startswith("2 ranges")
                           and "memory-0 and memory-1 may have lost" in problem["cause"]
                           for problem in cluster.status()["problems"]))
    with pytest.raises(redis.ResponseError, match="BUSY"):
        cluster.redis().get("z")
    assert cluster.run("recover", "--accept-loss").stdout.count("Reopened") == 2
    cluster.wait_healthy()
    assert everything(cluster.redis()) == rows


@pytest.mark.parametrize("owners_die", [False, True])
def test_a_replica_that_slept_through_a_split_stands_in_for_a_dead_one(cluster, owners_die):
    """It misses more than the pools hold, so no peer can keep the log for it."""
    rows = sleep_through_a_split(cluster, 70 * 2**20)
    rows[b"z"] = b"new"
    write(cluster.redis(), rows)
    cluster.kill("memory-2")
    if owners_die:
        for name in ("compute-0", "compute-1"):
            cluster.kill(name)
            cluster.start(name)
    cluster.kill("memory-1", signal.SIGCONT)

    wait_until(lambda: all(served(cluster)))
    rows[b"y"] = b"later"
    write(cluster.redis(), {b"y": b"later"})
    assert everything(cluster.redis()) == rows


@pytest.mark.parametrize("fate", ["power cut", "dead", "frozen"])
def test_declaring_the_missing_node_lost_reopens_ranges_whose_other_copies_crashed(cluster, fate):
    rows = fill_four_ranges(cluster)
    cluster.wait_healthy()
    if fate == "power cut":
        kill_all(cluster)
        for name in ("memory-1", "memory-2", "compute-0", "compute-1"):
            cluster.start(name)
    else:
        cluster.kill("memory-0", signal.SIGKILL if fate == "dead" else signal.SIGSTOP)
        cluster.kill("memory-1")
        cluster.start("memory-1")
    wait_until(lambda: "node lost memory-0" in remedies(cluster) and not any(served(cluster)))
    assert "accept-loss" not in remedies(cluster)

    assert "accept-loss" not in cluster.run("node", "lost", "memory-0").stdout
    wait_until(lambda: all(served(cluster)))
    rows[b"a0"] = b"new"
    write(cluster.redis(), {b"a0": b"new"})
    assert everything(cluster.redis()) == rows

    if fate == "frozen":
        cluster.kill("memory-0")
    cluster.start("memory-0")
    cluster.wait_healthy()
    assert everything(cluster.redis(1)) == rows


@pytest.mark.parametrize("marks", ["kept", "deleted"])
def test_a_route_from_after_a_join_erases_no_restored_copy(cluster, tmp_path, marks):
    rows = fill_four_ranges(cluster)
    cluster.wait_healthy()
    cluster.down()
    for name in MEMORY:
        shutil.copytree(cluster.node(name)["data_dir"], tmp_path / name)
    cluster.up()
    pipelined(cluster.patient(), [("DEL", key) for key in rows if key.startswith(b"b")])
    wait_until(lambda: starts(cluster.status()) == [b"", b"c", b"d"], timeout=120)
    wait_until(lambda: len(call_etcd(cluster, "range", "ranges")["kvs"]) == 3)

    kill_all(cluster)
    if marks == "deleted":
        call_etcd(cluster, "deleterange", "journals")
    for name in MEMORY:
        shutil.rmtree(cluster.node(name)["data_dir"])
        shutil.move(tmp_path / name, cluster.node(name)["data_dir"])
    cluster.up(check=False, timeout="5s")

    if marks == "deleted":
        trust_disks(cluster)
    wait_until(lambda: cluster.status()["healthy"] or "accept-loss" in remedies(cluster))
    cluster.run("recover", "--accept-loss", "--no-unlisted-nodes")
    cluster.wait_healthy()
    assert everything(cluster.redis()) == rows


@pytest.mark.parametrize("routes", ["kept", "deleted"])
@pytest.mark.parametrize("upper_copy", ["kept", "deleted"])
def test_a_recovery_from_before_a_join_gives_every_key_a_range(cluster, tmp_path, upper_copy,
                                                               routes):
    rows = fill_four_ranges(cluster)
    cluster.wait_healthy()
    upper = cluster.status()["ranges"][1]["id"]
    empty_journals(cluster, rows)
    write_without(cluster, "memory-1", rows)
    folders = [Path(cluster.node(name)["data_dir"]) for name in MEMORY]
    cluster.kill("memory-0", signal.SIGTERM)
    shutil.copytree(folders[0], tmp_path / "before")
    cluster.start("memory-0")
    pipelined(cluster.patient(), [("DEL", key) for key in rows if key.startswith(b"b")])
    wait_until(lambda: starts(cluster.status()) == [b"", b"c", b"d"], timeout=120)
    wait_until(lambda: len(call_etcd(cluster, "range", "ranges")["kvs"]) == 3)

    kill_all(cluster)
    for folder in folders:
        shutil.rmtree(folder)
    shutil.move(tmp_path / "before", folders[0])
    if routes == "deleted":
        call_etcd(cluster, "deleterange", "ranges")
    if upper_copy == "deleted":
        for checkpoint in folders[0].glob(f"files/range-*{upper}"):
            checkpoint.unlink()
        rows = {key: rows[key] for key in rows if key[:1] != b"b"}
    cluster.up(check=False, timeout="3s")

    wait_until(lambda: "accept-loss" in remedies(cluster))
    # Without routes nothing shows that the upper copy is from before a join.
    needs_flag = upper_copy == "deleted" or routes == "kept"
    if needs_flag:
        assert_asks_for_the_flag(cluster)
    cluster.run("recover", "--accept-loss", *["--no-unlisted-nodes"] * needs_flag)
    cluster.wait_healthy()
    assert differences(everything(cluster.redis()), rows) == []
    write(cluster.redis(), {b"b0": b"new"})


def empty_journals(cluster, rows):
    """Until no journal has the splits of fill_four_ranges() any more."""
    for _ in range(20):
        rows[b"a0"] = rows[b"c0"] = os.urandom(2**18)
        # Writes to the last range could make the planner split it.
        write(cluster.redis(), {key: rows[key] for key in (b"a0", b"c0")})


def lose_routes_and_copies(cluster, holders):
    """Of four ranges, each of the given ones loses its copies on the given nodes."""
    rows = fill_four_ranges(cluster)
    cluster.wait_healthy()
    ranges = cluster.status()["ranges"]
    empty_journals(cluster, rows)
    for name in ("compute-0", "compute-1", *MEMORY):
        cluster.kill(name, signal.SIGTERM)
    call_etcd(cluster, "deleterange", "ranges")
    for index, names in holders.items():
        for name in names:
            folder = Path(cluster.node(name)["data_dir"])
            for checkpoint in folder.glob(f"files/range-*{ranges[index]['id']}"):
                checkpoint.unlink()
    cluster.up(check=False, timeout="3s")
    return rows


def test_one_recovery_fills_a_gap_and_reopens_the_range_above(cluster):
    rows = lose_routes_and_copies(cluster, {1: MEMORY, 2: MEMORY[:2]})
    wait_until(lambda: "accept-loss" in remedies(cluster) and served(cluster)[0])
    report = cluster.run("recover", "--accept-loss", "--no-unlisted-nodes").stdout
    above, gap = (line for line in report.splitlines() if line.startswith("Reopened"))
    assert "so it is empty" in gap and "may have lost writes" in above
    cluster.wait_healthy()
    assert everything(cluster.redis()) == {key: rows[key] for key in rows if key[:1] != b"b"}


def test_a_recovery_fails_while_a_silent_node_may_hold_keys_that_have_no_range(cluster):
    lose_routes_and_copies(cluster, {-1: MEMORY})
    wait_until(lambda: "accept-loss" in remedies(cluster) and all(served(cluster)[:3]))
    cluster.kill("memory-2", signal.SIGTERM)
    refusal = cluster.run("recover", "--accept-loss", check=False)
    assert refusal.returncode == 1 and "No range is closed" not in refusal.stdout
    assert "bring back memory-2" in refusal.stderr


def test_keys_of_which_no_copy_and_no_route_is_left_are_reported_and_start_empty(cluster):
    rows = lose_routes_and_copies(cluster, {-1: MEMORY})
    wait_until(lambda: "accept-loss" in remedies(cluster) and all(served(cluster)[:3]))
    report = cluster.run("recover", "--accept-loss", "--no-unlisted-nodes").stdout
    assert report.count("so it is empty") == 1
    cluster.wait_healthy()
    assert everything(cluster.redis()) == {key: rows[key] for key in rows if key < b"d"}
