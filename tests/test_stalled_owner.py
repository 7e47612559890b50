"""Old disks whose marks etcd has lost, while their range's owner stands still."""

import shutil
import signal

import pytest
import redis

from admin import call_etcd, owner_of, post_to_etcd
from test_clean_stops import marks
from test_old_disks import NAMES, copy_disks, overwrite_and_crash, start_on_old_disk
from test_two_old_disks import outcome
from waiting import wait_until


def owner_and_other(cluster):
    owner = wait_until(lambda: owner_of(cluster.status(), b"key"))
    return owner, "compute-1" if owner == "compute-0" else "compute-0"


@pytest.mark.parametrize("other_saw_the_loss", [True, False])
def test_old_disks_are_noticed_although_their_owner_stalls(cluster, tmp_path, other_saw_the_loss):
    cluster.patient().set("key", "old")
    copy_disks(cluster, tmp_path)
    owner, other = owner_and_other(cluster)
    overwrite_and_crash(cluster, [b"key"])
    cluster.kill(owner, signal.SIGSTOP)
    try:
        if not other_saw_the_loss:
            cluster.kill(other)
            cluster.start(other)
        for name in NAMES:
            start_on_old_disk(cluster, tmp_path, name)
        wait_until(lambda: "weir recover" in str(cluster.status()["problems"]))
    finally:
        cluster.kill(owner, signal.SIGCONT)
    # Not even an operator's word outweighs what a compute node knows.
    cluster.run("recover", "--trust-disks")
    assert wait_until(lambda: outcome(cluster)) == "closed"


def test_old_disks_stay_closed_although_no_compute_node_knows_better(cluster, tmp_path):
    cluster.patient().set("key", "old")
    copy_disks(cluster, tmp_path)
    overwrite_and_crash(cluster, [b"key"])
    for name in ("compute-0", "compute-1"):
        cluster.kill(name)
        cluster.start(name)
    for name in NAMES:
        start_on_old_disk(cluster, tmp_path, name)
    wait_until(lambda: "recover --trust-disks" in str(cluster.status()["problems"]))
    with pytest.raises(redis.ResponseError, match="BUSY"):
        cluster.redis().get("key")


def test_a_node_that_saw_the_marks_notices_disks_that_go_back_with_etcd(cluster, tmp_path):
    def ends():
        return [marks(cluster)[name]["durable_end"] for name in NAMES]

    cluster.patient().set("key", "old")
    cluster.wait_healthy()
    old_marks = []
    for name in NAMES:
        cluster.kill(name, signal.SIGTERM)
        shutil.copytree(cluster.node(name)["data_dir"], tmp_path / name)
        old_marks.append(call_etcd(cluster, "range", "journals")["kvs"][NAMES.index(name)])
        cluster.start(name)
        cluster.wait_healthy()
    before = ends()
    cluster.patient().set("key", bytes(100_000))
    wait_until(lambda: all(end > old + 100_000 for end, old in zip(ends(), before)))
    cluster.wait_healthy()
    owner, _ = owner_and_other(cluster)
    for name in [owner, *NAMES]:
        cluster.kill(name)
    # Their revisions are then higher than ever, as after a restore with --bump-revision.
    for mark in old_marks:
        post_to_etcd(cluster, "kv/put", {"key": mark["key"], "value": mark["value"]})
    for name in NAMES:
        start_on_old_disk(cluster, tmp_path, name)
    assert wait_until(lambda: outcome(cluster)) == "closed"
