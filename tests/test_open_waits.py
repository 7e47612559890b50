"""Open bugs: writes that are late, and reads across ranges that starve."""

import contextlib
import json
import signal
import socket
import socketserver
import subprocess
import time
from threading import Event, Thread

import redis

from admin import owner_of
from background import in_background
from cluster import WEIR
from open_bugs import open_bug, promise
from patience import patiently
from waiting import wait_until


@open_bug("some writes wait for over 50 ms", race=True)
def test_no_write_waits_50_ms_while_one_node_of_each_kind_fails(cluster):
    owner = owner_of(cluster.status(), b"ledger/")
    with subprocess.Popen([WEIR, "bench", "--dir", cluster.dir, "--json", "--keys=20000",
                           "--rate=250000", "--duration=2s"], stdout=subprocess.PIPE) as bench:
        wait_until(lambda: cluster.metrics(owner)["weir_owner_writes_total"] > 150000
                   or bench.poll() is not None)
        cluster.kill(owner, signal.SIGSTOP)
        cluster.kill("memory-0", signal.SIGSTOP)
        result = json.loads(bench.stdout.read().splitlines()[-1])
    cluster.kill(owner)
    cluster.kill("memory-0")
    promise(result["writes"]["worst_ms"] <= 50, result["writes"])


@contextlib.contextmanager
def distant(address):
    """Yields an address that leads to this one, with 30 ms added each way."""
    def relay(source, sink):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 20):
                time.sleep(0.03)
                sink.sendall(data)
            sink.shutdown(socket.SHUT_WR)

    class Handler(socketserver.BaseRequestHandler):
        def handle(self):
            with contextlib.suppress(OSError), socket.create_connection(address) as node:
                Thread(target=relay, args=(node, self.request), daemon=True).start()
                relay(self.request, node)

    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), Handler) as server:
        server.daemon_threads = True
        Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield "%s:%d" % server.server_address
        finally:
            server.shutdown()


@open_bug("reads across ranges starve if an owner is over 20 ms away", race=True)
def test_a_read_across_a_distant_owner_is_served_while_writes_go_on(new_cluster):
    cluster, stop = new_cluster, Event()
    cluster.up(compute=1)
    port = cluster.base_port + 498
    with distant(("127.0.0.1", port)) as address, subprocess.Popen(
            [WEIR, "compute", "--name", "far", "--listen", f"127.0.0.1:{port}", "--lanes", "1",
             "--advertise", address, "--resp", "127.0.0.1:0", "--metrics", "127.0.0.1:0",
             "--etcd-endpoints", cluster.node("etcd-0")["address"]]) as far:
        try:
            cluster.run("split", "m")
            for key, owner in ("a", "compute-0"), ("z", "far"):
                wait_until(lambda: cluster.run("move", key, owner, check=False).returncode == 0)

            def writer(key):
                client = cluster.redis()
                while not stop.is_set():
                    patiently(lambda: client.set(key, "taken"))

            with in_background([lambda: writer("a"), lambda: writer("z")], stop):
                wait_until(lambda: all(patiently(lambda: cluster.redis().get(key)) for key in "az"))
                for _ in range(3):
                    try:
                        cluster.redis().execute_command("RANGE", "", "")
                    except redis.ResponseError as error:
                        assert str(error).startswith("BUSY"), error
                        promise(False, error)
        finally:
            far.kill()
