"""No cluster or node is taken for another that had its address."""

import contextlib
import json
import shutil
import signal
import subprocess

import pytest

from cluster import WEIR, wait_until
from conftest import managed_cluster
from cpp_program import put


@pytest.fixture
def other(tmp_path):
    with managed_cluster(tmp_path / "other") as cluster:
        yield cluster


@contextlib.contextmanager
def memory_node(cluster, name, listen, *flags):
    with subprocess.Popen([WEIR, "memory", "--name", name, "--listen", listen, *flags,
                           "--etcd-endpoints", cluster.node("etcd-0")["address"],
                           "--metrics", "127.0.0.1:0", "--pool-size", "64MiB", "--lanes", "1",
                           "--data-dir", cluster.dir / name]) as process:
        try:
            wait_until(lambda: process.poll() is not None or name in up_nodes(cluster))
            assert process.poll() is None
            yield
        finally:
            process.kill()


def up_nodes(cluster):
    return {node["name"] for node in cluster.status()["nodes"] if node["up"]}


def says(cluster, words):
    return words in json.dumps(cluster.status()["problems"])


def test_a_node_of_another_cluster_is_not_the_dead_one_at_its_address(cluster, other):
    other.up(compute=1)
    cluster.kill("memory-2")
    with memory_node(other, "memory-3", cluster.node("memory-2")["address"]):
        assert "memory-2" not in up_nodes(cluster)
        wait_until(lambda: says(cluster, "of another cluster"))


def test_a_new_client_never_writes_to_a_stranger_among_its_addresses(cluster, other, tmp_path):
    other.up(compute=1)
    own_id = cluster.status()["cluster_id"]
    addresses = [each.node("compute-0")["address"] for each in (cluster, other)]
    cluster.kill("compute-0", signal.SIGSTOP)
    outcomes = [put(tmp_path, addresses, cluster_id) for cluster_id in ("", own_id)]
    cluster.kill("compute-0", signal.SIGCONT)
    assert other.patient().get("key") is None
    assert "weir status --json" in outcomes[0] and "found no owner" in outcomes[1]
    wait_until(lambda: put(tmp_path, addresses, own_id) == "acknowledged")
    assert (cluster.patient().get("key"), other.patient().get("key")) == (b"value", None)


def test_one_process_is_not_two_copies(cluster):
    assert cluster.patient().set("key", "1")
    cluster.kill("memory-2")
    address = cluster.node("memory-2")["address"]
    with memory_node(cluster, "memory-3", address,
                     "--advertise", address.replace("127.0.0.1", "localhost")):
        assert "memory-2" not in up_nodes(cluster)
        wait_until(lambda: says(cluster, "the node there is"))


@pytest.mark.parametrize("released", [False, True], ids=["with-id", "as-0.1.0-wrote-it"])
def test_a_folder_does_not_stand_for_another_cluster_on_its_ports(cluster, other, released):
    assert cluster.patient().set("key", "mine")
    cluster.down()
    path = cluster.dir / "cluster.json"
    if released:
        layout = json.loads(path.read_text())
        layout.pop("cluster_id", None)
        path.write_text(json.dumps(layout))
    other.up(base_port=cluster.base_port, compute=1)
    dump = cluster.dir / "backup"
    for words in (["status"], ["dump", dump], ["split", "m"], ["node", "drain", "compute-0"],
                  ["local", "add", "memory"], ["local", "start", "compute-1"]):
        done = cluster.run(*words, check=False)
        assert done.returncode != 0 and "is not running" in done.stdout + done.stderr, words
    assert not dump.exists()
    assert len(other.status()["nodes"]) == 4

    other.down()
    cluster.up()
    assert cluster.patient().get("key") == b"mine"
    assert json.loads(path.read_text())["cluster_id"] == cluster.status()["cluster_id"]


def test_a_folder_does_not_stand_for_its_running_copy(cluster, other):
    cluster.down()
    shutil.copytree(cluster.dir, other.dir, dirs_exist_ok=True)
    other.up()
    other.kill("compute-1")
    for words in (["status"], ["dump", cluster.dir / "backup"], ["local", "add", "memory"],
                  ["local", "start", "compute-1"]):
        done = cluster.run(*words, check=False)
        assert done.returncode != 0 and "is not running" in done.stdout + done.stderr, words


def test_a_copy_without_its_cluster_file_is_no_new_cluster(cluster, other):
    cluster.down()
    shutil.copytree(cluster.dir, other.dir, dirs_exist_ok=True)
    (other.dir / "cluster.json").unlink()
    done = other.up(check=False)
    assert done.returncode == 1 and "etcd-0 holds an earlier cluster" in done.stderr
    assert not (other.dir / "cluster.json").exists()


def test_a_failed_first_up_does_not_pass_for_an_earlier_cluster(other):
    (other.dir / "etcd-0").mkdir(parents=True)
    assert other.up(check=False, memory_args="--no-such-flag").returncode == 1
    other.up()


def test_a_folder_keeps_its_ports(cluster, other):
    cluster.down()
    path = cluster.dir / "cluster.json"
    text = path.read_text()
    layout = json.loads(text)
    layout["settings"]["base-port"] = str(other.base_port)
    path.write_text(json.dumps(layout))
    done = cluster.run("local", "start", "etcd-0", check=False)
    assert done.returncode == 1 and "`base-port` cannot change" in done.stderr
    path.write_text(text)
