"""Known issues of memory nodes' disks."""

import shutil

from open_bugs import open_bug, promise
from test_newcomers import newcomer, wait_for_log


@open_bug("a new node that is alone with a wiped etcd founds another cluster")
def test_a_stopped_cluster_returns_to_a_wiped_etcd_that_a_new_node_met_first(cluster):
    cluster.down()
    shutil.rmtree(cluster.node("etcd-0")["data_dir"])
    cluster.start("etcd-0")
    with newcomer(cluster, "memory-3"):
        wait_for_log(cluster, "newcomer", "serves at")
        done = cluster.run("local", "start", "memory-0", check=False)
        promise(done.returncode == 0, done.stderr)
