"""Clients that ask too much of a cluster. Each does so until its `with` block ends."""

import contextlib
import resource
import selectors
import signal
import socket
import subprocess
import threading
from typing import Callable, Iterator

from cluster import WEIR, Cluster
from waiting import wait_until

MIB = 1 << 20
LARGE_KEYS = [f"large:{number:02}" for number in range(60)]


def command(*words: str | bytes) -> bytes:
    encoded = [word.encode() if isinstance(word, str) else word for word in words]
    return b"*%d\r\n" % len(words) + b"".join(b"$%d\r\n%s\r\n" % (len(w), w) for w in encoded)


def large_value(key: str) -> bytes:
    return key.encode() * (MIB // len(key))


LARGE_GETS = b"".join(command("GET", key) for key in LARGE_KEYS)


def store_large_values(cluster: Cluster, keys: list[str] = LARGE_KEYS) -> None:
    with connections([cluster.node("compute-0")["resp"]], 1) as [client]:
        for key in keys:
            wait_until(lambda: ask(client, command("SET", key, large_value(key))) == b"+OK\r\n")


def ask(client: socket.socket, request: bytes) -> bytes:
    client.sendall(request)
    return read_line(client)


def read_line(client: socket.socket) -> bytes:
    """For when at most one line is due."""
    line = b""
    while not line.endswith(b"\n") and (more := client.recv(4096)):
        line += more
    return line


def resident_mib(cluster: Cluster, name: str, field: str = "VmRSS") -> float:
    """`VmHWM` is the peak."""
    with open(f"/proc/{cluster.node(name)['pid']}/status") as status:
        return next(int(line.split()[1]) for line in status if line.startswith(field)) / 1024


@contextlib.contextmanager
def connections(addresses: list[str], count: int) -> Iterator[list[socket.socket]]:
    _, most = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
    with contextlib.ExitStack() as stack:
        clients = [stack.enter_context(socket.socket()) for _ in range(count)]
        for index, client in enumerate(clients):
            host, port = addresses[index % len(addresses)].split(":")
            client.settimeout(120)
            client.connect((host, int(port)))
        yield clients


@contextlib.contextmanager
def repeating(step: Callable[[], object]) -> Iterator[None]:
    stop = threading.Event()

    def run() -> None:
        while not stop.is_set():
            step()

    thread = threading.Thread(target=run)
    thread.start()
    try:
        yield
    finally:
        stop.set()
        thread.join()


class Flood:
    """Sends the same bytes round and round on each connection, as fast as they are taken."""

    def __init__(self, clients: list[socket.socket], requests: bytes, reads: bool,
                 size_max: int) -> None:
        self.sent = dict.fromkeys(clients, 0)
        self.received = 0
        self.closed = 0
        self._requests = memoryview(requests * max(1, MIB // 4 // len(requests)))
        self._size_max = size_max
        self._room = bytearray(MIB)
        self._selector = selectors.DefaultSelector()
        for client in clients:
            client.setblocking(False)
            self._selector.register(client, selectors.EVENT_WRITE | selectors.EVENT_READ * reads)

    def step(self) -> None:
        for key, events in self._selector.select(0.05):
            assert isinstance(client := key.fileobj, socket.socket)
            try:
                if events & selectors.EVENT_READ:
                    self.received += client.recv_into(self._room)
                if events & selectors.EVENT_WRITE:
                    self._send(client)
            except ConnectionError:
                self.closed += 1
                self._selector.unregister(client)

    def _send(self, client: socket.socket) -> None:
        rest = self._requests[self.sent[client] % len(self._requests):]
        self.sent[client] += client.send(rest[:self._size_max - self.sent[client]])
        if self.sent[client] == self._size_max:
            self._selector.unregister(client)

    def finished(self) -> bool:
        return not self._selector.get_map()


@contextlib.contextmanager
def flood(address: str, requests: bytes, count: int = 1, reads: bool = True,
          size_max: int = 1 << 60) -> Iterator[Flood]:
    with connections([address], count) as clients:
        state = Flood(clients, requests, reads, size_max)
        with repeating(state.step):
            yield state


@contextlib.contextmanager
def frozen_library_client(cluster: Cluster) -> Iterator[None]:
    """A C++ client that asks for thousands of 1 MiB values at once, and is then stopped."""
    def lookups() -> float:
        return sum(cluster.metrics(node["name"])["weir_replica_lookups_total"]
                   for node in cluster.nodes("memory"))

    words = ["--closed-loop", "--window=4000", "--threads=1", "--keys=40", "--value-size=1MiB",
             "--lookups=1000", "--scans=0", "--duration=1h", "--patience=10min"]
    log = cluster.dir / "frozen.log"
    with log.open("w") as output, subprocess.Popen(
            [WEIR, "bench", f"--dir={cluster.dir}", *words], stdout=output, stderr=output) as bench:
        try:
            wait_until(lambda: "load: " in log.read_text(), 600)
            before = lookups()
            wait_until(lambda: lookups() > before, 600)  # Its load may only just have begun.
            bench.send_signal(signal.SIGSTOP)
            yield
        finally:
            bench.kill()
