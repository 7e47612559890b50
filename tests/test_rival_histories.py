"""Of two recoveries that knew nothing of each other, only the operator lets one undo the other."""

import os
import shutil
from pathlib import Path
from unittest import mock

from interrupted_recovery import FIRST_SET, SECOND_SET, lose_the_first_set
from preload import preload
from waiting import wait_until


def reopen(cluster):
    wait_until(lambda: "Reopened" in cluster.run("recover", "--accept-loss", "--no-unlisted-nodes",
                                                 check=False).stdout)


def recover_around_a_wiped_etcd(cluster, clock_shift, tmp_path):
    """The first set then serves "new", and the second is away with "given up"."""
    lose_the_first_set(cluster)
    cluster.run("recover", "--accept-loss", "--no-unlisted-nodes")
    cluster.down()
    # Another loss, so that one leap from the old copies falls short for sure.
    for name in SECOND_SET[1:]:
        shutil.rmtree(cluster.node(name)["data_dir"])
    for name in ("etcd-0", *SECOND_SET, "compute-0"):
        cluster.start(name)
    reopen(cluster)
    cluster.patient().set("z", "given up")
    cluster.down()
    shutil.rmtree(cluster.node("etcd-0")["data_dir"])
    for name in ("etcd-0", *FIRST_SET, "compute-0", "compute-1"):
        if name in FIRST_SET[1:]:
            shutil.rmtree(cluster.node(name)["data_dir"])
        cluster.start(name)
    with mock.patch.dict(os.environ, WEIR_TEST_CLOCK_SHIFT=str(clock_shift)):
        preload("skewed_clock", tmp_path)
        reopen(cluster)
    cluster.patient().set("z", "new")


def refusal_of(cluster, name):
    start = cluster.run("local", "start", name, check=False)
    assert start.returncode == 1 and "rival histories" in start.stderr
    return start.stderr


def test_neither_history_replaces_the_other_and_the_operator_can_choose(new_cluster, tmp_path):
    cluster = new_cluster
    recover_around_a_wiped_etcd(cluster, -3600, tmp_path)
    for name in SECOND_SET:
        assert "only this node's version" in refusal_of(cluster, name)
    assert cluster.patient().get("z") == b"new"

    cluster.down()
    shutil.rmtree(cluster.node("etcd-0")["data_dir"])
    for name in ("etcd-0", *SECOND_SET, "compute-0"):
        cluster.start(name)
    for name in FIRST_SET:
        refusal_of(cluster, name)
    assert cluster.patient().get("z") == b"given up"


def test_the_nodes_of_a_recovery_that_etcd_forgot_do_not_undo_the_next(new_cluster, tmp_path):
    cluster = new_cluster
    recover_around_a_wiped_etcd(cluster, 0, tmp_path)
    assert "only the cluster's version" in refusal_of(cluster, SECOND_SET[0])
    word = Path(cluster.node(SECOND_SET[0])["data_dir"]) / "merge-histories"
    word.touch()
    for name in SECOND_SET:
        cluster.start(name)
    assert not word.exists()
    cluster.wait_healthy()
    assert cluster.patient().get("z") == b"new"
