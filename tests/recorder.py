"""A RESP connection that records every call, and never resends one."""

import itertools
import socket
import time
from typing import Iterable

from history import Call, Error, Reply, Words

# Far beyond any fault. A call left unanswered for so long has been dropped.
PATIENCE_S = 120


class Connection:
    _ids = itertools.count(1)

    def __init__(self, address: str, history: list[Call]) -> None:
        host, port = address.split(":")
        self.id = next(self._ids)
        self._history = history
        self._waiting: list[Call] = []
        self._socket = socket.create_connection((host, int(port)), timeout=PATIENCE_S)
        self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self._input = self._socket.makefile("rb")

    def close(self) -> None:
        self._input.close()
        self._socket.close()

    def call(self, commands: Iterable[Words]) -> list[Call]:
        self.send(commands)
        return self.receive()

    def send(self, commands: Iterable[Words]) -> None:
        """Pipelines the commands. Like `receive`, raises ConnectionError if the node has gone."""
        calls = [Call(self.id, words, time.monotonic()) for words in commands]
        self._history.extend(calls)
        self._waiting.extend(calls)
        self._socket.sendall(b"".join(_encode(call.words) for call in calls))

    def receive(self) -> list[Call]:
        """Waits for the replies to all that was sent."""
        calls, self._waiting = self._waiting, []
        for call in calls:
            call.reply = self._read_reply()
            call.received = time.monotonic()
        return calls

    def _read_reply(self) -> Reply:
        line = self._input.readline()
        if not line.endswith(b"\r\n"):
            raise ConnectionError("closed")
        kind, text = line[:1], line[1:-2]
        if kind == b"+":
            return text
        if kind == b"-":
            return Error(text.decode())
        number = int(text)
        if kind == b":":
            return number
        if kind == b"*":
            return tuple(self._read_reply() for _ in range(number))
        assert kind == b"$", line
        if number < 0:
            return None
        data = self._input.read(number + 2)
        if len(data) < number + 2:
            raise ConnectionError("closed")
        return data[:-2]


def _encode(words: Words) -> bytes:
    return b"*%d\r\n" % len(words) + b"".join(b"$%d\r\n%b\r\n" % (len(w), w) for w in words)
