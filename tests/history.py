"""What clients sent and got back, with times from one monotonic clock."""

import math
from dataclasses import dataclass

Words = tuple[bytes, ...]


@dataclass(frozen=True)
class Error:
    text: str


Reply = None | int | bytes | Error | tuple["Reply", ...]

# Stands for the reply of a call whose connection closed first.
LOST = Error("LOST")


class Violation(AssertionError):
    """A history that the promises do not allow."""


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
        return self.words[0] in (b"SET", b"MSET", b"DEL")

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
