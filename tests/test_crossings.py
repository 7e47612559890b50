"""Deep pipelines of commands across groups, each reply of which is known beforehand.

Every connection has keys of its own, so its replies must be those of one command after another.
Its transactions also move money among a few accounts that all share, and so meet the others' locks.
A reader of the feed and a secondary cluster must see that money conserved, and end with the same
rows. It runs with WEIR_PROMISE_SEEDS=FIRST-LAST.
"""

import itertools
import re
import signal
import time
from collections import Counter
from contextlib import ExitStack
from functools import partial
from random import Random
from threading import Event

import pytest
import redis

from admin import differences, everything
from background import in_background
from conftest import managed_cluster
from continuous import Backup
from recorded.faults import Faults
from test_promises import BOUNDS
from test_secondary import following_of, shown_point
from waiting import wait_until

AREAS = [b"a", b"d", b"g", b"k"]
ACCOUNTS = [area + b"/shared" for area in AREAS]
NEVER = b"4102444800"  # A deadline that is not reached.
FAULT_COUNT = 24

pytestmark = pytest.mark.skipif(not Faults.THOROUGH, reason="only with WEIR_PROMISE_SEEDS")


class Failed(Exception):
    """A command has failed on its key's value."""


def number_in(value):
    if value is None:
        return 0
    if not value.lstrip(b"-").isdigit() or b"%d" % int(value) != value:
        raise Failed
    return int(value)


def apply(rows, name, *words):
    """Rows are pairs of a value and whether it has a deadline."""
    def value(key):
        return rows.get(key, (None,))[0]

    def change(key, new):
        rows[key] = new, rows.get(key, (None, False))[1]

    key = words[0]
    if name == b"MSETNX" and any(key in rows for key in words[::2]):
        return 0
    if name in (b"MSET", b"MSETNX"):
        rows.update((key, (new, False)) for key, new in zip(words[::2], words[1::2]))
        return b"OK" if name == b"MSET" else 1
    if name == b"SET":
        rows[key] = words[1], b"EXAT" in words
        return b"OK"
    if name == b"DEL":
        return sum(rows.pop(key, None) is not None for key in words)
    if name == b"DELRANGE":
        for gone in [each for each in rows if key <= each < words[1]]:
            del rows[gone]
        return b"OK"
    if name == b"PERSIST":
        had = rows.get(key, (None, False))[1]
        if had:
            rows[key] = value(key), False
        return int(had)
    if name in (b"INCRBY", b"ADDBY"):
        total = number_in(value(key)) + int(words[1])
        change(key, b"%d" % total)
        return total if name == b"INCRBY" else b"OK"
    if name == b"APPEND":
        change(key, (value(key) or b"") + words[1])
        return len(value(key))
    return {b"GET": lambda: value(key),
            b"GETRANGE": lambda: (value(key) or b"")[1:3],
            b"MGET": lambda: [*map(value, words)],
            b"EXISTS": lambda: sum(key in rows for key in words),
            b"EXPIRETIME": lambda: -2 if key not in rows else int(NEVER) if rows[key][1] else -1,
            }[name]()


class Client:
    def __init__(self, cluster, number, seed):
        self._cluster, self._number, self._chance = cluster, number, Random(seed * 100 + number)
        self._round = 0
        self.counts = Counter()
        self._start_anew()

    def _start_anew(self):
        """After a doubt, on keys that nothing has been sent for."""
        self._round += 1
        self._groups = [b"%s/{%d.%d}" % (area, self._number, self._round) for area in AREAS]
        self._rows = {}

    def _key(self, names=b"xyn"):
        return self._chance.choice(self._groups) + bytes([self._chance.choice(names)])

    def _command(self):
        chance, key = self._chance, self._key
        keys = [key(b"xy") for _ in range(chance.randint(2, 4))]
        new = b"v%d" % chance.randrange(10**6)
        pairs = [word for each in keys for word in (each, new)]
        amount = b"%d" % chance.randint(-9, 9)
        return chance.choice([
            (b"MSET", *pairs), (b"MSET", *pairs), (b"MSETNX", *pairs), (b"DEL", *keys, key()),
            (b"SET", keys[0], new), (b"SET", key(b"n"), amount, b"EXAT", NEVER),
            (b"PERSIST", key()), (b"EXPIRETIME", key()), (b"APPEND", keys[0], b"+"),
            (b"INCRBY", key(b"nnnnnnx"), amount), (b"ADDBY", key(b"n"), amount),
            (b"ADDBY", key(b"n"), amount), (b"GET", key()), (b"GET", key()),
            (b"GETRANGE", key(), b"1", b"2"), (b"MGET", *keys, key()), (b"EXISTS", *keys)])

    def _unit(self):
        """A command, or a transaction with what it watches and a command that comes between."""
        chance = self._chance
        if chance.random() < 0.02:
            group = chance.choice(self._groups)
            return [(b"DELRANGE", group, group + b"~")]
        if chance.random() < 0.6:
            return [self._command()]
        commands = [self._command() for _ in range(chance.randint(1, 3))]
        payer, payee = chance.sample(ACCOUNTS, 2)
        for payment in (b"ADDBY", payer, b"-1"), (b"ADDBY", payee, b"1"):
            commands.insert(chance.randint(0, len(commands)), payment)
        condition = chance.choice([(), (), (b"IFGE", self._key(b"n"), b"0"), (b"XX", self._key())])
        watch = []
        if chance.random() < 0.15:
            watch = [(b"WATCH", self._key(b"xy"), self._key(b"xy")),
                     (b"MSET", self._key(b"xy"), b"w", self._key(b"xy"), b"w")]
        return [*watch, (b"MULTI",), *commands, (b"EXEC", *condition)]

    def _expect(self, commands, condition=()):
        rows = dict(self._rows)
        if condition and not (condition[1] in rows if condition[0] == b"XX"
                              else number_in(rows.get(condition[1], (None,))[0]) >= 0):
            return None
        try:
            replies = [b"OK" if words[1] in ACCOUNTS else apply(rows, *words) for words in commands]
        except Failed:
            return "failed"
        self._rows = rows
        return replies

    def _judge(self, unit, replies):
        is_spoiled = False
        if is_watched := unit[0][0] == b"WATCH":
            self._judge(unit[1:2], replies[1:2])
            is_spoiled = replies[1] == b"OK" and bool({*unit[0][1:]} & {*unit[1][1::2]})
            unit = unit[2:]
        reply = replies[-1]
        if isinstance(reply, redis.ResponseError):
            if "BUSY" in str(reply):
                self.counts["refused"] += 1
                return
            assert "not an integer" in str(reply), (unit, reply)
            reply = "failed"
        if is_watched and reply is None:  # So it may be after any fail-over.
            self.counts["watch failed" if is_spoiled else "watch or condition failed"] += 1
            return
        assert not is_spoiled, (unit, reply)
        if len(unit) > 1:
            expected = self._expect(unit[1:-1], unit[-1][1:])
        elif (expected := self._expect(unit)) != "failed":
            expected, = expected
        assert reply == expected, (unit, reply, expected)
        self.counts["watched" if is_watched else "transaction" if len(unit) > 1 else "command"] += 1

    def run(self, stop):
        connection = self._cluster.redis(self._number % 2).connection_pool.make_connection()

        def read():
            try:
                return connection.read_response()
            except redis.ResponseError as error:
                return error

        while not stop.is_set():
            units = [self._unit() for _ in range(self._chance.choice([3, 20, 60]))]
            try:
                connection.send_packed_command(
                    connection.pack_commands([words for unit in units for words in unit]))
                answered = [(unit, [read() for _ in unit]) for unit in units]
            except redis.ConnectionError:
                answered = None
                time.sleep(0.1)
            if answered is None or "UNKNOWN" in str([replies for _, replies in answered]):
                self.counts["doubt"] += 1
                self._start_anew()
                continue
            for index, (unit, replies) in enumerate(answered):
                try:
                    self._judge(unit, replies)
                except AssertionError:
                    print(*answered[:index + 1], sep="\n")
                    raise


def churn(cluster, chance, stop):
    """Keys with short lives, which transactions end, prolong and make last. None may come back."""
    client, gone = cluster.redis(1), set()
    for number in itertools.count():
        if stop.wait(0.005):
            return
        new, *old = (b"%s/brief%d" % (AREAS[age % 4], age) for age in range(number, number - 9, -1))
        other, life = chance.choice(old), chance.choice([1, 5, 20, 100])
        transaction = client.pipeline().set(new, "lasting").set(new, number, px=life)
        for key in old:
            transaction.exists(key)
        transaction.execute_command(*chance.choice([("PERSIST", other), ("PEXPIRE", other, life)]))
        transaction.set(chance.choice(AREAS) + b"/home", number)
        try:
            if number % 3 == 0:
                client.set(new, "lasting")
            for key, exists in zip(old, transaction.execute()[2:]):
                assert not (exists and key in gone), key
                if not exists:
                    gone.add(key)
        except (redis.ConnectionError, redis.ResponseError) as error:
            check_is_passing(error)


def check_is_passing(error):
    assert isinstance(error, redis.ConnectionError) or re.search("BUSY|UNKNOWN", str(error)), error
    time.sleep(0.1)  # A write in doubt is then late.


def money_in(rows):
    return sum(int(rows.get(account) or 0) for account in ACCOUNTS)


def follow_feed(cluster, cursor, rows, stop, counts):
    """Ends once it has had all that was acknowledged before the stop."""
    client, deadlines = cluster.redis(0), {}
    while True:
        is_last = stop.is_set()
        try:
            cursor, changes = client.execute_command("FEED", "READ", cursor, "LIMIT", 300)
        except (redis.ConnectionError, redis.ResponseError) as error:
            check_is_passing(error)
            continue
        for kind, key, third, deadline, ends_batch in changes:
            if kind == b"set":
                rows[key], deadlines[key] = third, deadline
            elif kind == b"expire":
                for each in [each for each in rows if key <= each and (not third or each < third)]:
                    if deadlines[each] and deadlines[each] <= deadline:
                        del rows[each]
            elif kind == b"del":
                rows.pop(key, None)
            elif kind == b"delrange":
                apply(rows, b"DELRANGE", key, third)
            if ends_batch:
                assert money_in(rows) == 0
                counts["batch"] += 1
        if is_last and not changes:
            return
        time.sleep(0.02)


def audit(cluster, stop, counts, name):
    client = cluster.redis(0)
    while not stop.wait(0.03):
        try:
            assert money_in(dict(zip(ACCOUNTS, client.mget(ACCOUNTS)))) == 0
            flat = client.execute_command("RANGE", ACCOUNTS[0], ACCOUNTS[-1] + b"0", "LIMIT", 10**5)
            assert money_in(dict(zip(flat[::2], flat[1::2]))) == 0
            counts[name] += 1
        except (redis.ConnectionError, redis.ResponseError) as error:
            check_is_passing(error)


def strike(cluster, chance):
    node = chance.choice(cluster.nodes(chance.choice(["compute", "compute", "memory"])))["name"]
    key = chance.choice(AREAS).decode() + chance.choice(["/t", "/{1", "/{3", "/s"])
    kind = chance.choice(["kill", "freeze", "move", "split"])
    if kind == "kill":
        cluster.kill(node)
        time.sleep(chance.random())
        cluster.start(node)
    elif kind == "freeze":
        cluster.kill(node, signal.SIGSTOP)
        time.sleep(chance.choice([0.05, 0.3, 1.5]))
        cluster.kill(node, signal.SIGCONT)
    elif kind == "move":
        cluster.run("move", key, chance.choice(cluster.nodes("compute"))["name"], check=False)
    else:
        cluster.run("split", key, check=False)
    cluster.wait_healthy()
    time.sleep(chance.random())


@pytest.mark.parametrize("seed", range(BOUNDS[0], BOUNDS[-1] + 1))
def test_replies_the_feed_and_a_secondary_agree(tmp_path, seed):
    chance, stop, drained, counts, fed = Random(seed), Event(), Event(), Counter(), {}
    with ExitStack() as stack:
        primary = stack.enter_context(managed_cluster(tmp_path / "primary"))
        secondary = stack.enter_context(managed_cluster(tmp_path / "secondary"))
        primary.up(compute=3, memory=4, memory_lanes=1, memtable_size="64KiB")
        secondary.up(compute_lanes=1, memory_lanes=1)
        for index, area in enumerate(AREAS[1:]):
            primary.run("split", area.decode())
            primary.run("move", area.decode(), f"compute-{index}")
        secondary.run("split", "e")
        cursor = primary.patient().execute_command("FEED", "OPEN", "", "")
        backup = stack.enter_context(Backup(primary, tmp_path / "backup").running())
        stack.enter_context(following_of(backup, secondary))
        wait_until(lambda: shown_point(secondary))
        clients = [Client(primary, number, seed) for number in range(4)]
        jobs = [*(partial(client.run, stop) for client in clients),
                partial(churn, primary, Random(seed), stop),
                partial(audit, primary, stop, counts, "audit"),
                partial(audit, secondary, stop, counts, "far audit")]
        with in_background([partial(follow_feed, primary, cursor, fed, drained, counts)], drained):
            with in_background(jobs, stop):
                for _ in range(FAULT_COUNT):
                    strike(chance.choice([primary, primary, primary, secondary]), chance)
            primary.run("demote")
            wait_until(lambda: all(primary.patient().pttl(key) == -1
                                   for key in everything(primary.patient()) if b"brief" in key))
            rows = everything(primary.patient())
        assert differences(fed, rows) == []
        backup.next_point()
        secondary.run("promote", backup.folder, "--without-primary")
        assert differences(everything(secondary.patient()), rows) == []
    counts = sum((client.counts for client in clients), counts)
    print(dict(counts))
    assert all(counts[name] for name in ("transaction", "batch", "audit", "far audit"))
