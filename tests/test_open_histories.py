"""Open bugs of rival histories."""

import shutil

from interrupted_recovery import FIRST_SET, lose_the_first_set
from open_bugs import open_bug, promise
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
