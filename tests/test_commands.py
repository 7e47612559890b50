"""Guards, counters and the string commands, on a real cluster."""

import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
import redis

from cluster import wait_until
from greedy import MIB, command
from patience import patiently
from sanitizers import SANITIZED

# A take-over fails every WATCH, and a fence's BUSY hides any other.
pytestmark = pytest.mark.long_lease

NOT_AN_INTEGER = "-ERR value is not an integer or out of range"
OVERFLOW = "-ERR increment or decrement would overflow"
TOO_LONG = "-ERR string exceeds maximum allowed size (1 MiB)"
DISCARDED = "-EXECABORT Transaction discarded because of"
NULL = "*-1"


class Connection:
    """Raw RESP2. A reply is a list, a bulk string, or else the line as it came."""

    def __init__(self, cluster, group, index=0):
        host, port = cluster.node(f"compute-{index}")["resp"].split(":")
        self.socket = socket.create_connection((host, int(port)), 120)
        self.input = self.socket.makefile("rb")
        self.group = group

    def __call__(self, *lines):
        """Pipelines the commands. An @ stands for the group, and '' for an empty word."""
        self.socket.sendall(b"".join(
            command(*(word.strip("'") for word in line.replace("@", self.group).split()))
            for line in lines))
        replies = [self.read() for _ in lines]
        for reply in replies:
            if str(reply).startswith("-BUSY"):
                raise redis.ResponseError(reply[1:])
        return replies

    def read(self):
        line = self.input.readline()[:-2].decode()
        if line[1:] == "-1" or line[0] not in "$*":
            return line
        if line[0] == "$":
            return self.input.read(int(line[1:]) + 2)[:-2].decode()
        return [self.read() for _ in range(int(line[1:]))]

    def transact(self, *lines, conditions=""):
        return self("MULTI", *lines, f"EXEC {conditions}")[-1]


@pytest.fixture
def play(shared_cluster, request):
    """Runs a script with two connections. After BUSY it starts again, in a new group."""
    def run(script):
        def attempt():
            group = f"{{{request.node.name.split('[')[0]}-{time.monotonic_ns()}}}"
            mine, other = (Connection(shared_cluster, group, index) for index in (0, 1))
            with mine.socket, mine.input, other.socket, other.input:
                return script(mine, other)
        return patiently(attempt)
    return run


SUCCESSES = [
    ("INCR @n", ":1"), ("INCRBY @n 41", ":42"), ("DECR @n", ":41"), ("DECRBY @n 50", ":-9"),
    ("GET @n", "-9"), ("SET @n 7", "+OK"), ("INCR @n", ":8"), ("DEL @n", ":1"), ("DECR @n", ":-1"),
    ("APPEND @n 0", ":3"), ("INCR @n", ":-9"), ("INCRBY @n 9", ":0"),
    ("INCRBYFLOAT @f 10.50", "10.5"), ("INCRBYFLOAT @f 0.1", "10.6"),
    ("INCRBYFLOAT @g 0.25", "0.25"), ("INCRBYFLOAT @g -5.0e3", "-4999.75"),
    ("INCRBYFLOAT @tiny -1e-20", "0"), ("INCRBYFLOAT @tiny 3", "3"), ("INCR @tiny", ":4"),
    ("SETNX @s one", ":1"), ("SETNX @s two", ":0"), ("GETSET @s two", "one"),
    ("SET @s three IFNE two", "$-1"), ("SET @s three IFNE one", "+OK"),
    ("DELIFEQ @s two", ":0"), ("DELIFEQ @s three", ":1"), ("DELIFEQ @s ''", ":0"),
    ("SET @x 1", "+OK"), ("DELEX @x IFEQ 2", ":0"), ("delex @x ifeq 1", ":1"), ("DELEX @x", ":0"),
    ("SET @x 1", "+OK"), ("DELEX @x", ":1"),
    ("SET @s four IFNE four GET", "$-1"), ("GETDEL @s", "four"), ("GETDEL @s", "$-1"),
    ("GETSET @s ''", "$-1"), ("MSETNX @a 1 @s 2", ":0"), ("EXISTS @a", ":0"),
    ("MSETNX @a 1 @b 2 @a 3", ":1"), ("MGET @a @b @s", ["3", "2", ""]),
    ("SETRANGE @r 5 ''", ":0"), ("EXISTS @r", ":0"), ("GETRANGE @r 0 -1", ""),
    ("SETRANGE @r 2 cd", ":4"), ("GET @r", "\0\0cd"), ("SETRANGE @r 0 ab", ":4"),
    ("APPEND @r ef", ":6"), ("STRLEN @r", ":6"), ("GETRANGE @r 1 2", "bc"),
    ("GETRANGE @r -2 -1", "ef"), ("GETRANGE @r 4 9999999999", "ef"), ("GETRANGE @r 3 2", ""),
    ("GETRANGE @r -9999999999 -100", "a"), ("GETRANGE @r -9999999998 -9999999999", ""),
    ("SET @r xyz", "+OK"), ("GETRANGE @r 1 1", "y"), ("APPEND @e ''", ":0"), ("EXISTS @e", ":1"),
]
FAILURES = [
    ("DELEX @n IFNE 1", "-ERR syntax error: the only option of DELEX is IFEQ value"),
    ("INCR @text", NOT_AN_INTEGER), ("INCR @padded", NOT_AN_INTEGER),
    ("INCR @empty", NOT_AN_INTEGER), ("INCRBY @n 1.5", NOT_AN_INTEGER),
    ("INCRBY @n +1", NOT_AN_INTEGER), ("INCRBY @n 9223372036854775808", NOT_AN_INTEGER),
    ("INCRBY @n 9223372036854775807", OVERFLOW), ("DECR @least", OVERFLOW),
    ("DECRBY @n -9223372036854775808", "-ERR decrement would overflow"),
    ("INCRBYFLOAT @text 1", "-ERR value is not a valid float"),
    ("INCRBYFLOAT @n nan", "-ERR value is not a valid float"),
    ("INCRBYFLOAT @n inf", "-ERR increment would produce NaN or Infinity"),
    ("SETRANGE @n -1 x", "-ERR offset is out of range"), (f"SETRANGE @n {MIB} x", TOO_LONG),
    ("SETRANGE @n 9223372036854775807 x", TOO_LONG), (f"APPEND @n {'x' * MIB}", TOO_LONG),
    ("GETRANGE @n 0 x", NOT_AN_INTEGER),
    ("MSETNX @x 1 @y", "-ERR wrong number of arguments for 'msetnx' command"),
]


@pytest.mark.parametrize("manner", ["singly", "pipelined", "in MULTI"])
def test_replies_are_those_of_redis(play, manner):
    lines, replies = zip(*SUCCESSES)

    def script(mine, _):
        if manner == "singly":
            return [mine(line)[0] for line in lines]
        return mine(*lines) if manner == "pipelined" else mine.transact(*lines)
    assert play(script) == list(replies)


def test_a_step_that_fails_changes_nothing_and_takes_its_transaction_with_it(play):
    def script(mine, _):
        mine("MSET @n 1 @text x @padded 01 @empty '' @least -9223372036854775808")
        before = mine("RANGE @ @~")
        for line, error in FAILURES:
            assert mine(line) == [error]
            assert mine.transact("DECR @from", line, "INCR @to").startswith(DISCARDED)
        assert mine.transact("INCR @text") == f"{DISCARDED}: {NOT_AN_INTEGER[5:]}"
        assert mine("RANGE @ @~") == before
    play(script)


def test_a_floor_or_a_bound_fails_its_whole_transaction(play):
    def script(mine, _):
        assert mine("ADDBY @cash 100", "ADDBY @cash -101 MIN 0", "ADDBY @cash -30 min 70",
                    "GET @cash") == ["+OK", "$-1", "+OK", "70"]
        assert mine.transact("ADDBY @shop 71", "ADDBY @cash -71 MIN 0") == NULL
        for conditions in "IFGE @cash 71", "IFLE @cash 9", "IFGE @no 1", "IFLE @no -1":
            assert mine.transact("ADDBY @shop 1", conditions=conditions) == NULL
        assert mine("MGET @cash @shop") == [["70", "$-1"]]
        assert mine.transact("ADDBY @cash -70 MIN 0", "INCRBY @shop 70",
                             conditions="IFGE @cash 70 IFLE @cash 100 IFGE @no 0") == ["+OK", ":70"]

        mine("SET @text x")
        for line in "ADDBY @text 1", "ADDBY @cash 1.5", "ADDBY @cash 1 MIN low":
            assert mine(line) == [NOT_AN_INTEGER]
        assert mine("ADDBY @shop 9223372036854775807") == [OVERFLOW]
        for line in "ADDBY @cash 1 MIN", "ADDBY @cash 1 MAX 2", "ADDBY @cash 1 MIN 0 MIN 0":
            assert mine(line)[0].startswith("-ERR syntax error")
        for conditions in "IFGE @text 0", "IFLE @cash many", "IFGE @cash":
            assert mine.transact("ADDBY @shop 1", conditions=conditions).startswith(DISCARDED)
        assert mine("MGET @cash @shop") == [["0", "70"]]
    play(script)


def test_why_names_the_first_guard_that_failed(play):
    def script(mine, other):
        def pay(receipt, conditions=""):
            return mine.transact("PING", f"SET @{receipt} 1", "ADDBY @cash -60 MIN 0",
                                 conditions=f"NX @{receipt} {conditions} WHY")

        def guard(number, kind, key):
            return f'-GUARD {number} {kind} "{mine.group}{key}"'

        mine.group = other.group = "{" + mine.group[-20:]
        mine("SET @cash 100")
        assert pay("first") == ["+PONG", "+OK", "+OK"]
        assert pay("first") == guard(1, "NX", "first")
        assert pay("second") == guard(3, "MIN", "cash")
        assert pay("second", "XX @cash IFGE @cash 60") == guard(3, "IFGE", "cash")
        mine("WATCH @flag")
        assert pay("second", "IFLE @cash 0") == guard(2, "IFLE", "cash")
        mine("WATCH @flag")
        other("SET @flag 1")
        assert pay("first") == guard(0, "WATCH", "flag")
        assert mine("MGET @cash @second") == [["40", "$-1"]]
    play(script)


def test_exec_applies_nothing_unless_all_its_conditions_hold(play):
    def script(mine, _):
        mine("SET @k v")
        for conditions in ["NX @k", "XX @no", "IFEQ @k w", "IFEQ @no ''", "IFNE @k v",
                           "XX @k NX @no IFEQ @k w"]:
            assert mine.transact("INCR @n", "SET @k w", conditions=conditions) == NULL
            assert mine.transact(conditions=conditions) == NULL
        for conditions in ["NX", "IFEQ @k", "EX @k", "XX @k @k"]:
            assert mine.transact("INCR @n", conditions=conditions).startswith(DISCARDED)
        assert mine.transact("INCR @n", conditions="XX elsewhere") == NULL
        every = "xx @k NX @n IFEQ @k v IFNE @k w IFNE @no v"
        assert mine.transact(conditions=every) == []
        assert mine.transact("GET @k", "PING", conditions=every) == ["v", "+PONG"]
        assert mine.transact("INCR @n", "SET @k w", conditions=every) == [":1", "+OK"]
    play(script)


@pytest.mark.parametrize("meanwhile, passes", [
    (["SET @k w"], False), (["SET @k v"], False), (["SET @k w", "SET @k v"], False),
    (["DEL @k"], False), (["INCR @no"], False), (["SET @no 1", "DEL @no"], False),
    (["MULTI", "SET @no 1", "DEL @no", "EXEC"], False), (["SET @k w", "WATCH @k"], False),
    (["GET @k", "SET @other 1"], True), (["DEL @no", "SETNX @k w", "INCR @k"], True),
    (["WATCH @k", "UNWATCH"], True),
])
def test_exec_fails_if_a_watched_key_was_written(play, meanwhile, passes):
    def script(mine, other):
        mine("SET @k v", "WATCH @k", "WATCH @no")
        other(*meanwhile)
        mine("WATCH @k @no")
        assert mine.transact("INCR @n") == ([":1"] if passes else NULL)
        assert mine.transact("INCR @n") == ([":2"] if passes else [":1"])
    play(script)


def test_a_pipelined_watch_takes_its_place_among_the_commands(play):
    def script(mine, _):
        guarded = ["MULTI", "INCR @n", "EXEC"]
        assert mine("SET @k 1", "WATCH @k", *guarded)[-1] == [":1"]
        assert mine("WATCH @k", "SET @k 2", *guarded)[-1] == NULL
        assert mine("WATCH @k", "SET @k 3", "MULTI", "UNWATCH", "EXEC")[-1] == NULL
        for count, end in enumerate([["UNWATCH"], ["MULTI", "DISCARD"], ["RESET"],
                                     ["MULTI", "NONSENSE", "EXEC"]], 2):
            assert mine("WATCH @k", "SET @k 4", *end, *guarded)[-1] == [f":{count}"]
        replies = mine(f"WATCH {' '.join(map(str, range(257)))}", *guarded)
        assert replies[0].startswith("-CROSSSLOT") and replies[-1].startswith("-EXECABORT")
        _, refusal, end = mine("MULTI", "WATCH @k", "EXEC")
        assert refusal == "-ERR WATCH inside MULTI is not allowed" and end.startswith("-EXECABORT")
    play(script)


def test_measuring_large_values_in_multi_does_not_carry_them(shared_cluster):
    client = shared_cluster.patient()
    # A sanitized node cannot read 140 MiB in the second that a read gets. 12 pass one limit still.
    keys = [f"{{large}}{number}" for number in range(12 if SANITIZED else 140)]
    for key in keys:
        client.setrange(key, MIB - 2, "yz")

    def replies(words, *more):
        pipeline = client.pipeline()
        pipeline.response_callbacks = {}
        for line in [*([words[0], key, *words[1:]] for key in keys), *more]:
            pipeline.execute_command(*line)
        return pipeline.execute()[:len(keys)]

    for more in [], [["GET", keys[0]]], [["SET", "{large}", "1"]]:
        for words, reply in (["STRLEN"], MIB), (["EXISTS"], 1), (["GETRANGE", -2, -1], b"yz"):
            assert patiently(lambda: replies(words, *more)) == [reply] * len(keys)
    # One that only reads may still return more than a write may.
    gets, keys[:] = [["GET", key] for key in keys[:10]], ["{large}no"] * 100
    assert patiently(lambda: replies(["STRLEN"], *gets)) == [0] * 100


def test_the_transaction_helper_of_redis_py_loses_no_update(shared_cluster):
    def add_one(pipeline):
        balance = int(pipeline.get("{helper}balance") or 0)
        pipeline.multi()
        pipeline.set("{helper}balance", balance + 1)

    start = threading.Barrier(4)

    def work(index):
        client = shared_cluster.redis(index % 2)
        start.wait()
        for _ in range(25):
            patiently(lambda: client.transaction(add_one, "{helper}balance"))

    with ThreadPoolExecutor(4) as pool:
        list(pool.map(work, range(4)))
    assert shared_cluster.patient().get("{helper}balance") == b"100"


def test_an_exec_whose_watch_was_refused_applies_nothing(cluster):
    connection = Connection(cluster, "{g}")
    for name in "memory-0", "memory-1":
        cluster.kill(name)
    with pytest.raises(redis.ResponseError, match="BUSY"):
        connection("WATCH @k")
    for name in "memory-0", "memory-1":
        cluster.start(name)
    wait_until(lambda: cluster.patient().set("up", 1))
    patiently(lambda: connection("SET up 2"))
    with pytest.raises(redis.ResponseError, match="BUSY a WATCH"):
        connection.transact("INCR @n")
    assert cluster.patient().get("{g}n") is None
