"""Open bugs of rival histories."""

import shutil
import signal
from pathlib import Path

from interrupted_recovery import FIRST_SET, lose_the_first_set
from open_bugs import open_bug, promise
from test_last_copies import split_over_six_nodes
from test_rival_histories import reopen
from waiting import wait_until


@open_bug("an etcd that is restored from a rival history's backup stops the running nodes")
def test_an_old_etcd_stops_no_node_unless_one_of_its_history_runs(new_cluster, tmp_path):
    cluster = new_cluster
    lose_the_first_set(cluster)
    reopen(cluster)
    cluster.down()
    etcd_dir = cluster.node("etcd-0")["data_dir"]
    shutil.move(etcd_dir, tmp_path / "backup")
    for name in FIRST_SET[1:]:
        shutil.rmtree(cluster.node(name)["data_dir"])
    for name in ("etcd-0", *FIRST_SET, "compute-0"):
        cluster.start(name)
    reopen(cluster)
    cluster.patient().set("z", "new")

    cluster.kill("etcd-0")
    shutil.rmtree(etcd_dir)
    shutil.move(tmp_path / "backup", etcd_dir)
    cluster.start("etcd-0")
    wait_until(lambda: not cluster.running(FIRST_SET[0]) or cluster.status()["healthy"])
    promise(cluster.running(FIRST_SET[0]), "the memory node has stopped")
    assert cluster.patient().get("z") == b"new"


@open_bug("a merge replaces served keys that only the other history has reopened")
def test_a_merge_keeps_the_served_keys_that_only_the_other_has_reopened(new_cluster, tmp_path):
    cluster = new_cluster
    others = split_over_six_nodes(cluster)[1][:2]
    served = [node["name"] for node in cluster.nodes() if node["name"] not in others]
    for name in others:
        cluster.kill(name, signal.SIGTERM)
    for name in others:
        cluster.run("node", "lost", name)
    reopen(cluster)
    cluster.patient().set("a", "served")
    cluster.down()

    etcd_dir = cluster.node("etcd-0")["data_dir"]
    shutil.move(etcd_dir, tmp_path / "backup")
    for name in ("etcd-0", *others, "compute-0"):
        cluster.start(name)
    cluster.run("local", "add", "memory")
    reopen(cluster)
    cluster.wait_healthy()
    reopened = cluster.status()["ranges"][0]["epoch"]
    cluster.down()

    shutil.rmtree(etcd_dir)
    shutil.move(tmp_path / "backup", etcd_dir)
    for name in served:
        cluster.start(name)
    assert cluster.patient().get("a") == b"served"
    (Path(cluster.node(others[0])["data_dir"]) / "merge-histories").touch()
    if cluster.run("local", "start", others[0], check=False).returncode == 0:
        for name in (others[1], "memory-6"):
            cluster.start(name)
        wait_until(lambda: (lower := cluster.status()["ranges"][0])["owner"]
                   and lower["epoch"] > reopened)
    promise(cluster.patient().get("a") == b"served", "the merge has dropped the key")
