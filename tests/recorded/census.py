"""KEYS and DBSIZE, which read the whole store, and so need a store of their own.

One connection makes all writes, one at a time, so the store's states are known. A read must show
one that the store could be in between its request and its reply.
"""

import contextlib
import itertools
from bisect import bisect_left
from concurrent.futures import ThreadPoolExecutor
from random import Random
from threading import Event
from typing import Iterator

from recorded.history import Call, Violation, check_outcomes
from recorded.recorder import PATIENCE_S, Connection, Server
from recorded.reference import Rows, execute
from recorded.workloads import Chain
from waiting import wait_until


def check_census(calls: list[Call]) -> None:
    """A write that fails must be repeated until it succeeds."""
    check_outcomes(calls)
    states: list[Rows] = [{}]
    began, ended = [], []
    for words, run in itertools.groupby((c for c in calls if c.writes), lambda call: call.words):
        attempts = list(run)
        states.append(execute(states[-1], words)[0])
        began.append(attempts[0].sent)
        ended.append(attempts[-1].received)
    for read in calls:
        if not read.writes and read.outcome == "OK":
            possible = states[bisect_left(ended, read.sent):bisect_left(began, read.received) + 1]
            if all(execute(rows, read.words)[1] != read.reply for rows in possible):
                raise Violation(f"{read}\nshows none of {[sorted(rows) for rows in possible]}")


class Census:
    """The writer uses the first server, which must stay up."""

    def __init__(self, servers: list[Server], seed: int) -> None:
        self.calls: list[Call] = []
        self._servers = servers
        self._chance = Random(f"census {seed}")
        self._stop = Event()

    @contextlib.contextmanager
    def running(self) -> Iterator[None]:
        with ThreadPoolExecutor(1 + len(self._servers)) as pool:
            clients = [pool.submit(self._write),
                       *(pool.submit(self._read, server) for server in self._servers)]
            try:
                yield
            finally:
                self._stop.set()
                for client in clients:
                    client.result()

    def wait_for_service(self) -> None:
        start = len(self.calls)
        wait_until(lambda: all(
            sum(call.words[0] == name and call.outcome == "OK" for call in self.calls[start:]) > 30
            for name in (b"SET", b"UNLINK", b"KEYS", b"DBSIZE")), PATIENCE_S)

    def _write(self) -> None:
        live: list[bytes] = []
        with contextlib.closing(Connection(self._servers[0], self.calls)) as client:
            for serial in itertools.takewhile(lambda _: not self._stop.is_set(), itertools.count()):
                if len(live) > self._chance.randrange(20):
                    words = [b"UNLINK", live.pop(self._chance.randrange(len(live)))]
                else:
                    live.append(f"{self._chance.choice(Chain.LINKS)}/{serial}".encode())
                    words = [b"SET", live[-1], b""]
                wait_until(lambda: client.call([tuple(words)])[0].outcome == "OK", PATIENCE_S)

    def _read(self, server: Server) -> None:
        reads = [(b"DBSIZE",), (b"KEYS", b"*"), (b"DBSIZE",), (b"KEYS", b"snapshot/[1-3]*")]
        while not self._stop.wait(0.02):
            with contextlib.suppress(ConnectionError):
                with contextlib.closing(Connection(server, self.calls)) as client:
                    while not self._stop.wait(0.002):
                        client.call([self._chance.choice(reads)])
