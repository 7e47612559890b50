"""`weir local`, with real processes."""

import json
import os
import shutil
import signal
import socket
import subprocess
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

import pytest

from cluster import PORT_COUNT, Cluster, weir
from preload import preload
from waiting import wait_until


def pids(cluster):
    return {node["name"]: node["pid"] for node in cluster.nodes()}


def processes_in(folder):
    def inside(pid):
        try:
            return folder.samefile(f"/proc/{pid}/cwd")
        except OSError:
            return False

    return [pid for pid in os.listdir("/proc") if pid.isdigit() and inside(pid)]


def refusal(done):
    assert done.returncode == 1
    return done.stderr


def test_a_new_cluster_is_empty_detached_and_described(shared_cluster):
    cluster = shared_cluster
    assert cluster.status()["healthy"]
    assert cluster.patient().execute_command("RANGE", "", "") == []
    assert cluster.node("compute-0")["resp"] == f"127.0.0.1:{cluster.base_port}"
    assert sorted(pids(cluster)) == [
        "compute-0", "compute-1", "etcd-0", "memory-0", "memory-1", "memory-2"]
    for node in cluster.nodes():
        assert os.getsid(node["pid"]) == node["pid"]
        assert os.path.isfile(node["log"])
        assert ("resp" in node) == ("data_dir" not in node) == (node["role"] == "compute")
        for address in (node["address"], node["metrics"]):
            assert 0 <= int(address.rsplit(":", 1)[1]) - cluster.base_port < PORT_COUNT


def test_up_and_start_leave_running_nodes_alone(shared_cluster):
    before = pids(shared_cluster)
    shared_cluster.up(pool_size="65536 kib", memory=3)
    assert "already running" in shared_cluster.run("local", "start", "memory-1").stdout
    assert pids(shared_cluster) == before


def test_start_does_not_take_a_stopping_memory_node_for_running(new_cluster, tmp_path):
    cluster = new_cluster
    with mock.patch.dict(os.environ):
        preload("failing_disk", tmp_path)
        cluster.up()
    node = cluster.node("memory-1")
    host, port = node["address"].split(":")

    def refuses():
        with socket.socket() as probe:
            return probe.connect_ex((host, int(port))) != 0

    (cluster.dir / "hang-syncs").write_text("memory-1/")
    try:
        os.kill(node["pid"], signal.SIGTERM)
        wait_until(refuses)
        early = cluster.run("local", "start", "memory-1", "--timeout=1s", check=False)
    finally:
        (cluster.dir / "hang-syncs").unlink()
    assert "memory-1 is still starting or stopping" in refusal(early)
    cluster.start("memory-1")
    assert cluster.node("memory-1")["pid"] != node["pid"] and cluster.running("memory-1")


def test_contradictions_and_unknown_nodes_are_named(shared_cluster):
    assert "--pool-size 64MiB" in refusal(shared_cluster.up(check=False, pool_size="1GiB"))
    assert "weir local add" in refusal(shared_cluster.up(check=False, memory=5))
    assert "memory-2" in refusal(shared_cluster.run("local", "start", "memory-9", check=False))


def test_a_copy_of_the_folder_does_not_own_the_processes(shared_cluster, tmp_path):
    shutil.copy(shared_cluster.dir / "cluster.json", tmp_path)
    assert "Nothing was running" in weir("local", "down", "--dir", tmp_path).stdout
    assert all(map(shared_cluster.running, pids(shared_cluster)))


@pytest.mark.parametrize("ack", ["disk", "memory"])
def test_down_and_up_keep_the_data(new_cluster, ack):
    new_cluster.up(ack=ack)
    rows = {f"key-{i:04}".encode(): os.urandom(1000) for i in range(2000)}
    client = new_cluster.patient()
    for key, value in rows.items():
        client.set(key, value)
    new_cluster.down()
    assert processes_in(new_cluster.dir) == []

    weir("local", "up", "--dir", new_cluster.dir.name, cwd=new_cluster.dir.parent)
    found = new_cluster.patient(1).execute_command("RANGE", "", "")
    assert dict(zip(found[::2], found[1::2])) == rows


def test_killed_nodes_start_again(cluster):
    cluster.patient().set("key", "value")
    for name in ("memory-1", "compute-0", "etcd-0"):
        before = pids(cluster)
        os.kill(before[name], signal.SIGKILL)
        cluster.start(name)
        assert [other for other, pid in pids(cluster).items() if pid != before[other]] == [name]
        cluster.wait_healthy()
    assert cluster.patient().get("key") == b"value"


def test_added_nodes_serve_and_outlast_a_restart(cluster):
    cluster.patient().set("key", "value")
    cluster.run("local", "add", "compute")
    cluster.run("local", "add", "memory")
    assert cluster.patient(2).get("key") == b"value"
    cluster.down()
    assert "weir local up" in refusal(cluster.run("local", "add", "memory", check=False))
    cluster.up(compute=3, memory=3)
    assert {"compute-2", "memory-3"} <= {n["name"] for n in cluster.status()["nodes"] if n["up"]}


def test_down_stops_frozen_nodes_and_spares_a_recycled_pid(cluster):
    cluster.kill("compute-1")
    cluster.kill("memory-0", signal.SIGSTOP)
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE, cwd=cluster.dir) as bystander:
        path = cluster.dir / "cluster.json"
        description = json.loads(path.read_text())
        next(n for n in description["nodes"] if n["name"] == "compute-1")["pid"] = bystander.pid
        path.write_text(json.dumps(description))
        cluster.down()
        assert processes_in(cluster.dir) == [str(bystander.pid)]


def test_concurrent_ups_make_one_cluster_with_three_etcd_members(new_cluster):
    with ThreadPoolExecutor() as pool:
        list(pool.map(lambda _: new_cluster.up(etcd=3), range(3)))
    assert len(processes_in(new_cluster.dir)) == 8
    assert new_cluster.patient().set("key", "value")


@pytest.mark.parametrize("flags, cause", [
    ({"memory": 2}, "three copies"),
    ({"compute": 0}, "--compute must be"),
    ({"etcd": -1}, "--etcd must be"),
    ({"base_port": 65400}, "500 ports"),
    ({"pool_size": "12 parsecs"}, "is no unit"),
    ({"verb_latency": "2"}, "unit is missing"),
    ({"ack": "never"}, "--ack"),
    ({"memtabel_size": "1MiB"}, "memtabel"),
])
def test_bad_flags_make_nothing(new_cluster, flags, cause):
    assert cause in refusal(new_cluster.up(check=False, **flags))
    assert not new_cluster.dir.exists()


def test_a_port_in_use_is_named_and_nothing_starts(new_cluster):
    with socket.create_server(("127.0.0.1", new_cluster.base_port + 1)):
        message = refusal(new_cluster.up(check=False))
    assert f"127.0.0.1:{new_cluster.base_port + 1}: Address already in use" in message
    assert list(new_cluster.dir.iterdir()) == []


def test_a_node_that_exits_is_quoted_and_the_rest_are_stopped(new_cluster):
    message = refusal(new_cluster.up(check=False, compute_args="--no-such-flag"))
    assert "exited with code 1" in message and "--no-such-flag" in message
    assert processes_in(new_cluster.dir) == []
    assert [path.name for path in new_cluster.dir.iterdir()] == ["logs"]


def test_a_missing_etcd_is_named(new_cluster, tmp_path):
    done = weir("local", "up", "--dir", new_cluster.dir, "--base-port", new_cluster.base_port,
                check=False, env={**os.environ, "PATH": str(tmp_path)})
    assert "etcd-server" in refusal(done)


def test_a_folder_without_a_usable_cluster_is_named(tmp_path):
    assert "holds no cluster" in refusal(weir("local", "down", "--dir", tmp_path, check=False))
    (tmp_path / "cluster.json").write_text('{"nodes": [')
    assert "cluster.json" in refusal(weir("local", "up", "--dir", tmp_path, check=False))
    assert (tmp_path / "cluster.json").read_text() == '{"nodes": ['


def test_groups_of_commands_print_their_help():
    assert "local" in weir().stdout
    assert "down" in weir("local").stdout
    assert weir("--version").stdout.startswith("weir ")


def test_a_sanitizer_report_in_a_log_fails_the_test(tmp_path):
    (tmp_path / "logs").mkdir()
    (tmp_path / "logs/memory-0.log").write_text("WARNING: ThreadSanitizer: data race")
    with pytest.raises(AssertionError, match="memory-0.log"):
        Cluster(tmp_path).close()
