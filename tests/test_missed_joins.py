"""A recovery from a node that has missed a join."""

import os
import signal
from pathlib import Path

from admin import everything, starts, write, write_without
from waiting import wait_until

ROWS = {b"a": b"old", b"z": b"old"}


def split_in_two(cluster):
    cluster.up(compute_args="--fixed-replicas")
    cluster.run("split", "m")
    write_without(cluster, "memory-1", ROWS)
    cluster.run("local", "add", "memory")
    cluster.wait_healthy()


def join_without_the_first_node(cluster):
    cluster.kill("memory-0", signal.SIGTERM)
    cluster.run("node", "lost", "memory-0")
    cluster.patient().delete("z")
    wait_until(lambda: starts(cluster.status()) == [b""], timeout=120)
    wait_until(lambda: cluster.status()["complete"])


def lose(cluster, *names):
    for name in names:
        cluster.kill(name)
    for name in names:
        cluster.run("node", "lost", name)
    cluster.run("local", "add", "memory")


def recover(cluster, *flags):
    report = ""

    def served():
        nonlocal report
        report += cluster.run("recover", "--accept-loss", *flags, check=False).stdout
        return all(entry["owner"] for entry in cluster.status()["ranges"])

    wait_until(served, timeout=120)
    return report


def assert_asks_for_the_flag(cluster):
    def refused():
        done = cluster.run("recover", "--accept-loss", check=False)
        assert "Reopen" not in done.stdout + done.stderr
        return "--no-unlisted-nodes" in done.stderr

    wait_until(refused, timeout=120)


def test_the_last_copy_of_a_joined_range_is_kept_for_the_recovery(new_cluster):
    cluster = new_cluster
    split_in_two(cluster)
    join_without_the_first_node(cluster)
    cluster.run("local", "add", "memory")
    cluster.run("node", "drain", "memory-1")  # It keeps the tombstone.
    lose(cluster, "memory-2", "memory-3", "memory-4")
    cluster.run("local", "add", "memory")
    cluster.start("memory-0")
    assert_asks_for_the_flag(cluster)
    assert "it is empty" not in recover(cluster, "--no-unlisted-nodes")
    assert everything(cluster.patient()) == ROWS


def test_a_copy_from_before_a_join_needs_the_flag_if_it_begins_below_the_range(new_cluster):
    cluster = new_cluster
    split_in_two(cluster)
    join_without_the_first_node(cluster)
    cluster.run("split", "t")
    cluster.wait_healthy()
    cluster.run("local", "add", "memory")
    lose(cluster, "memory-1", "memory-2", "memory-3")
    cluster.start("memory-0")
    assert_asks_for_the_flag(cluster)
    report = recover(cluster, "--no-unlisted-nodes")
    assert 'from "t" to the end. Its keys go back to a copy from the time of a join' in report
    assert everything(cluster.patient()) == ROWS


def test_a_recovery_says_that_the_joined_keys_start_empty(new_cluster):
    cluster = new_cluster
    split_in_two(cluster)
    upper = cluster.status()["ranges"][1]
    for _ in range(40):  # So that no journal has the split any more.
        write(cluster.patient(), {b"a": os.urandom(2**18)})
    write_without(cluster, "memory-1", {b"a": b"old"})
    join_without_the_first_node(cluster)
    lose(cluster, "memory-1", "memory-2", "memory-3")
    for checkpoint in Path(cluster.node("memory-0")["data_dir"]).glob(f"*/range-*{upper['id']}"):
        checkpoint.unlink()
    cluster.start("memory-0")
    report = recover(cluster, "--no-unlisted-nodes")
    assert 'from "m" to the end. No copy of it was left, so it is empty' in report
    assert list(everything(cluster.patient())) == [b"a"]


def test_a_copy_that_missed_a_join_is_freed_though_its_peers_have_left(new_cluster):
    cluster = new_cluster
    cluster.up(compute=1, compute_lanes=1, compute_args="--fixed-replicas --replace-after=2s")
    cluster.run("split", "m")
    write(cluster.patient(), {b"a": b"kept", b"z": b"deleted"})
    for _ in range(3):
        cluster.run("local", "add", "memory")
    cluster.wait_healthy()
    cluster.kill("memory-0", signal.SIGTERM)
    cluster.patient().delete("z")

    def is_joined_and_replaced():
        status = cluster.status()
        return starts(status) == [b""] and "memory-0" not in status["ranges"][0]["replicas"]

    wait_until(is_joined_and_replaced, timeout=120, pause=0.5)
    for name in ("memory-1", "memory-2"):
        cluster.run("node", "drain", name)
        cluster.kill(name, signal.SIGTERM)
        cluster.run("node", "lost", name)
    cluster.start("memory-0")
    wait_until(lambda: cluster.metrics("memory-0")["weir_replica_discards_total"] == 2)
    wait_until(lambda: cluster.metrics("memory-0")["weir_replica_copies"] == 0)
    assert everything(cluster.patient()) == {b"a": b"kept"}
