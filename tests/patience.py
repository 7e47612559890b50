"""For commands whose refusal is not what a test is about: a stalled machine may refuse any."""

import time
from typing import Any, Callable, Iterable, Sequence

import redis

from waiting import wait_until

# A write that has been sent is retried for five seconds before it gets UNKNOWN.
RETRY_S = 4.9


def has_timed_out(error: Exception, sent: float) -> bool:
    return str(error).startswith("UNKNOWN") and time.monotonic() - sent > RETRY_S


def _excuse(error: Exception, sent: float, never: str | None) -> None:
    if never and never in str(error):
        raise error
    if not str(error).startswith("BUSY") and not has_timed_out(error, sent):
        raise error


def patiently(call: Callable[[], Any], never: str | None = None) -> Any:
    """Repeats the call after BUSY or a time-out's UNKNOWN, unless the error contains `never`."""
    def answered() -> list[Any]:
        sent = time.monotonic()
        try:
            return [call()]
        except redis.ResponseError as error:
            _excuse(error, sent, never)
            print(error)
            return []

    return wait_until(answered)[0]


def pipelined(client: Any, commands: Iterable[Sequence[object]],
              never: str | None = None) -> list[Any]:
    """Like `patiently`, for commands whose order does not matter. Returns the raw replies."""
    unanswered, replies = dict(enumerate(commands)), {}

    def answered() -> bool:
        pipeline, sent = client.pipeline(transaction=False), time.monotonic()
        pipeline.response_callbacks = {}
        for command in unanswered.values():
            pipeline.execute_command(*command)
        for index, reply in zip(list(unanswered), pipeline.execute(raise_on_error=False)):
            if isinstance(reply, Exception):
                _excuse(reply, sent, never)
            else:
                replies[index] = reply
                del unanswered[index]
        return not unanswered

    wait_until(answered, timeout=300, pause=0.01)
    return [replies[index] for index in sorted(replies)]


class Patient(redis.Redis):  # type: ignore[misc]
    """Sends each command `patiently`, except those of its pipelines."""

    def execute_command(self, *words: object, **options: object) -> Any:
        execute = super().execute_command
        return patiently(lambda: execute(*words, **options))
