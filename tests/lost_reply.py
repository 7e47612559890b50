"""A relay that ends one connection just before the reply to a command that was applied."""

import contextlib
import select
import socket
import socketserver
from collections.abc import Iterator
from threading import Event, Thread
from urllib.parse import urlsplit


@contextlib.contextmanager
def losing_one_reply(url: str, after: bytes) -> Iterator[str]:
    """Gives a URL in place of that one. It loses the first reply with a number in it, on a
    connection that has sent those bytes."""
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
                    elif after in sent.upper() and b"\n:" in b"\n" + data and not lost.is_set():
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
