"""Clients that keep thousands of calls in flight, so that batches and windows fill.

Each is the only writer of its keys. So its pipeline's order alone says what each reply must be.
"""

import contextlib
import itertools
import multiprocessing
import subprocess
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from random import Random
from typing import Any, Iterator

from cluster import Cluster
from recorded.history import Call, Reply, Violation, Words
from recorded.recorder import CLOSED, Connection, Server

PREFIX = "pipe/"  # Outside the recorded intervals.
AREAS = [PREFIX + letter for letter in "abcdefgh"]

Value = bytes | None

# Past so many, a key may hold anything until it is next overwritten.
POSSIBLE_COUNT_MAX = 64
# Far beyond the time after which an abandoned write may no longer land on another.
GIVE_UP_S = 0.5


def _apply(words: Words, old: Value) -> tuple[Value, Reply]:
    match words:
        case (b"SET", _, value):
            return value, b"OK"
        case (b"GETSET", _, value):
            return value, old
        case (b"APPEND", _, value):
            return (old or b"") + value, len(old or b"") + len(value)
        case (b"INCR", _):
            return b"%d" % (int(old or 0) + 1), int(old or 0) + 1
        case (b"DEL", _):
            return None, int(old is not None)
        case (b"EXISTS", _):
            return old, int(old is not None)
        case (b"STRLEN", _):
            return old, len(old or b"")
        case (b"RANGE", key, _):
            return old, () if old is None else (key, old)
    assert words[0] == b"GET"
    return old, old


class Model:
    """The values that each key may have. A write in doubt may land until the key's next write."""

    def __init__(self) -> None:
        self.possible: dict[bytes, set[Value] | None] = {}
        self._doubted: set[bytes] = set()
        self._recent: dict[bytes, list[Call]] = {}

    def check(self, call: Call) -> None:
        key = call.words[1]
        recent = self._recent[key] = [*self._recent.get(key, [])[-11:], call]
        before = self.possible.setdefault(key, {None})
        if call.outcome == "BUSY" or (call.outcome == "LOST" and not call.writes):
            return
        if call.in_doubt:
            self._doubted.add(key)
            if before is not None:
                before |= {_apply(call.words, old)[0] for old in before}
                self.possible[key] = before if len(before) <= POSSIBLE_COUNT_MAX else None
            return
        if before is None:
            if call.words[0] not in (b"SET", b"GETSET", b"DEL"):
                return
            after = {_apply(call.words, None)[0]}
        else:
            results = (_apply(call.words, old) for old in before)
            after = {new for new, reply in results if reply == call.reply}
        if not after:
            raise Violation(f"{key!r} could hold {before} at the last of these:\n"
                            + "\n".join(map(str, recent)))
        if call.writes:
            self._doubted.discard(key)
        if key not in self._doubted:
            self.possible[key] = after


def _pipelines(name: str, chance: Random) -> Iterator[list[Words]]:
    for serial in itertools.count():
        commands: list[Words] = []
        first, key_count = serial * 20, chance.choice([3, 100, 3000])
        read_share = chance.choice([0.02, 0.5, 0.5, 0.95])
        for place in range(chance.choice([20, 300, 3000])):
            number = first + chance.randrange(key_count)
            key = f"{AREAS[number // 2 % 8]}{{{name}.{number // 2}}}{number % 2}".encode()
            value = b"<%b#%d.%d>" % (key, serial, place)
            if chance.random() < read_share:
                word = chance.choice([b"GET"] * 12 + [b"EXISTS", b"STRLEN"])
                commands.append((word, key) if chance.random() < 0.99
                                else (b"RANGE", key, key + b"\0"))
            elif number % 10 == 0:
                commands.append((b"INCR", key))
            else:
                size = 20_000 if chance.random() < 0.004 else chance.choice([0, 0, 300])
                commands.append(chance.choice([(b"SET", key, value.ljust(size, b"."))] * 5 + [
                    (b"DEL", key), (b"GETSET", key, value), (b"APPEND", key, value)]))
        yield commands


def _call(servers: list[Server], chance: Random, connection: Connection | None,
          history: list[Call], commands: list[Words]) -> Connection | None:
    try:
        connection = connection or Connection(chance.choice(servers), history)
        connection.call(commands)
        return connection
    except CLOSED:
        if connection:
            connection.close()
        time.sleep(GIVE_UP_S)
        return None


def _client(servers: list[Server], name: str, stop: Any, results: Any) -> None:
    chance, model, outcomes = Random(name), Model(), Counter[str]()
    history: list[Call] = []
    connection = None

    def call(commands: list[Words]) -> list[Call]:
        nonlocal connection
        history.clear()
        connection = _call(servers, chance, connection, history, commands)
        for one in history:
            outcomes[one.outcome] += 1
            model.check(one)
        return history

    try:
        for commands in itertools.takewhile(lambda _: not stop.is_set(), _pipelines(name, chance)):
            call(commands)
            time.sleep(0.02)
        unread = set(model.possible)
        while unread:
            reads = call([(b"GET", key) for key in itertools.islice(unread, 500)])
            unread -= {read.words[1] for read in reads if read.outcome == "OK"}
        results.put(f"KEPT {dict(outcomes)}")
    except Exception as error:
        results.put(f"WRONG {error!r:.100}\n{error!s:.6000}")


@contextlib.contextmanager
def deep_clients(cluster: Cluster, programs: list[Path], seed: int) -> Iterator[None]:
    """Three Redis clients, and one run of each build of deep_client.cc."""
    servers = [Server(node["resp"]) for node in cluster.nodes("compute") + cluster.nodes("proxy")]
    words = [PREFIX, cluster.status()["cluster_id"],
             *(node["address"] for node in cluster.nodes("compute"))]
    context = multiprocessing.get_context("spawn")
    stop, results = context.Event(), context.Queue()
    clients = [context.Process(target=_client, args=(servers, f"{seed}.{number}", stop, results),
                               daemon=True) for number in range(3)]
    with contextlib.ExitStack() as stack:
        runs = [subprocess.Popen([program, *words], stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                                 text=True) for program in programs]
        for run in runs:
            stack.callback(run.kill)
        for client in clients:
            client.start()
            stack.callback(client.kill)
        yield
        stop.set()
        with ThreadPoolExecutor() as pool:
            ends = [pool.submit(run.communicate, timeout=600) for run in runs]
        reports = [end.result()[0] for end in ends]
        reports += [results.get(timeout=600) for _ in clients]
    print(*reports, sep="\n")
    if not all(report.startswith("KEPT") for report in reports):
        raise Violation("\n".join(reports))
