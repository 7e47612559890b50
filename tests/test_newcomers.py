"""A new node takes a name or an address, or meets an etcd that has lost its data."""

import contextlib
import shutil
import signal
import subprocess

from admin import post_to_etcd
from cluster import WEIR, wait_until
from released_folders import post


@contextlib.contextmanager
def newcomer(cluster, name, folder="newcomer"):
    """Yields its process, which may not have joined yet."""
    with open(cluster.dir / "logs/newcomer.log", "a") as log, subprocess.Popen(
            [WEIR, "memory", "--name", name, "--data-dir", cluster.dir / folder,
             "--etcd-endpoints", cluster.node("etcd-0")["address"], "--etcd-timeout", "60s",
             "--listen", "127.0.0.1:0", "--metrics", "127.0.0.1:0", "--pool-size", "64MiB",
             "--lanes", "1"], stderr=log) as process:
        try:
            yield process
        finally:
            process.kill()


def wait_for_log(cluster, name, words):
    wait_until(lambda: words in (cluster.dir / f"logs/{name}.log").read_text())


def test_a_replaced_process_stops_although_its_name_is_free(cluster):
    cluster.kill("memory-2", signal.SIGSTOP)
    try:
        for entry in post(cluster, "range", key="/weir/live/memory-2").get("kvs", []):
            post_to_etcd(cluster, "lease/revoke", {"ID": entry["lease"]})
        with newcomer(cluster, "memory-2") as process:
            wait_for_log(cluster, "newcomer", "serves at")
            process.terminate()
            assert process.wait() == 0
    finally:
        cluster.kill("memory-2", signal.SIGCONT)
    wait_until(lambda: not cluster.running("memory-2"))
    wait_for_log(cluster, "memory-2", "has taken this node's place")
    with newcomer(cluster, "memory-2"):
        cluster.wait_healthy()


def test_a_new_node_that_is_first_at_a_wiped_etcd_joins_the_running_cluster(cluster):
    before = cluster.status()["cluster_id"]
    cluster.kill("etcd-0")
    shutil.rmtree(cluster.node("etcd-0")["data_dir"])
    names = [node["name"] for node in cluster.nodes() if node["role"] != "etcd"]
    with newcomer(cluster, "memory-3"):
        try:
            for name in names:
                cluster.kill(name, signal.SIGSTOP)
            cluster.start("etcd-0")
            wait_until(lambda: post(cluster, "range", key="/weir/cluster").get("kvs"))
        finally:
            for name in names:
                cluster.kill(name, signal.SIGCONT)
        wait_for_log(cluster, "newcomer", "serves at")
        assert before.encode() in (cluster.dir / "newcomer/node-identity").read_bytes()


def test_a_stopped_cluster_returns_to_a_wiped_etcd_that_a_new_node_met_first(cluster):
    cluster.patient().set("key", "value")
    cluster.down()
    shutil.rmtree(cluster.node("etcd-0")["data_dir"])
    cluster.start("etcd-0")
    with newcomer(cluster, "memory-3"):
        wait_for_log(cluster, "newcomer", "serves at")
        cluster.start("memory-0")
        cluster.up()
        assert cluster.patient().get("key") == b"value"
        assert "memory-3" not in {node["name"] for node in cluster.status()["nodes"]}


def test_a_compute_node_under_a_new_name_leaves_no_ghost_at_its_address(cluster):
    def up_nodes():
        return {node["name"] for node in cluster.status()["nodes"] if node["up"]}

    cluster.kill("compute-1", signal.SIGTERM)
    with subprocess.Popen([WEIR, "compute", "--name", "renamed", "--lanes", "2",
                           "--listen", cluster.node("compute-1")["address"],
                           "--etcd-endpoints", cluster.node("etcd-0")["address"],
                           "--resp", "127.0.0.1:0", "--metrics", "127.0.0.1:0"]) as process:
        try:
            wait_until(lambda: "renamed" in up_nodes())
            assert "compute-1" not in up_nodes()
            cluster.run("node", "lost", "compute-1")
        finally:
            process.kill()
