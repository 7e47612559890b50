"""The check of the recorded bank accepts whole transfers, and rejects each kind of bad history."""

import pytest

from recorded.bank import FLOOR
from recorded.check_books import Books
from recorded.history import Call, Error, Violation, transaction

JOURNAL = b"j/{journal}00000"
DONE = (b"OK",) * 3


def pay(bit, sent, received, reply=DONE, fare=10):
    commands = [(b"ADDBY", b"a", b"%d" % -fare), (b"ADDBY", b"b", b"%d" % fare),
                (b"ADDBY", JOURNAL, b"%d" % (1 << bit))]
    return Call(bit, transaction(commands), sent, received, reply)


def rows(a, b, bits):
    return (b"a", b"%d" % a, b"b", b"%d" % b, JOURNAL, b"%d" % bits)


def scan(sent, received, *state):
    return Call(9, (b"RANGE", b"a", b"z"), sent, received, rows(*state))


def rejects(transfers, reads, problem):
    with pytest.raises(Violation, match=problem):
        Books(transfers).check_reads(reads, 2)


def test_a_transfer_made_of_separate_writes_is_rejected():
    transfers = [pay(0, 1, 4)]
    Books(transfers).check_reads([scan(2, 3, 0, 0, 0), scan(2, 3, -10, 10, 1)], 2)
    for half in [(-10, 0, 0), (-10, 10, 0), (0, 0, 1), (-20, 20, 1)]:
        rejects(transfers, [scan(2, 3, *half)], "the balances lack")
    rejects(transfers, [Call(9, (b"MGET", b"a", b"b"), 2, 3, (b"-10", None))], "not conserved")


def test_the_pages_of_a_snapshot_are_one_read():
    def snapshot(first, second):
        return [Call(9, (b"SNAPSHOT", b"OPEN"), 2, 3, b"id"),
                Call(9, (b"RANGE", b"a", b"b", b"AT", b"id"), 5, 6, rows(*first)[:2]),
                Call(9, (b"RANGE", b"b", b"z", b"AT", b"id"), 5, 6, rows(*second)[2:])]

    Books([pay(0, 1, 4)]).check_reads(snapshot((0, 0, 0), (0, 0, 0)), 2)
    rejects([pay(0, 1, 4)], snapshot((0, 0, 0), (-10, 10, 1)), "the balances lack")


@pytest.mark.parametrize("reply", [Error("BUSY"), None])
def test_a_refused_or_declined_transfer_leaves_nothing(reply):
    rejects([pay(0, 1, 2, reply)], [scan(3, 4, -10, 10, 1)], "refused, declined")


def test_an_unknown_transfer_lands_once_and_stays():
    unknown = [pay(0, 1, 2, Error("UNKNOWN"))]
    Books(unknown).check_reads([scan(3, 4, 0, 0, 0), scan(5, 6, -10, 10, 1)], 2)
    rejects(unknown, [scan(3, 4, -10, 10, 1), scan(5, 6, 0, 0, 0)], "a later read misses")
    rejects(unknown, [scan(3, 4, -20, 20, 2)], "not sent")


def test_one_order_explains_all_reads():
    rejects([pay(0, 1, 2)], [scan(3, 4, 0, 0, 0)], "misses an earlier")
    rejects([pay(0, 1, 2), pay(1, 3, 4)], [scan(0, 5, -10, 10, 2)], "misses an earlier")
    rejects([pay(0, 1, 4), pay(1, 1, 4)], [scan(2, 3, -10, 10, 1), scan(2, 3, -10, 10, 2)],
            "disagree")


def test_a_floor_is_kept():
    rejects([pay(0, 1, 2, fare=1 - FLOOR)], [scan(3, 4, FLOOR - 1, 1 - FLOOR, 1)], "floor")


def test_each_batch_of_the_feed_is_whole():
    def check(*ends):
        words = rows(-10, 10, 1)
        pages = [((b"set", key, value, None, end),)
                 for key, value, end in zip(words[::2], words[1::2], ends)]
        Books([pay(0, 1, 2)]).check_feed([Call(9, (b"FEED", b"READ"), 3, 4, (b"cursor", changes))
                                          for changes in [*pages, ()]])

    check(0, 0, 1)
    for ends, problem in [((1, 0, 1), "the balances lack"), ((0, 0), "ends without"),
                          ((), "ends without")]:
        with pytest.raises(Violation, match=problem):
            check(*ends)
