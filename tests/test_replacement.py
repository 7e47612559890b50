"""Replacing memory nodes, `weir node lost`, and reopening ranges, with real processes."""

import shutil
import signal

import pytest
import redis

from admin import everything, fill_four_ranges, write, writer
from closures import up_on_trust, wait_until_closed
from waiting import wait_until

# Added nodes stay spares, so that each test knows where the copies are.
FIXED = "--fixed-replicas"


def sets(cluster):
    return {frozenset(int(name[-1]) for name in entry["replicas"])
            for entry in cluster.status()["ranges"]}


def wait_for_set(cluster, *numbers):
    wait_until(lambda: sets(cluster) == {frozenset(numbers)})
    cluster.wait_healthy()


def wait_until_freed(cluster, name):
    wait_until(lambda: any(node["name"] == name and node["up"] and node["ranges"] == 0
                           for node in cluster.status()["nodes"]))


@pytest.fixture
def cluster(new_cluster):
    new_cluster.up(compute_args=FIXED)
    return new_cluster


def start_with_spares(cluster, count, compute_args=""):
    """Returns the rows of four ranges, all on the first three memory nodes."""
    cluster.up(compute_args=f"{FIXED} {compute_args}")
    rows = fill_four_ranges(cluster)
    for _ in range(count):
        cluster.run("local", "add", "memory")
    wait_for_set(cluster, 0, 1, 2)
    return rows


@pytest.mark.parametrize("number", [signal.SIGKILL, signal.SIGSTOP], ids=["killed", "frozen"])
def test_a_node_that_stays_away_is_replaced_and_freed_on_its_return(new_cluster, number):
    cluster = new_cluster
    rows = start_with_spares(cluster, 1, compute_args="--replace-after=2s")
    with writer(cluster.redis(0)) as acknowledged:
        cluster.kill("memory-1", number)
        cluster.run("split", "k")
        wait_for_set(cluster, 0, 2, 3)
        if number == signal.SIGKILL:
            cluster.start("memory-1")
        else:
            cluster.kill("memory-1", signal.SIGCONT)
        wait_until_freed(cluster, "memory-1")
    cluster.wait_healthy()

    # Only the new copy is left of those that took the writes.
    cluster.down()
    for name in ("memory-0", "memory-2"):
        shutil.rmtree(cluster.node(name)["data_dir"])
    cluster.up(check=False, timeout="3s")
    wait_until(lambda: "Reopened" in cluster.run("recover", "--accept-loss").stdout)
    cluster.wait_healthy()
    assert everything(cluster.redis(1)) == rows | acknowledged


def test_every_node_can_be_lost_in_turn(new_cluster):
    cluster = new_cluster
    rows = start_with_spares(cluster, 0)
    with writer(cluster.redis(0)) as acknowledged:
        for number in range(3):
            cluster.run("local", "add", "memory")
            cluster.kill(f"memory-{number}")
            report = cluster.run("node", "lost", f"memory-{number}").stdout
            assert f"No range needs memory-{number} any more" in report
            wait_for_set(cluster, number + 1, number + 2, number + 3)
    assert cluster.status()["problems"] == []

    # The three that return make a whole set of old copies, which nobody may serve.
    cluster.down()
    cluster.up()
    for number in range(3):
        wait_until_freed(cluster, f"memory-{number}")
    wait_for_set(cluster, 3, 4, 5)
    assert not any(node["lost"] for node in cluster.status()["nodes"])
    assert everything(cluster.redis(1)) == rows | acknowledged


def test_node_lost_says_what_is_wrong_or_missing(cluster):
    rows = fill_four_ranges(cluster)
    for name, cause in [("memory-9", "no node named"), ("memory-1", "answers; stop it")]:
        refusal = cluster.run("node", "lost", name, check=False)
        assert refusal.returncode == 1 and cause in refusal.stderr
    cluster.kill("memory-1")
    assert "weir local add memory" in cluster.run("node", "lost", "memory-1").stdout
    assert "weir local add memory" in cluster.run("status").stdout
    assert not cluster.status()["healthy"]
    cluster.run("local", "add", "memory")
    wait_for_set(cluster, 0, 2, 3)

    cluster.kill("compute-1", signal.SIGSTOP)
    assert "No range needs compute-1" in cluster.run("node", "lost", "compute-1").stdout
    wait_until(lambda: cluster.status()["problems"] == [])
    assert everything(cluster.redis(0)) == rows
    cluster.kill("compute-1", signal.SIGCONT)
    wait_until(lambda: cluster.status()["nodes"][1]["up"])
    assert everything(cluster.redis(1)) == rows


def test_a_replacement_outlasts_the_compute_nodes(new_cluster):
    cluster = new_cluster
    rows = start_with_spares(cluster, 1, compute_args="--replace-after=1s")
    more = {b"e%d" % i: bytes([i % 256]) * 10000 for i in range(1000)}
    write(cluster.redis(), more)
    cluster.kill("memory-0")
    wait_until(lambda: any(node["name"] == "memory-3" and node["ranges"] > 0
                           for node in cluster.status()["nodes"]))
    for action in (cluster.kill, cluster.start):
        for name in ("compute-0", "compute-1"):
            action(name)
    wait_for_set(cluster, 1, 2, 3)
    assert everything(cluster.redis()) == rows | more


@pytest.mark.parametrize("spare_count", [0, 1])
def test_a_restart_while_the_third_is_gone_needs_the_operator(new_cluster, spare_count):
    cluster = new_cluster
    rows = start_with_spares(cluster, spare_count)
    cluster.kill("memory-0")
    cluster.kill("memory-1")
    cluster.start("memory-1")
    wait_until_closed(cluster, "memory-1 restarted, memory-0 is out of service",
                      "node lost memory-0")
    assert "bring back memory-0" in cluster.run("recover", "--accept-loss", check=False).stderr
    cluster.run("node", "lost", "memory-0")
    assert everything(cluster.patient()) == rows

    rows = dict.fromkeys(rows, b"new")
    write(cluster.redis(), rows)
    cluster.start("memory-0")
    wait_for_set(cluster, 1, 2, 3 if spare_count else 0)
    assert everything(cluster.redis(1)) == rows


def test_a_lone_survivor_is_reopened_on_a_full_set(cluster):
    rows = fill_four_ranges(cluster)
    cluster.wait_healthy()
    for name in ("memory-0", "memory-2"):
        cluster.kill(name)
    for name in ("memory-0", "memory-2"):
        assert "recover --accept-loss" in cluster.run("node", "lost", name).stdout
    wait_until_closed(cluster, "memory-0 is lost, memory-2 is lost")
    assert "weir local add" in cluster.run("recover", "--accept-loss", check=False).stderr
    for _ in range(2):
        cluster.run("local", "add", "memory")
    assert cluster.run("recover", "--accept-loss").stdout.count("Reopened") == 4
    wait_for_set(cluster, 1, 3, 4)
    assert everything(cluster.redis()) == rows


def test_a_survivor_from_before_a_split_leaves_the_upper_range_alone(new_cluster):
    cluster = new_cluster
    cluster.up(compute_args=FIXED)
    write(cluster.redis(), {b"a": b"old", b"z": b"old"})
    cluster.wait_healthy()
    cluster.kill("memory-0", signal.SIGTERM)
    cluster.run("split", "m")
    write(cluster.redis(), {b"z": b"new"})
    for name in ("memory-1", "memory-2"):
        cluster.kill(name)
    cluster.start("memory-0")
    cluster.run("local", "add", "memory")
    outcome = cluster.run("recover", "--accept-loss", check=False)
    assert outcome.returncode == 1 and "Reopened" not in outcome.stdout
    assert "bring back memory-1 and memory-2" in outcome.stderr
    assert [entry["start_hex"] for entry in cluster.status()["ranges"]] == ["", b"m".hex()]

    for name in ("memory-1", "memory-2"):
        cluster.start(name)
    cluster.wait_healthy()
    assert everything(cluster.redis()) == {b"a": b"old", b"z": b"new"}


def test_a_freed_copy_keeps_two_stale_ones_from_being_served(new_cluster, tmp_path):
    """Without its tombstone, the first set would look like a power cut and one wiped disk."""
    cluster = new_cluster
    rows = start_with_spares(cluster, 2)
    cluster.kill("memory-2", signal.SIGTERM)
    shutil.copytree(cluster.node("memory-2")["data_dir"], tmp_path / "old")
    cluster.start("memory-2")
    cluster.wait_healthy()
    for name in ("memory-1", "memory-0"):
        cluster.kill(name)
        cluster.run("node", "lost", name)
        cluster.wait_healthy()
    rows = dict.fromkeys(rows, b"new")
    write(cluster.redis(), rows)
    cluster.start("memory-0")
    wait_until_freed(cluster, "memory-0")

    cluster.down()
    for name in ("etcd-0", "memory-2"):
        shutil.rmtree(cluster.node(name)["data_dir"])
    shutil.move(tmp_path / "old", cluster.node("memory-2")["data_dir"])
    for name in ("etcd-0", "memory-0", "memory-1", "memory-2", "compute-0"):
        cluster.start(name)
    # Once the operator has vouched, only the removal mark keeps the ranges closed.
    wait_until(lambda: "--trust-disks" in str(cluster.status()["problems"]))
    assert "no progress" in cluster.run("recover", "--trust-disks", check=False).stderr
    with pytest.raises(redis.ResponseError, match="BUSY"):
        cluster.redis().get("a0")
    up_on_trust(cluster)
    wait_for_set(cluster, 2, 3, 4)
    assert everything(cluster.redis()) == rows
