"""For commands whose refusal is not what a test is about: a stalled machine may refuse any.

Only BUSY is excused. UNKNOWN means that a write hung for seconds, which no test should pass over.
"""

from typing import Any, Callable, Iterable, Sequence

import redis

from waiting import wait_until

# One fence refuses up to 16 MiB of a pipeline, so a long one may never pass between two stalls.
RESENT_AT_ONCE = 200


def _excuse(error: Exception, never: str | None) -> None:
    if not str(error).startswith("BUSY") or (never and never in str(error)):
        raise error


def patiently(call: Callable[[], Any], never: str | None = None) -> Any:
    """Repeats the call after BUSY, unless the error contains `never`."""
    def answered() -> list[Any]:
        try:
            return [call()]
        except redis.ResponseError as error:
            _excuse(error, never)
            print(error)
            return []

    return wait_until(answered)[0]


def pipelined(client: Any, commands: Iterable[Sequence[object]],
              never: str | None = None) -> list[Any]:
    """Like `patiently`, for commands whose order does not matter. Returns the raw replies."""
    unanswered, replies = dict(enumerate(commands)), {}

    def send(indexes: list[int]) -> None:
        pipeline = client.pipeline(transaction=False)
        pipeline.response_callbacks = {}
        for index in indexes:
            pipeline.execute_command(*unanswered[index])
        for index, reply in zip(indexes, pipeline.execute(raise_on_error=False)):
            if isinstance(reply, Exception):
                _excuse(reply, never)
            else:
                replies[index] = reply
                del unanswered[index]

    def answered() -> bool:
        refused = list(unanswered)
        for first in range(0, len(refused), RESENT_AT_ONCE):
            send(refused[first:first + RESENT_AT_ONCE])
        return not unanswered

    send(list(unanswered))
    wait_until(answered, timeout=300, pause=0.01)
    return [replies[index] for index in sorted(replies)]


class Patient(redis.Redis):  # type: ignore[misc]
    """Sends each command `patiently`, except those of its pipelines."""

    def execute_command(self, *words: object, **options: object) -> Any:
        execute = super().execute_command
        return patiently(lambda: execute(*words, **options))
