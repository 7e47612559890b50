"""A trip ledger on redis-py."""

import argparse
import contextlib
import sys
import time
from typing import Any, Callable

import redis

from common import connect, transact, unchanged

Rows = list[tuple[str, str]]


def key(trip: int, field: str) -> str:
    """Keys that are equal up to the "}" form a group, which one owner writes in one step."""
    return f"trips/{{trip:{trip}}}{field}"


def retry(attempt: Callable[[], Any]) -> Any:
    """After BUSY nothing has happened. After UNKNOWN the write may have, so it must be safe to
    repeat. On one connection, the earlier attempt cannot take effect after the later one."""
    in_doubt = False
    pause = 0.01
    while True:
        try:
            return attempt()
        except redis.ResponseError as error:
            code = str(error).split()[0]
            in_doubt |= code == "UNKNOWN"
            if code not in ("BUSY", "UNKNOWN") or pause > 20:
                if in_doubt:
                    raise RuntimeError("the write may have happened") from error
                raise
            print("trying again:", error, file=sys.stderr)
        time.sleep(pause)
        pause *= 2


def send(client: redis.Redis, *command: object, **options: bool) -> Any:
    return retry(lambda: client.execute_command(*command, **options))


def update(client: redis.Redis, trip: int, old_state: str | None, **fields: str) -> None:
    """All fields or none. They include a new state, so a repeat finds nothing to do."""
    words = [word for field, value in fields.items() for word in (key(trip, field), value)]
    retry(lambda: transact(client, [["MSET", *words]], unchanged(key(trip, "state"), old_state)))


def request(client: redis.Redis, trip: int, rider: str) -> None:
    """Starts the trip again, if an earlier run has left it."""
    if (state := send(client, "GET", key(trip, "state"))) != "requested":
        update(client, trip, state, rider=rider, state="requested", fare="0.00")


def take(client: redis.Redis, trip: int, driver: str) -> bool:
    """Only one driver gets the trip. The new state names the driver, so a repeat can tell that its
    own earlier attempt won."""
    taken = f"taken by {driver}"
    # get=True makes redis-py return the old value as it is.
    old = send(client, "SET", key(trip, "state"), taken, "IFEQ", "requested", "GET", get=True)
    return old in ("requested", taken)


def scan(client: redis.Redis, start: str, end: str, *options: object) -> Rows:
    flat = send(client, "RANGE", start, end, *options)
    return list(zip(flat[::2], flat[1::2]))


def show(title: str, rows: Rows) -> None:
    print(title)
    for name, value in rows:
        print(f"  {name} = {value}")


def run(client: redis.Redis) -> None:
    request(client, 42, "ana")
    request(client, 43, "bo")
    for driver in ("kim", "lee"):
        print(driver, "takes trip 42" if take(client, 42, driver) else "is too late")
    update(client, 42, "taken by kim", state="paid", fare="18.50")
    show("trip 42", scan(client, key(42, ""), key(42, "~")))

    start, end = key(42, ""), key(43, "~")
    snapshot = send(client, "SNAPSHOT", "OPEN", start, end, "TTL", 300)
    take(client, 43, "lee")  # No page shows this.
    page = 1
    while rows := scan(client, start, end, "LIMIT", 4, "AT", snapshot):
        show(f"page {page}", rows)
        start, page = rows[-1][0] + "\0", page + 1
    # If this fails, the snapshot ends when its time is up.
    with contextlib.suppress(redis.ResponseError):
        client.execute_command("SNAPSHOT", "CLOSE", snapshot)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("address", nargs="?", default="127.0.0.1:7000", help="a Redis port")
    run(connect(parser.parse_args().address))
