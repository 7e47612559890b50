"""Memory nodes that were removed, and that etcd has forgotten before they were declared lost."""

import shutil
import signal
import time

from admin import call_etcd
from waiting import wait_until

ISOLATION_PATIENCE_S = 4.5


def test_they_do_not_stop_the_service_while_etcd_is_away(new_cluster):
    cluster = new_cluster
    cluster.up(compute=1, compute_args="--fixed-replicas")
    cluster.patient().set("a", "1")
    for _ in range(3):
        cluster.run("local", "add", "memory")
    cluster.wait_healthy()
    members = cluster.status()["ranges"][0]["replicas"]
    for node in cluster.nodes("memory"):
        if node["name"] not in members:
            cluster.kill(node["name"], signal.SIGTERM)
    cluster.kill("etcd-0")
    shutil.rmtree(cluster.node("etcd-0")["data_dir"])
    cluster.start("etcd-0")
    wait_until(lambda: cluster.run("status", "--wait", "1s", check=False).returncode == 0)
    # Only a planner that has read the new etcd writes the map.
    wait_until(lambda: call_etcd(cluster, "range", "ranges").get("kvs"))

    cluster.kill("etcd-0")
    time.sleep(ISOLATION_PATIENCE_S + 1)
    assert cluster.patient().get("a") == b"1"
