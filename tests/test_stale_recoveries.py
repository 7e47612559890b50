"""A recovery that was interrupted or forgotten must not undo what came after it."""

import base64
import signal

from admin import call_etcd, post_to_etcd
from interrupted_recovery import (FIRST_SET, SECOND_SET, expect_retired, finish,
                                  lose_the_first_set, planned_recovery, start_empty)
from test_recovery import restart_once_it_has_ended
from waiting import wait_until


def reopen_as_the_status_advises(cluster):
    def served():
        status = cluster.status()
        if "recover --accept-loss" in str(status["problems"]):
            cluster.run("recover", "--accept-loss", "--no-unlisted-nodes", check=False)
        return status["ranges"] and all(entry["owner"] for entry in status["ranges"])
    wait_until(served, timeout=120)


def write_on_the_first_set(cluster):
    """The interrupted recovery has retired its folders already."""
    for name in FIRST_SET:
        expect_retired(cluster, name)
        start_empty(cluster, name)
    cluster.start("compute-1")
    reopen_as_the_status_advises(cluster)
    cluster.patient(1).set("z", "new")


def expect_the_write_everywhere(cluster):
    cluster.wait_healthy()
    cluster.run("move", "z", "compute-0")
    assert [cluster.patient(index).get("z") for index in (0, 1)] == [b"new", b"new"]
    assert "kvs" not in call_etcd(cluster, "range", "decrees")


def test_a_compute_node_that_wakes_with_an_old_order_drops_no_later_write(new_cluster):
    cluster = new_cluster
    lose_the_first_set(cluster)
    with planned_recovery(cluster) as command:
        cluster.kill("compute-0", signal.SIGSTOP)
    finish(command)
    write_on_the_first_set(cluster)
    cluster.kill("compute-0", signal.SIGCONT)
    restart_once_it_has_ended(cluster, "compute-0")
    expect_the_write_everywhere(cluster)


def test_spares_that_wake_with_a_half_founded_range_replace_no_later_write(new_cluster):
    cluster = new_cluster
    lose_the_first_set(cluster)
    with planned_recovery(cluster) as command:
        cluster.kill("memory-5", signal.SIGSTOP)
    wait_until(lambda: all(cluster.metrics(name)["weir_replica_copies"] for name in SECOND_SET[:2]))
    cluster.kill("compute-0")
    finish(command)
    for name in SECOND_SET[:2]:
        cluster.kill(name, signal.SIGSTOP)
    for name in SECOND_SET:
        cluster.run("node", "lost", name, check=False)
    write_on_the_first_set(cluster)
    for name in SECOND_SET:
        cluster.kill(name, signal.SIGCONT)
    wait_until(lambda: not any(map(cluster.running, SECOND_SET)))
    cluster.start("compute-0")
    expect_the_write_everywhere(cluster)


def test_a_decree_that_is_left_inside_a_served_range_closes_no_later_split(new_cluster):
    """As after an interrupted recovery of keys that the range below had just joined."""
    cluster = new_cluster
    cluster.up()
    cluster.patient().set("z", "kept")
    decree = {"key": f"/weir/decrees/{b'm'.hex()}-",
              "value": '{"epoch":16777216,"version":1}'}
    post_to_etcd(cluster, "kv/put",
                 {name: base64.b64encode(text.encode()).decode() for name, text in decree.items()})
    wait_until(lambda: "kvs" not in call_etcd(cluster, "range", "decrees"))
    cluster.run("split", "m")
    assert cluster.patient().get("z") == b"kept"
