"""Memory nodes on their latest disks, beside an etcd that lacks their marks or has older ones."""

import signal

import pytest

from admin import call_etcd, everything, fill_four_ranges, post_to_etcd, write
from closures import wait_until_closed
from test_clean_stops import NAMES, marks
from waiting import wait_until

ALL = ["compute-0", "compute-1", *NAMES]
UNVOUCHED = "weir_replica_unvouched_starts_total"


def cut_power(cluster):
    for name in ALL:
        cluster.kill(name)
    cluster.up()


def total(cluster, metric):
    return sum(cluster.metrics(name)[metric] for name in NAMES)


@pytest.mark.parametrize("ack", ["disk", "memory"])
@pytest.mark.parametrize("etcd", ["wiped", "restored"])
def test_the_operator_vouches_for_the_disks_and_nothing_is_given_up(new_cluster, ack, etcd):
    cluster = new_cluster
    cluster.up(ack=ack)
    backup = call_etcd(cluster, "range", "journals")["kvs"]
    rows = fill_four_ranges(cluster)
    cluster.wait_healthy()
    ids = [entry["id"] for entry in cluster.status()["ranges"]]
    for name in ALL:
        cluster.kill(name, signal.SIGTERM)
    call_etcd(cluster, "deleterange", "journals")
    for mark in backup if etcd == "restored" else []:
        post_to_etcd(cluster, "kv/put", {"key": mark["key"], "value": mark["value"]})
    for name in ALL:
        cluster.start(name)
    assert total(cluster, UNVOUCHED) == 3
    # Their own new marks are no evidence.
    for name in NAMES:
        cluster.kill(name, signal.SIGTERM)
        cluster.start(name)
    wait_until_closed(cluster, "would unmask an old disk", "recover --trust-disks")
    assert "vouch that no folder or file of memory-0 or memory-1 or memory-2 was put back" in str(
        cluster.status()["problems"])

    assert cluster.run("recover", "--trust-disks").stdout.count("Vouched for") == 3
    assert [entry["id"] for entry in cluster.status()["ranges"] if entry["owner"]] == ids
    assert everything(cluster.patient()) == rows
    assert total(cluster, "weir_replica_imports_total") == 0
    assert "nothing was changed" in cluster.run("recover", "--trust-disks").stdout
    if ack == "disk":
        cut_power(cluster)
        assert everything(cluster.patient()) == rows


def test_declaring_a_node_lost_advises_no_loss_where_vouching_is_enough(cluster):
    cluster.patient().set("key", "value")
    for name in ALL:
        cluster.kill(name)
    call_etcd(cluster, "deleterange", "journals")
    for name in ALL[:-1]:
        cluster.start(name)
    wait_until(lambda: "recover --trust-disks" in str(cluster.status()["problems"]))
    done = cluster.run("node", "lost", ALL[-1])
    said = done.stdout + done.stderr
    assert "recover --trust-disks" in said and "--accept-loss" not in said
    cluster.run("recover", "--trust-disks")
    assert cluster.patient().get("key") == b"value"


def test_nodes_that_lack_their_marks_in_turn_need_no_operator(cluster):
    rows = fill_four_ranges(cluster)
    for name in NAMES:
        cluster.kill(name)
        call_etcd(cluster, "deleterange", "journals")
        cluster.start(name)
        assert cluster.metrics(name)[UNVOUCHED] == 1
        cluster.wait_healthy()
        wait_until(lambda: len(marks(cluster)) == 3)
    cut_power(cluster)
    assert everything(cluster.patient()) == rows


def test_a_power_cut_needs_no_operator_once_running_nodes_have_refilled_etcd(cluster):
    rows = fill_four_ranges(cluster)
    call_etcd(cluster, "deleterange", "journals")
    rows[b"a0"] = b"after the wipe"
    write(cluster.patient(), {b"a0": rows[b"a0"]})
    wait_until(lambda: len(marks(cluster)) == 3)
    cut_power(cluster)
    assert total(cluster, UNVOUCHED) == 0
    assert everything(cluster.patient()) == rows


def test_trusting_disks_and_accepting_a_loss_are_two_commands(cluster):
    done = cluster.run("recover", "--trust-disks", "--accept-loss", check=False)
    assert done.returncode != 0 and "excludes" in done.stderr
