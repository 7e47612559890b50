"""The checks behind test_promises.py accept legal histories and reject each kind of bad one."""

import pytest

from recorded.census import check_census
from recorded.check_groups import check_groups
from recorded.check_lasting import fold_dumps, fold_lasting
from recorded.check_snapshots import check_snapshots
from recorded.history import Call, Error, Violation, check_outcomes, fence
from recorded.reference import written_keys


def parse_reply(text):
    """Digits are a number, unless a $ comes first."""
    if text.startswith("["):
        return tuple(map(parse_reply, text[1:-1].split()))
    if text in ("BUSY", "UNKNOWN", "LOST", "ERR", "EXPIRED"):
        return Error(text)
    if text == "nil":
        return None
    return int(text) if text.isdigit() else text.lstrip("$").encode()


def parse(history):
    """Calls are written `CONNECTION SENT-RECEIVED COMMAND > REPLY`, with semicolons between.

    Commas separate the commands of a transaction.
    """
    calls = []
    for line in history.split(";"):
        request, reply = line.split(">")
        connection, times, *words = request.replace(",", ";").split()
        sent, received = map(float, times.split("-"))
        calls.append(Call(int(connection), tuple(word.encode() for word in words), sent, received,
                          parse_reply(reply.strip())))
    return calls


def assert_tells_apart(check, history, legal, illegal):
    check(parse(history.replace("?", legal)))
    with pytest.raises(Violation):
        check(parse(history.replace("?", illegal)))


# Each case is a history with a gap, a filling that is legal, and one that is not.
ONE_WRITER = {
    "lost write": ("1 0-1 SET k a > OK; 2 2-3 GET k > ?", "a", "nil"),
    "stale read": ("1 0-1 SET k a > OK; 1 2-3 SET k b > OK; 2 ?-5 GET k > a", "2.5", "4"),
    "read goes back": ("1 0-9 SET k a > OK; 2 1-2 GET k > a; 3 ?-4 GET k > nil", "1.5", "3"),
    "read from the future": ("2 0-? GET k > a; 1 2-3 SET k a > OK", "4", "1"),
    "invented value": ("1 0-1 SET k a > OK; 2 0-3 GET k > ?", "nil", "z"),
    "BUSY lands": ("1 0-3 SET k a > ?; 2 1-2 GET k > a", "UNKNOWN", "BUSY"),
    "UNKNOWN is undone": (
        "1 0-1 SET k a > UNKNOWN; 2 2-3 GET k > nil; 2 4-5 GET k > a; 2 6-7 GET k > ?", "a", "nil"),
    "UNKNOWN lands after a later write": (
        "1 0-1 SET k a > UNKNOWN; 1 2-3 SET k b > ?; 2 4-5 GET k > a", "BUSY", "OK"),
    "unanswered writes swap": (
        "1 0-1 SET k a > LOST; 1 0-1 SET k b > LOST; 2 2-3 GET k > b; 2 4-5 GET k > ?", "b", "a"),
    "pipelined writes swap": (
        "1 0-1 SET k a > OK; 1 0-1 SET k b > OK; 2 2-3 GET k > ?", "b", "a"),
    "scan misses a row": ("1 0-1 SET k a > OK; 2 2-3 RANGE k l > ?", "[k a]", "[]"),
}

GROUPS = {
    "UNKNOWN lands twice": (
        "1 0-1 SET k a > UNKNOWN; 2 2-3 SET k b GET > ?; 2 4-5 GET k > a", "nil", "a"),
    "GET overtakes SET": ("1 0-1 SET k a > OK; ? 0-1 GET k > nil", "2", "1"),
    "SET overtakes RANGE": ("1 0-1 RANGE k l > [k a]; ? 0-1 SET k a > OK", "2", "1"),
    "two NX win": ("1 0-1 SET k a NX > OK; 2 0-1 SET k b NX > ?", "nil", "OK"),
    "XX creates": ("1 0-1 SET k a XX > ?", "nil", "OK"),
    "two IFEQ win": (
        "1 0-1 SET k a > OK; 1 2-3 SET k b IFEQ a > OK; 2 2-3 SET k c IFEQ a > ?", "nil", "OK"),
    "increment is lost": ("1 0-1 INCRBY k 2 > 2; 2 0-1 INCR k > ?", "3", "1"),
    "UNKNOWN increment counts twice": ("1 0-1 INCRBY k 5 > UNKNOWN; 2 2-3 INCR k > ?", "6", "11"),
    "UNKNOWN append lands twice": ("1 0-1 APPEND k a > UNKNOWN; 2 2-3 GET k > ?", "a", "aa"),
    "half an MSETNX": (
        "1 0-1 SET {g}y a > OK; 1 2-3 MSETNX {g}x b {g}y c > 0; 2 4-5 GET {g}x > ?", "nil", "b"),
    "two guarded payments win": (
        "1 0-1 MULTI SET {g}p a , INCR {g}n , EXEC NX {g}p > [OK 1];"
        "2 0-1 MULTI SET {g}p b , INCR {g}n , EXEC NX {g}p > ?", "nil", "[OK 2]"),
    "half a transaction that fails": (
        "1 0-1 SET {g}x a > OK; 1 2-3 MULTI INCR {g}n , INCR {g}x > UNKNOWN; 2 4-5 EXISTS {g}n > ?",
        "0", "1"),
    "WATCH misses a key that came and went": (
        "1 ? WATCH k t > OK; 2 2-3 SET k a > OK; 2 4-5 DEL k > 1;"
        "1 6-7 MULTI SET k b , EXEC WATCHED k t > [OK]", "0-5", "0-1"),
    "EXEC ignores a refused WATCH": (
        "1 0-1 WATCH k t > BUSY; 1 0-1 MULTI SET k b , EXEC WATCHED k t > ?", "nil", "[OK]"),
    "two DEL count": ("1 0-1 SET k a > OK; 1 2-3 DEL k > 1; 2 2-3 DEL k > ?", "0", "1"),
    "deleted key returns": ("1 0-1 SET k a > OK; 1 2-3 DEL k > 1; 2 4-5 GET k > ?", "nil", "a"),
    "unlinked key returns": (
        "1 0-1 SET k a > OK; 1 2-3 UNLINK k > 1; 2 4-5 TYPE k > ?", "none", "string"),
    "stale STRLEN": ("1 0-1 SET k a > OK; 1 2-3 SET k bb > OK; 2 4-5 STRLEN k > ?", "2", "1"),
    "torn EXISTS": ("1 0-9 MSET {g}x a {g}y b > OK; 2 1-2 EXISTS {g}x {g}y > ?", "2", "1"),
    "torn KEYS": ("1 0-9 MSET {g}x a {g}y b > OK; 2 1-2 KEYS {g}* > ?", "[]", "[{g}y]"),
    "KEYS overtakes SET": ("1 0-1 SET {g}x a > OK; ? 0-1 KEYS {g}* > []", "2", "1"),
    "torn MSET": (
        "1 0-9 MSET {g}x a {g}y b > OK; 2 1-2 MGET {g}x {h}x {g}y > [a nil ?]", "b", "nil"),
    "torn transaction": (
        "1 0-9 MULTI SET {g}x a , SET {g}y b > [OK OK]; 2 1-2 MGET {g}x {g}y > [a ?]", "b", "nil"),
    "transaction misses its own write": ("1 0-1 MULTI SET k a , GET k > [OK ?]", "a", "nil"),
    "a floor is broken": (
        "1 0-1 SET k 5 > OK; 1 2-3 ADDBY k -4 MIN 0 > OK; 2 2-3 ADDBY k -4 MIN 0 > ?", "nil", "OK"),
    "a floor fails half a transaction": (
        "1 0-1 MULTI SET {g}p a , ADDBY {g}n -1 MIN 0 > nil; 2 2-3 GET {g}p > ?", "nil", "a"),
    "a bound is ignored": (
        "1 0-1 SET k 5 > OK; 2 2-3 MULTI ADDBY k 1 , EXEC IFGE k 6 > ?", "nil", "[OK]"),
    "a transfer is seen half done": (
        "1 0-9 MULTI ADDBY {g}n -3 , ADDBY {h}n 3 > [OK OK]; 2 1-2 MGET {g}n {h}n > [-3 ?]",
        "$3", "nil"),
    "a transfer is made of separate writes": (
        "1 0-9 MULTI ADDBY {g}n -3 , ADDBY {h}n 3 > [OK OK];"
        "2 1-2 GET {g}n > -3; 3 3-4 GET {h}n > ?", "$3", "nil"),
    "half an UNKNOWN transfer": (
        "1 0-1 MULTI ADDBY {g}n -3 , ADDBY {h}n 3 > UNKNOWN; 2 2-3 MGET {g}n {h}n > [? $3]",
        "-3", "nil"),
    "two transfers each miss the other": (
        "1 0-9 MULTI SET {g}x a , EXEC NX {h}x > [OK]; 2 0-9 MULTI SET {h}x b , EXEC NX {g}x > ?",
        "nil", "[OK]"),
    "a chain of transfers is seen out of order": (
        "1 0-9 MULTI ADDBY {g}n -3 , ADDBY {h}n 3 > [OK OK];"
        "2 0-9 MULTI ADDBY {h}n -3 MIN 0 , ADDBY {i}n 3 > [OK OK]; 3 1-2 MGET {g}n {i}n > [? $3]",
        "-3", "nil"),
    "one of many UNKNOWNs lands twice": (
        "".join(f"{n} 0-1 SET k v{n} > UNKNOWN;" for n in range(1, 9))
        + "9 2-3 GET k > v1; 9 4-5 GET k > v2; 9 6-7 GET k > ?", "v3", "v1"),
    "half an UNKNOWN MSET": (
        "1 0-1 MSET {g}x a {g}y b > UNKNOWN; 2 2-3 GET {g}x > a; 2 4-5 GET {g}y > ?", "b", "nil"),
}

SNAPSHOTS = {
    "effect without its cause": (
        "1 1-2 SET j a > OK; 1 3-4 SET k b > OK; 2 0-9 MGET j k > ?", "[a nil]", "[nil b]"),
    "two snapshots disagree": (
        "1 0-9 SET j a > OK; 2 0-9 SET k b > OK; 3 0-9 MGET j k > [a nil];"
        "4 0-9 RANGE a z > ?", "[j a k b]", "[k b]"),
    "three partial snapshots disagree": (
        "1 0-9 SET i a > OK; 2 0-9 SET j b > OK; 3 0-9 SET k c > OK; 4 0-9 MGET i j > [a nil];"
        "5 0-9 MGET j k > [b nil]; 6 0-9 MGET k i > [c ?]", "a", "nil"),
    "limit skips a row": (
        "1 0-1 SET j a > OK; 1 0-1 SET k b > OK; 2 2-3 RANGE a z LIMIT 1 ? > [k b]", "REV", ""),
    "rows out of order": (
        "1 0-1 SET j a > OK; 1 0-1 SET k b > OK; 2 2-3 RANGE a z ? > [k b j a]", "REV", ""),
    "row out of bounds": ("1 0-1 SET k a > OK; 2 2-3 RANGE a ? > [k a]", "l", "k"),
    "row twice": ("1 0-1 SET k a > OK; 2 2-3 RANGE a z > [k a ?]", "", "k a"),
}

OPENED = "1 0-1 SET k a > OK; 2 2-3 SNAPSHOT OPEN a z TTL 60 > s;"

LASTING = {
    "page shows a later write": (
        OPENED + "1 ?-5 SET k b > OK; 3 6-7 RANGE a z AT s > [k b]", "2.5", "4"),
    "page shows a later key": (
        OPENED + "1 4-5 SET j b > OK; 3 6-7 RANGE a k AT s > ?", "[]", "[j b]"),
    "page loses a row": (OPENED + "1 4-5 SET k b > OK; 3 6-7 RANGE a z AT s > ?", "[k a]", "[]"),
    "page is stale": (
        "1 0-1 SET k a > OK; 1 1-? SET k b > OK; 2 2-3 SNAPSHOT OPEN a z TTL 60 > s;"
        "3 6-7 RANGE a z AT s > [k a]", "2.5", "1.5"),
    "page invents a key": (OPENED + "3 6-7 RANGE a k AT s > ?", "[]", "[j b]"),
    "page shows a refused write": (
        OPENED + "1 1-3 SET k b > ?; 3 6-7 RANGE a z AT s > [k b]", "UNKNOWN", "BUSY"),
    "page changes": (
        OPENED + "1 1-9 SET k b > OK; 3 4-5 RANGE a z AT s > [k a]; 4 6-7 RANGE k l AT s > [k ?]",
        "a", "b"),
    "page skips a row": (
        "1 0-1 SET j b > OK;" + OPENED + "3 4-5 RANGE a z ? LIMIT 1 AT s > [k a]", "REV", ""),
    "early end": (OPENED + "3 4-? RANGE a z AT s > EXPIRED", "62", "61"),
    "end before CLOSE": (
        OPENED + "3 4-5 RANGE a z AT s > EXPIRED; 4 ?-9 SNAPSHOT CLOSE s > BUSY", "4.5", "6"),
    "read after CLOSE": (
        OPENED + "4 4-5 SNAPSHOT CLOSE s > OK; 3 ?-7 RANGE a z AT s > [k a]", "4.5", "6"),
    "id given twice": (OPENED + "3 4-5 SNAPSHOT OPEN a z TTL 60 > ?", "t", "s"),
    "OPEN expires": ("2 2-3 SNAPSHOT OPEN a z TTL 60 > ?", "BUSY", "EXPIRED"),
    "page fails": (OPENED + "3 4-5 RANGE a z AT s > ?", "BUSY", "ERR"),
}

LASTING_GROUPS = {
    "pages tear an MSET": (
        "1 0-9 MSET {g}x a {g}y b > OK; 2 2-3 SNAPSHOT OPEN { ~ TTL 60 > s;"
        "3 4-5 RANGE { ~ LIMIT 1 AT s > [{g}x a]; 3 6-7 RANGE {g}y ~ AT s > ?", "[{g}y b]", "[]"),
    "a later DEL shows": (OPENED + "1 4-5 DEL k > 1; 3 6-7 RANGE a z AT s > ?", "[k a]", "[]"),
}

LASTING_SNAPSHOTS = {
    "pages of two instants": (
        "1 1-2 SET j a > OK; 1 3-4 SET k b > OK; 2 0-5 SNAPSHOT OPEN a z TTL 60 > s;"
        "3 6-7 RANGE a k AT s > ?; 4 8-9 RANGE k z AT s > [k b]", "[j a]", "[]"),
    "pages disagree with a scan": (
        "1 0-9 SET j a > OK; 2 0-9 SET k b > OK; 3 0-9 MGET j k > [a nil];"
        "4 0-1 SNAPSHOT OPEN a z TTL 60 > s; 5 20-21 RANGE a k AT s > ?;"
        "6 22-23 RANGE k z AT s > [k b]", "[j a]", "[]"),
}

# A RANGE of everything stands for a dump. The keys that start with s are the chain's.
DUMPS = {
    "lost key": ("1 0-1 SET k a > OK; 0 2-3 RANGE a ~ > ?", "[k a]", "[]"),
    "lost key of the chain": ("1 0-1 SET s a > OK; 0 2-3 RANGE a ~ > ?", "[s a]", "[]"),
    "invented key": ("1 0-1 SET k a > OK; 0 2-3 RANGE a ~ > [k a ?]", "", "l b"),
    "later write": ("0 0-1 RANGE a ~ > [k a]; 1 ?-3 SET k a > OK", "0.5", "2"),
    "two instants": (
        "1 1-2 SET s1 a > OK; 1 3-4 SET s2 b > OK; 0 0-9 RANGE a ~ > [? s2 b]", "s1 a", ""),
}

WALK = "1 0-1 SET j a > OK; 1 2-3 SET k a > OK; 1 4-5 UNLINK j > 1;"

CENSUS = {
    "a count of no instant": (WALK + "2 1.5-9 DBSIZE > ?", "2", "0"),
    "a stale count": (WALK + "2 ?-9 DBSIZE > 2", "4.5", "6"),
    "a count from the future": (WALK + "2 0-? DBSIZE > 2", "2.5", "1.5"),
    "keys of no instant": (WALK + "2 1.5-9 KEYS * > ?", "[j k]", "[]"),
    "a key that does not match": (WALK + "2 3.2-3.4 KEYS k* > ?", "[k]", "[j k]"),
    "a repeated write is lost": (
        "1 0-1 SET k a > UNKNOWN; 1 2-3 SET k a > OK; 2 ?-5 DBSIZE > 0", "2.5", "4"),
}


def with_lasting(check):
    def check_all(calls):
        lasting = [call for call in calls if {b"SNAPSHOT", b"AT"} & set(call.words)]
        others = [call for call in calls if call not in lasting]
        check(others + fold_lasting(lasting, written_keys(others)))

    return check_all


@pytest.mark.parametrize("case", LASTING | LASTING_GROUPS)
def test_lasting_groups(case):
    assert_tells_apart(with_lasting(check_groups), *(LASTING | LASTING_GROUPS)[case])


@pytest.mark.parametrize("case", LASTING | LASTING_SNAPSHOTS)
def test_lasting_snapshots(case):
    assert_tells_apart(with_lasting(check_snapshots), *(LASTING | LASTING_SNAPSHOTS)[case])


@pytest.mark.parametrize("case", ONE_WRITER | GROUPS)
def test_groups(case):
    assert_tells_apart(check_groups, *(ONE_WRITER | GROUPS)[case])


@pytest.mark.parametrize("case", ONE_WRITER | SNAPSHOTS)
def test_snapshots(case):
    assert_tells_apart(check_snapshots, *(ONE_WRITER | SNAPSHOTS)[case])


@pytest.mark.parametrize("case", DUMPS)
def test_dumps(case):
    def check(calls):
        writes = [call for call in calls if call.writes]
        calls = [*writes, *fold_dumps(set(calls) - set(writes), written_keys(writes), b"s")]
        check_snapshots([call for call in calls if call.words[1].startswith(b"s")])
        check_groups([call for call in calls if not call.words[1].startswith(b"s")])

    assert_tells_apart(check, *DUMPS[case])


@pytest.mark.parametrize("case", CENSUS)
def test_census(case):
    assert_tells_apart(check_census, *CENSUS[case])


def test_outcomes():
    assert_tells_apart(check_outcomes, "1 0-1 SET k a > ?", "UNKNOWN", "ERR")
    assert_tells_apart(check_outcomes, "1 0-1 GET k > ?", "BUSY", "UNKNOWN")


# Connection 1 is to a node that has no lease from 10 to 20.
FENCES = {
    "lands after a write that followed the fence": (
        "1 9-21 SET k a > LOST; 2 ?-12 SET k b > OK; 2 22-23 GET k > a", "10.05", "11"),
    "is acknowledged, but as the later write": (
        "1 9-21 SET k a > OK; 2 11-12 SET k b > OK; 2 22-23 GET k > ?", "b", "a"),
    "overtakes a write to its group": (
        "1 9-21 DEL {g}x > UNKNOWN; 2 1-2 SET {g}x a > OK;"
        "2 11-12 MULTI SET {g}y b , GET {g}x > [OK a]; 2 22-23 GET {g}x > ?", "a", "nil"),
    "is sent behind the fence, and lands on a write from in between": (
        "1 15-21 SET k a > OK; 2 ?-12 SET k b > OK", "10.05", "11"),
    "is sent behind the fence, and lands unanswered": (
        "1 ?-21 SET k a > LOST; 2 11-12 SET k b > OK; 2 22-23 GET k > a", "20.5", "19"),
    "lands after a lookup that missed it": (
        "1 9-21 SET k a > LOST; 2 ?-12 GET k > nil; 2 22-23 GET k > a", "10.05", "11"),
    "lands before a lookup that cannot tell, and is undone": (
        "1 9-21 MULTI SET {g}y b , EXEC NX {g}x > LOST; 2 11-14 GET {g}y > b;"
        "3 12-13 GET {g}x > nil; 2 15-16 GET {g}y > ?", "b", "nil"),
    "is a transaction that writes": (
        "1 15-21 MULTI ? > [nil]; 2 11-12 DEL k > 0", "GET k", "SET k a XX"),
}


@pytest.mark.parametrize("case", FENCES)
def test_a_fenced_write(case):
    def check(calls):
        fence([call for call in calls if call.connection == 1], "", 10, 20)
        check_outcomes(calls)
        check_groups(calls)

    assert_tells_apart(check, *FENCES[case])
