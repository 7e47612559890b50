"""What clients sent and got back, with times from one monotonic clock."""

import itertools
import math
from dataclasses import dataclass
from typing import Iterable

Words = tuple[bytes, ...]

_WRITES = (b"SET", b"MSET", b"DEL", b"UNLINK", b"SETNX", b"MSETNX", b"GETSET", b"GETDEL",
           b"DELIFEQ", b"APPEND", b"SETRANGE", b"INCR", b"DECR", b"INCRBY", b"DECRBY",
           b"INCRBYFLOAT", b"ADDBY", b"PEXPIRE", b"PERSIST", b"DELRANGE")

# A step's failure on its key's value is a result like any other.
NOT_AN_INTEGER = "value is not an integer or out of range"


@dataclass(frozen=True)
class Error:
    text: str


Reply = None | int | bytes | Error | tuple["Reply", ...]

# Stands for the reply of a call whose connection closed first.
LOST = Error("LOST")

# A compute node that is frozen, dead or cut off from the memory nodes is fenced within this time.
FENCE_S = 0.1


class Violation(AssertionError):
    """A history that the promises do not allow."""


class Undecided(Violation):
    """A history that a check could not judge within its bounds."""


@dataclass(eq=False)
class Call:
    """Calls of one connection appear in a history in the order in which they were sent."""

    connection: int
    words: Words
    sent: float
    received: float = math.inf
    reply: Reply = LOST
    address: str = ""  # Of the node that it was sent to.
    # No other connection's write or lookup of its keys that is sent after this comes before it.
    fenced: float = math.inf

    @property
    def outcome(self) -> str:
        """OK, or the first word of the error. An EXEC after a WATCH may always be ABORTED."""
        reply = self.reply  # Another thread may be setting it.
        if isinstance(reply, Error) and not reply.text.endswith(NOT_AN_INTEGER):
            return reply.text.split()[0]
        return "ABORTED" if reply is None and b"WATCHED" in self.words else "OK"

    @property
    def writes(self) -> bool:
        return self.words[0] in (*_WRITES, b"MULTI", b"WATCH")

    @property
    def changes(self) -> bool:
        """Unlike a WATCH, or a transaction that only reads."""
        commands = queued(self.words) if self.words[0] == b"MULTI" else [self.words]
        return any(words[0] in _WRITES for words in commands)

    @property
    def in_doubt(self) -> bool:
        return self.writes and self.outcome in ("UNKNOWN", "LOST")

    @property
    def deadline(self) -> float:
        """The latest time at which the call can take effect."""
        return math.inf if self.in_doubt else self.received

    def __str__(self) -> str:
        fence = f", fenced at {self.fenced:.6f}" if self.fenced < math.inf else ""
        return (f"{self.sent:.6f}..{self.received:.6f} connection {self.connection}{fence}: "
                f"{abridged(self.words)} -> {abridged(self.reply)}")


def transaction(commands: Iterable[Words]) -> Words:
    """One call that stands for MULTI, the commands and EXEC. Its reply is that of EXEC.

    The last command may be EXEC itself, with conditions. The last of those may be `WATCHED key
    tag`, which names the call `WATCH key tag`. Neither that condition nor the tag is sent.
    """
    return (b"MULTI", *(word for command in commands for word in (*command, b";")))


def queued(words: Words) -> list[Words]:
    """The commands of a transaction."""
    runs = itertools.groupby(words[1:], key=lambda word: word == b";")
    return [tuple(run) for is_separator, run in runs if not is_separator]


def abridged(reply: Reply) -> str:
    """Leaves out the dots that pad values."""
    if isinstance(reply, tuple):
        return f"[{' '.join(map(abridged, reply))}]"
    return reply.rstrip(b".").decode(errors="replace") if isinstance(reply, bytes) else str(reply)


def fence(calls: list[Call], address: str, began: float, ended: float) -> None:
    """Marks the writes that were open at a node which had no lease between those times."""
    fenced = began + FENCE_S
    for call in calls if fenced < ended else ():
        was_open = call.sent < ended and call.deadline > fenced
        if call.address == address and was_open and call.changes:
            call.fenced = min(call.fenced, fenced)


def check_outcomes(calls: list[Call]) -> None:
    """A valid command gets its result, BUSY, or if it writes UNKNOWN."""
    for call in calls:
        if call.outcome not in ("OK", "BUSY", "LOST", "ABORTED") and not call.in_doubt:
            raise Violation(f"an error that no fault excuses: {call}")
