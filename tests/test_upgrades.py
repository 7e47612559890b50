"""What an operator sees while restarting nodes, or with a program of another version."""

import contextlib
import signal
import socketserver
import struct
from threading import Thread

import pytest

from cluster import weir
from waiting import wait_until

OTHER_VERSION = 1


class OtherVersion(socketserver.BaseRequestHandler):
    def handle(self):
        with contextlib.suppress(ConnectionError):
            self.request.sendall(struct.pack("<4sHH", b"WEIR", OTHER_VERSION, 0))
            while self.request.recv(100):
                pass


class Node(socketserver.ThreadingTCPServer):
    allow_reuse_address = daemon_threads = True
    request_queue_size = 100


@contextlib.contextmanager
def of_another_version(cluster, *names):
    """Kills the nodes, and greets callers in their place."""
    with contextlib.ExitStack() as stack:
        for name in names:
            cluster.kill(name)
            host, port = cluster.node(name)["address"].split(":")
            node = stack.enter_context(Node((host, int(port)), OtherVersion))
            Thread(target=node.serve_forever, args=[0.01]).start()
            stack.callback(node.shutdown)
        yield


def check_mismatch(cluster):
    def named():
        text = " ".join(cluster.run("status", "--all").stdout.split())
        return text if text.startswith("VERSION MISMATCH") and "DOWN" not in text else None

    text = wait_until(named)
    assert f"speaks version {OTHER_VERSION} of" in text
    assert "accept-loss" not in text and "node lost" not in text
    assert "another version" in cluster.status()["problems"][0]["cause"]
    refusal = cluster.run("recover", "--accept-loss", check=False)
    assert refusal.returncode == 1 and "another version" in refusal.stderr


def test_nodes_of_another_version_do_not_pass_for_dead(cluster):
    with of_another_version(cluster, "memory-0", "memory-1"):
        check_mismatch(cluster)
        with of_another_version(cluster, "memory-2", "compute-0", "compute-1"):
            check_mismatch(cluster)
            assert "another version" in cluster.run("node", "lost", "memory-0", check=False).stderr


def test_the_status_shows_each_nodes_version(cluster):
    release = weir("--version").stdout.split()[1]
    nodes, text = cluster.status()["nodes"], cluster.run("status").stdout
    assert {node["release"] for node in nodes} == {release}
    assert text.count(f"{release}/{nodes[0]['wire_version']}") == len(nodes)


def test_a_restart_in_turn_halts_at_a_node_that_does_not_come_back(cluster):
    wait_until(lambda: cluster.status()["complete"])
    cluster.kill("compute-0", signal.SIGTERM)
    cluster.wait_healthy()
    assert not cluster.status()["complete"]
    assert "healthy" not in cluster.run("status").stdout.lower().replace("not healthy", "")
    waited = cluster.run("status", "--wait=200ms", check=False)
    assert waited.returncode == 1 and "compute-0 does not answer" in waited.stdout
    cluster.start("compute-0")
    assert cluster.run("status", "--wait").stdout.startswith("Healthy")


def test_a_restart_in_turn_halts_while_etcd_is_down(cluster):
    cluster.kill("etcd-0")
    waited = cluster.run("status", "--wait=200ms", check=False)
    assert waited.returncode == 1 and "cannot reach etcd" in waited.stdout
    cluster.start("etcd-0")
    assert cluster.run("status", "--wait").stdout.startswith("Healthy")


@pytest.mark.parametrize("name, cause", [("memory-0", "no answer from memory-0"),
                                         ("compute-0", "some keys are not served")])
def test_an_upgrade_is_not_called_finished_for_data_that_was_not_seen(new_cluster, name, cause):
    cluster = new_cluster
    cluster.up(compute=1)
    cluster.kill(name, signal.SIGTERM)
    done = cluster.run("upgrade", "finish", check=False)
    assert done.returncode == 1 and cause in done.stderr
    cluster.up()
    cluster.run("upgrade", "finish")


def test_finishing_an_upgrade_retires_no_node_with_the_last_copy_of_some_keys(new_cluster):
    cluster = new_cluster
    cluster.up(compute=1, memory=6, compute_args="--fixed-replicas")
    cluster.patient().set("k", "v")
    holders = cluster.status()["ranges"][0]["replicas"]
    for name in holders:
        cluster.kill(name)
    for name in holders:
        cluster.run("node", "lost", name)
    done = cluster.run("upgrade", "finish", check=False)
    assert done.returncode == 1 and "some keys are not served" in done.stderr
    for name in holders:
        cluster.start(name)
    assert cluster.patient().get("k") == b"v"


def test_a_new_cluster_is_not_upgrading(cluster):
    status = cluster.status()
    assert {node["known_level"] for node in status["nodes"]} == {status["level"]}
    assert "upgrade_step" not in status
