"""The commands of recorded clients that share lasting snapshots, whichever node opened them."""

import math
import time
from dataclasses import dataclass
from random import Random
from threading import Lock
from typing import Callable

from recorded.history import Call, Words

Interval = tuple[bytes, bytes]


@dataclass(eq=False)
class Snapshot:
    id: bytes
    interval: Interval
    marks: list[bytes]  # Near keys that were being written when it was opened.
    close_at: float = math.inf


def opening(interval: Interval, ttl_s: int) -> Words:
    return (b"SNAPSHOT", b"OPEN", *interval, b"TTL", b"%d" % ttl_s)


def page(snapshot: bytes, interval: Interval, limit: int, reverse: bool = False) -> Words:
    return (b"RANGE", *interval, *[b"REV"] * reverse, b"LIMIT", b"%d" % limit, b"AT", snapshot)


def next_page(call: Call) -> Words | None:
    """None after the last page."""
    if not isinstance(call.reply, tuple) or not call.reply:
        return None
    _, start, end, *options = call.words
    last = call.reply[-2]
    assert isinstance(last, bytes), call
    start, end = (start, last) if b"REV" in options else (last + b"\0", end)
    return (b"RANGE", start, end, *options) if start < end else None


class Pagers:
    """Some snapshots are closed, and some left to expire. Both kinds are read past their end."""

    OPEN_MAX = 4

    def __init__(self, intervals: list[Interval], marks: Callable[[], list[bytes]]) -> None:
        self._intervals = intervals
        self._marks = marks
        self._lock = Lock()
        self._snapshots: list[Snapshot] = []
        self._next: dict[int, Words] = {}  # By connection.

    def commands(self, chance: Random, connection: int) -> list[Words]:
        with self._lock:
            following = self._next.pop(connection, None)
            if following and chance.random() < 0.7:
                return [following]
            if sum(snapshot.close_at < math.inf for snapshot in self._snapshots) < self.OPEN_MAX:
                return [opening(chance.choice(self._intervals), chance.choice([1, 10]))]
            snapshot = chance.choice(self._snapshots)
            (start, end), mark = snapshot.interval, chance.choice(snapshot.marks)
            reverse = mark == end or (mark != start and chance.random() < 0.5)
            read = page(snapshot.id, (start, mark) if reverse else (mark, end),
                        chance.randint(1, 12), reverse)
            if snapshot.close_at > time.monotonic():
                return [read]
            self._snapshots.remove(snapshot)
            self._next[connection] = read
            return [(b"SNAPSHOT", b"CLOSE", snapshot.id)]

    def hear(self, chance: Random, call: Call) -> None:
        if call.words[0] == b"RANGE" and (following := next_page(call)):
            self._next[call.connection] = following
        elif call.words[1] == b"OPEN" and call.outcome == "OK":
            self.share(call).close_at = time.monotonic() + chance.uniform(0, 4)

    def share(self, opened: Call) -> Snapshot:
        """It is read from now on, and closed once its time has come."""
        assert isinstance(opened.reply, bytes), opened
        start, end = interval = opened.words[2], opened.words[3]
        marks = [*interval, *(mark for mark in self._marks() if start < mark < end)]
        snapshot = Snapshot(opened.reply, interval, marks)
        with self._lock:
            self._snapshots.append(snapshot)
        return snapshot

    def withdraw(self, snapshot: Snapshot) -> None:
        with self._lock:
            self._snapshots.remove(snapshot)
