"""A new node takes a name or an address, or meets an etcd that has lost its data."""

import contextlib
import shlex
import shutil
import signal
import subprocess

from admin import post_to_etcd
from closures import up_on_trust
from cluster import WEIR, wait_until, weir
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
            wait_for_log(cluster, "newcomer", "weir init")
        finally:
            for name in names:
                cluster.kill(name, signal.SIGCONT)
        wait_for_log(cluster, "newcomer", "serves at")
        assert before.encode() in (cluster.dir / "newcomer/node-identity").read_bytes()


def test_a_stopped_cluster_returns_to_a_wiped_etcd_that_new_nodes_met_first(cluster):
    cluster.patient().set("key", "value")
    cluster.down()
    shutil.rmtree(cluster.node("etcd-0")["data_dir"])
    cluster.start("etcd-0")
    names = ["memory-3", "memory-4", "memory-5"]
    with contextlib.ExitStack() as stack:
        for name in names:
            stack.enter_context(newcomer(cluster, name, folder=name))
        log = cluster.dir / "logs/newcomer.log"
        wait_until(lambda: log.read_text().count("run: weir init --etcd-endpoints") == len(names))
        assert not post(cluster, "range", key="/weir/cluster").get("kvs")
        up_on_trust(cluster)
        assert cluster.patient().get("key") == b"value"
        wait_until(lambda: {*names} < {node["name"] for node in cluster.status()["nodes"]})


def test_a_used_node_waits_for_the_command_that_it_prints(cluster, tmp_path):
    before = cluster.status()["cluster_id"]
    cluster.down()
    shutil.rmtree(cluster.node("etcd-0")["data_dir"])
    cluster.start("etcd-0")
    config = tmp_path / "memory.conf"
    config.write_text(f"name = memory-0\netcd-endpoints = {cluster.node('etcd-0')['address']}\n"
                      f"data-dir = {cluster.node('memory-0')['data_dir']}\n")
    assert "Add --from" in weir("init", "--config", config, check=False).stderr
    assert "holds no data" in cluster.run("init", "--from", tmp_path / "no", check=False).stderr
    with newcomer(cluster, "memory-0", folder="memory-0"):
        wait_for_log(cluster, "newcomer", "weir init")
        assert "waits with the data" in cluster.run("init", check=False).stderr
        printed = (cluster.dir / "logs/newcomer.log").read_text().partition(": weir ")[2]
        assert f'Put back cluster "{before}"' in weir(*shlex.split(printed)).stdout
        wait_for_log(cluster, "newcomer", "serves at")
        assert "Nothing to do" in weir("init", "--config", config).stdout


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
