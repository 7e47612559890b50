"""Relays that end one connection, amid a command or just before its reply."""

import contextlib
import select
import socket
import socketserver
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager
from threading import Event, Thread
from urllib.parse import urlsplit


@contextlib.contextmanager
def _relay(url: str, ends: Callable[[bytes, bytes], bool]) -> Iterator[str]:
    """Gives a URL in place of that one. `ends` is asked before anything is passed on, with all
    that the connection has sent, and the reply if that is what comes."""
    target, lost = urlsplit(url), Event()

    class Relay(socketserver.BaseRequestHandler):
        def handle(self) -> None:
            near, sent = self.request, b""
            with contextlib.suppress(ConnectionError), \
                    socket.create_connection((target.hostname, target.port or 0)) as far:
                while True:
                    source = select.select([near, far], [], [])[0][0]
                    if not (data := source.recv(1 << 16)):
                        return
                    if source is near:
                        sent += data
                    if not lost.is_set() and ends(sent, b"" if source is near else data):
                        return lost.set()
                    (far if source is near else near).sendall(data)

    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), Relay) as server:
        server.daemon_threads = True
        Thread(target=server.serve_forever, args=[0.01]).start()
        try:
            yield url.replace(f":{target.port}", f":{server.server_address[1]}")
        finally:
            server.shutdown()
    assert lost.is_set()


def losing_one_reply(url: str, after: bytes) -> AbstractContextManager[str]:
    """Loses the first reply with a number in it, on a connection that has sent those bytes."""
    return _relay(url, lambda sent, reply: after in sent.upper() and b"\n:" in b"\n" + reply)


def cutting_one_connection(url: str, at: bytes) -> AbstractContextManager[str]:
    """Loses the first packet with those bytes."""
    return _relay(url, lambda sent, _: at in sent)
