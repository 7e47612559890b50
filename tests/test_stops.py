"""A compute node that is told to stop answers all that it began, and begins nothing else."""

import contextlib
import json
import re
import signal
import socket
import subprocess
import time
from pathlib import Path
from threading import Event, Timer

import pytest

from admin import everything
from background import in_background
from greedy import MIB, command
from test_bench import interrupt, start_long_run
from test_storage import RETRY_S
from waiting import wait_until


def share_keys(cluster):
    """Keys below "m" belong to compute-0 and the rest to compute-1."""
    cluster.run("split", "m")
    cluster.run("move", "a", "compute-0")
    cluster.run("move", "m", "compute-1")


def connect(cluster):
    host, port = cluster.node("compute-0")["resp"].split(":")
    return socket.create_connection((host, int(port)), timeout=60)


@contextlib.contextmanager
def balances(cluster, name):
    """Runs ioredis clients on the node, and yields a function that waits until they get on."""
    address = cluster.node(name)["resp"]
    words = [f"redis://{address}"]
    if cluster.tls.exists():
        words = [f"redis://:{cluster.credential('password')}@{address}", cluster.tls / "ca.crt"]
    with subprocess.Popen(["node", Path(__file__).parent / "node/balances.js", *words], text=True,
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE) as clients:
        def writes():
            print(file=clients.stdin, flush=True)
            return json.loads(clients.stdout.readline())["writes"]

        def get_on():
            goal = writes() + 1000
            wait_until(lambda: writes() > goal)

        try:
            get_on()
            yield get_on
            assert json.loads(clients.communicate(timeout=120)[0])["wrong"] == []
        finally:
            clients.kill()


@pytest.mark.parametrize("flags", [{}, {"tls": True}], ids=["plain", "tls"])
def test_clients_that_resend_keep_right_balances(new_cluster, flags):
    cluster = new_cluster
    cluster.up(**flags)
    share_keys(cluster)
    with balances(cluster, "compute-0") as get_on:
        # The clients' own node, the one that it forwards to, a drained one, and all at once.
        for name in ("compute-0", "compute-1"):
            cluster.kill(name, signal.SIGTERM)
            cluster.start(name)
            share_keys(cluster)
            get_on()
        cluster.run("node", "drain", "compute-0")
        get_on()
        cluster.kill("compute-0", signal.SIGTERM)
        cluster.start("compute-0")
        share_keys(cluster)
        get_on()
        cluster.down()
        cluster.up()
        get_on()


def test_a_client_that_goes_on_sending_gets_a_reply_to_each_write_that_landed(cluster):
    """Its unread input must not make the node's kernel reset the connection."""
    share_keys(cluster)
    keys, replies = [], bytearray()

    def send(client):
        """Always stops in the middle of a command, so that it leaves no gap."""
        client.sendall(b"SET ")
        with contextlib.suppress(ConnectionError):
            while not ended.wait(0.001):
                batch = [b"%c%d" % (b"az"[i % 2], len(keys) + i) for i in range(20)]
                keys.extend(batch)
                client.sendall(b"".join(key + b" v\r\nSET " for key in batch))

    ended = Event()
    with connect(cluster) as client, in_background([lambda: send(client)], ended):
        replies += client.recv(MIB)
        cluster.kill("compute-0", signal.SIGINT)
        while data := client.recv(MIB):
            replies += data
        # The node waits for this client to close, and `start` for the node.
        stopping = cluster.node("compute-0")["pid"]
        Timer(0.3, ended.set).start()
        cluster.start("compute-0")
    assert cluster.node("compute-0")["pid"] != stopping
    landed = {key for key, reply in zip(keys, replies.splitlines()) if reply == b"+OK"}
    assert set(everything(cluster.patient(1))) == landed


def test_a_reply_that_is_read_only_after_the_stop_is_still_there(cluster):
    """Also once the client's next command has been answered with a reset."""
    with connect(cluster) as client:
        client.sendall(command("SET", "first", "v"))
        client.recv(1, socket.MSG_PEEK)
        cluster.kill("compute-0", signal.SIGTERM)
        with pytest.raises(ConnectionError):
            wait_until(lambda: client.sendall(command("SET", "second", "v")))
        with client.makefile("rb") as stream:
            [reply] = stream.readlines()
    assert list(everything(cluster.patient(1))) == ([b"first"] if reply == b"+OK\r\n" else [])


def test_cpp_clients_are_left_in_doubt_about_no_write(new_cluster):
    """Not even when no node is left that could tell them.

    With one lane no range moves, which would put writes in doubt for a cause other than the stop.
    """
    cluster = new_cluster
    cluster.up(compute=1, compute_lanes=1)
    bench = start_long_run(cluster, rate=5000)
    try:
        cluster.kill("compute-0", signal.SIGTERM)
        # The cluster stays down, because a backlog at the end would count as unknown too.
        time.sleep(RETRY_S + 1)
        result = interrupt(bench)
    finally:
        bench.kill()
    assert result["writes"]["count"] > 0 and result["writes"]["refused"] > 0
    assert result["writes"]["unknown"] == result["deletes"]["unknown"] == result["wrong"] == 0


def test_a_node_with_many_ranges_hands_them_to_willing_nodes(new_cluster):
    cluster = new_cluster
    cluster.up(compute_lanes=1)
    cluster.run("split", "k", *(f"--and=k{number}" for number in range(58)))

    def handed_over(name):
        cluster.kill(name, signal.SIGTERM)
        cluster.wait_healthy()
        return int(re.findall(r"handed (\d+)", Path(cluster.node(name)["log"]).read_text())[-1])

    wait_until(lambda: min(node["ranges"] for node in cluster.status()["nodes"]) >= 24)
    assert handed_over("compute-1") > 0
    cluster.start("compute-1")
    cluster.run("node", "drain", "compute-1")
    wait_until(lambda: "draining" in Path(cluster.node("compute-1")["log"]).read_text())
    assert handed_over("compute-0") == 0


def test_a_client_that_never_reads_cannot_keep_a_node_running(cluster):
    cluster.patient().set("large", bytes(MIB))
    with connect(cluster) as client:
        client.sendall(command(b"GET", b"large") * 100)
        client.recv(1, socket.MSG_PEEK)
        cluster.kill("compute-0", signal.SIGTERM)
    log = Path(cluster.node("compute-0")["log"]).read_text()
    assert "have not taken their last replies" in log and "stopped cleanly" in log


def test_nodes_survive_sighup(cluster):
    for name in ("compute-0", "memory-0"):
        cluster.kill(name, signal.SIGHUP)
        wait_until(lambda: "SIGHUP" in Path(cluster.node(name)["log"]).read_text())
        assert cluster.running(name)
    assert cluster.patient().set("key", "value")
