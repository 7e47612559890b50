"""/healthz and /readyz, and a load balancer that asks them."""

import contextlib
import csv
import http.client
import os
import select
import signal
import socket
import subprocess
from pathlib import Path

import pytest

from cluster import LONG_LEASE
from patience import Patient
from test_feed_copies import OLD_NODES, covers, replace_disk, stored_changes, stored_positions
from test_fencing import ask, connect, frozen
from waiting import wait_until

EXAMPLE = Path(__file__).parents[1] / "examples/haproxy/haproxy.cfg"


def status_of(cluster, name, path):
    with contextlib.closing(http.client.HTTPConnection(cluster.node(name)["metrics"])) as page:
        page.request("GET", path)
        return page.getresponse().status


def test_a_process_is_ready_only_while_it_can_serve(new_cluster):
    cluster = new_cluster
    cluster.up(proxies=1)

    def await_status(names, status):
        for name in names:
            wait_until(lambda: status_of(cluster, name, "/readyz") == status)
            assert status_of(cluster, name, "/healthz") == 200

    await_status(["compute-0", "proxy-0", "memory-0"], 200)
    with frozen(cluster, "memory-1"), frozen(cluster, "memory-2"):
        await_status(["compute-0", "proxy-0"], 503)
    await_status(["compute-0", "proxy-0"], 200)

    for file in Path(cluster.node("memory-0")["data_dir"]).glob("journal/journal-*"):
        file.unlink(missing_ok=True)
    await_status(["memory-0"], 503)


def test_a_node_on_an_empty_disk_is_ready_only_with_the_feeds_log(new_cluster):
    cluster = new_cluster
    cluster.up(compute=1)
    stored_changes(cluster)
    first_file = min(stored_positions(cluster, name)[0] for name in OLD_NODES)
    for name in OLD_NODES:
        replace_disk(cluster, name)
        wait_until(lambda: status_of(cluster, name, "/readyz") == 200, pause=0.005)
        assert covers(stored_positions(cluster, name), *first_file)


def test_errors_blame_the_memory_nodes_that_are_away(new_cluster):
    cluster = new_cluster
    cluster.up(proxies=1, **LONG_LEASE)
    Patient(*cluster.node("proxy-0")["resp"].split(":")).set("a", 1)
    with connect(cluster, "proxy-0") as link, frozen(cluster, "memory-1"):
        cluster.kill("memory-2")
        reply = ask(link, b"GET", b"a")
        assert reply.startswith("-BUSY") and "memory-0" not in reply, reply
        assert "memory-1" in reply and "memory-2" in reply, reply
        assert "memory" in ask(link, b"SET", b"a", b"2")


def test_a_node_takes_writes_from_its_first_connection(new_cluster):
    """Its lease is so long that no stall of the machine ends it."""
    cluster = new_cluster
    cluster.up(compute_args="--lease-timeout=60s")
    cluster.run("move", "trip", "compute-0")
    cluster.kill("compute-1", signal.SIGTERM)
    with contextlib.ExitStack() as stack:
        notices = stack.enter_context(socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM))
        notices.bind("")
        notices.settimeout(120)
        env = {**os.environ, "NOTIFY_SOCKET": "@" + notices.getsockname()[1:].decode()}
        node = stack.enter_context(subprocess.Popen(cluster.node("compute-1")["argv"], env=env))
        stack.callback(node.terminate)
        assert notices.recv(100) == b"READY=1"
        with connect(cluster, "compute-1") as client:
            assert ask(client, b"SET", b"trip", b"requested") == "+OK"


@contextlib.contextmanager
def haproxy(cluster, folder, addresses):
    """Runs the example. Yields a function that gives one column of the servers' statistics."""
    text = EXAMPLE.read_text().replace("127.0.0.1:6379", f"127.0.0.1:{cluster.base_port + 50}")
    for number, (node, address) in enumerate(zip(cluster.nodes("compute"), addresses), 1):
        text = text.replace(f"10.0.2.{number}:6379 port 7401",
                            f"{address} port {node['metrics'].split(':')[1]}")
    assert "10.0." not in text
    (folder / "haproxy.cfg").write_text("global\n    stats socket unix@stats\n" + text)

    def column(name):
        with contextlib.suppress(OSError), socket.socket(socket.AF_UNIX) as stats:
            stats.connect(f"/proc/{process.pid}/cwd/stats")
            stats.sendall(b"show stat\n")
            return [row[name] for row in csv.DictReader(stats.makefile())
                    if row["svname"].startswith("compute-")]

    with subprocess.Popen(["haproxy", "-db", "-n", "100", "-f", "haproxy.cfg"],
                          cwd=folder) as process:
        try:
            wait_until(lambda: column("status") == ["UP", "UP"])
            yield column
        finally:
            process.terminate()


def test_haproxy_leaves_out_a_node_that_cannot_serve(cluster, tmp_path):
    def served_by():
        with Patient("127.0.0.1", cluster.base_port + 50, socket_timeout=60) as client:
            assert client.set("trip", "requested")
            return client.info("server")["node_name"]

    with haproxy(cluster, tmp_path, [node["resp"] for node in cluster.nodes("compute")]) as column:
        with frozen(cluster, "compute-0"):
            wait_until(lambda: column("status") == ["DOWN", "UP"])
            assert {served_by() for _ in range(4)} == {"compute-1"}
        wait_until(lambda: column("status") == ["UP", "UP"] and served_by() == "compute-0")
        with frozen(cluster, "memory-1"), frozen(cluster, "memory-2"):
            wait_until(lambda: column("status") == ["DOWN", "DOWN"])
            assert cluster.redis().ping()


@pytest.mark.long_lease
def test_haproxy_passes_no_abandoned_write_to_another_node(cluster, tmp_path):
    def abandons_one():
        with socket.create_connection(("127.0.0.1", cluster.base_port + 50)) as client:
            client.sendall(b"SET trip old\r\n")
            wait_until(lambda: "1" in column("scur"))
        # It counts only if it was still waiting for the silent node when the client left.
        in_time = column("scur")[1] == "0" and not select.select([healthy], [], [], 0)[0]
        if not in_time:
            healthy.accept()[0].close()
            wait_until(lambda: column("scur") == ["0", "0"])
        return in_time

    # With its queue full, the first answers no further connection.
    with socket.create_server(("127.0.0.1", 0), backlog=0) as silent, \
            socket.create_connection(silent.getsockname()), \
            socket.create_server(("127.0.0.1", 0)) as healthy:
        addresses = [f"127.0.0.1:{node.getsockname()[1]}" for node in (silent, healthy)]
        with haproxy(cluster, tmp_path, addresses) as column:
            wait_until(abandons_one)
            wait_until(lambda: column("scur")[0] == "0")
            assert not select.select([healthy], [], [], 1)[0]
