"""What clients sent and got back, with times from one monotonic clock."""

import itertools
import math
from dataclasses import dataclass
from typing import Iterable

Words = tuple[bytes, ...]


@dataclass(frozen=True)
class Error:
    text: str


Reply = None | int | bytes | Error | tuple["Reply", ...]

# Stands for the reply of a call whose connection closed first.
LOST = Error("LOST")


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

    @property
    def outcome(self) -> str:
        """OK, or the first word of the error."""
        return self.reply.text.split()[0] if isinstance(self.reply, Error) else "OK"

    @property
    def writes(self) -> bool:
        return self.words[0] in (b"SET", b"MSET", b"DEL", b"UNLINK", b"MULTI")

    @property
    def in_doubt(self) -> bool:
        return self.writes and self.outcome in ("UNKNOWN", "LOST")

    @property
    def deadline(self) -> float:
        """The latest time at which the call can take effect."""
        return math.inf if self.in_doubt else self.received

    def __str__(self) -> str:
        return (f"{self.sent:.6f}..{self.received:.6f} connection {self.connection}: "
                f"{abridged(self.words)} -> {abridged(self.reply)}")


def transaction(commands: Iterable[Words]) -> Words:
    """One call that stands for MULTI, the commands and EXEC. Its reply is that of EXEC."""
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


def check_outcomes(calls: list[Call]) -> None:
    """A valid command gets its result, BUSY, or if it writes UNKNOWN."""
    for call in calls:
        if call.outcome not in ("OK", "BUSY", "LOST") and not call.in_doubt:
            raise Violation(f"an error that no fault excuses: {call}")
