"""Checks that the bank conserves money and keeps its floors, and that one order explains all reads.

A state is the set of transfers that have been applied, as a bit mask.
"""

import itertools
import math
import operator
from bisect import bisect_left
from collections import Counter, defaultdict
from typing import Iterable, Iterator

from recorded.bank import FLOOR, JOURNAL_BITS
from recorded.history import Call, Reply, Violation, check_outcomes, queued

Rows = dict[bytes, int]
_JOURNAL = b"{journal}"


def rows_of(reply: Reply) -> Rows:
    assert isinstance(reply, tuple), reply
    return {key: int(value) for key, value in zip(reply[::2], reply[1::2])
            if isinstance(key, bytes) and isinstance(value, bytes)}


def _first_bit(journal: bytes) -> int:
    return int(journal.partition(_JOURNAL)[2]) * JOURNAL_BITS


class _Timeline:
    """Which transfers had had some event before a given time."""

    def __init__(self, events: Iterable[tuple[float, int]]) -> None:
        ordered = sorted(events)
        self._times = [time for time, _ in ordered]
        bits = (1 << bit for _, bit in ordered)
        self._masks: list[int] = [0, *itertools.accumulate(bits, operator.or_)]

    def before(self, time: float) -> int:
        return self._masks[bisect_left(self._times, time)]


class Books:
    def __init__(self, transfers: list[Call]) -> None:
        check_outcomes(transfers)
        self._calls: dict[int, Call] = {}
        self._legs: dict[int, Rows] = {}
        for call in transfers:
            legs = {words[1]: int(words[2]) for words in queued(call.words)}
            journal = next(key for key in legs if _JOURNAL in key)
            bit = _first_bit(journal) + legs.pop(journal).bit_length() - 1
            self._calls[bit], self._legs[bit] = call, legs
        done = {bit for bit, call in self._calls.items() if isinstance(call.reply, tuple)}
        self._acknowledged = _Timeline((self._calls[bit].received, bit) for bit in done)
        self._possible = _Timeline((call.sent, bit) for bit, call in self._calls.items()
                                   if bit in done or call.in_doubt)
        self._sums: dict[tuple[bytes, int], Counter[bytes]] = {}

    def check_reads(self, reads: list[Call], area_count: int) -> None:
        """Takes RANGEs of the whole bank, MGETs of all accounts, GETs, and uses of snapshots."""
        check_outcomes([call for call in reads if call.outcome != "EXPIRED"])
        reads = [call for call in reads if call.outcome == "OK"]
        for read in reads:
            if read.words[0] in (b"GET", b"MGET"):
                values = read.reply if isinstance(read.reply, tuple) else (read.reply,)
                balances = [int(value) if isinstance(value, bytes) else 0 for value in values]
                if min(balances) < FLOOR or (read.words[0] == b"MGET" and sum(balances) != 0):
                    raise Violation(f"money is not conserved, or a floor is broken: {read}")
        states = [(self._state(rows, read), read) for read, rows in _views(reads, area_count)]
        for state, read in states:
            newest = self._calls[state.bit_length() - 1].sent if state else -math.inf
            self._require(self._acknowledged.before(max(read.sent, newest)), state,
                          "a read misses an earlier transfer", read)
        states.sort(key=lambda pair: (pair[0].bit_count(), pair[1].sent))
        last_sent = -math.inf
        for (smaller, earlier), (state, read) in itertools.pairwise(states):
            self._require(smaller, state, "two reads disagree on the order of a transfer", read)
            last_sent = max(last_sent, earlier.sent)
            if read.received < last_sent:
                raise Violation(f"a later read misses a transfer that this one saw: {read}")

    def check_feed(self, calls: list[Call]) -> None:
        """They must lead from the empty bank to a page without changes."""
        check_outcomes(calls)
        rows: Rows = {}
        state, is_whole = 0, True
        for call in calls:
            changes = call.reply[1] if isinstance(call.reply, tuple) else ()
            assert isinstance(changes, tuple), call
            for change in changes:
                assert isinstance(change, tuple) and change[0] == b"set", call
                rows |= rows_of(change[1:3])
                if is_whole := bool(change[4]):
                    state, before = self._state(rows, call), state
                    self._require(before, state, "the feed takes a transfer back", call)
            if isinstance(call.reply, tuple) and not changes:
                self._require(self._acknowledged.before(call.sent), state if is_whole else 0,
                              "the feed ends without a transfer", call)

    def _state(self, rows: Rows, read: Call) -> int:
        journals = {key: bits for key, bits in rows.items() if _JOURNAL in key}
        state = sum(bits << _first_bit(key) for key, bits in journals.items())
        self._require(state, self._possible.before(read.received),
                      "a read shows a transfer that was refused, declined or not sent", read)
        wrong = Counter({key: -money for key, money in rows.items() if key not in journals})
        for key, bits in journals.items():
            wrong.update(self._sum(key, bits))
        if any(wrong.values()):
            raise Violation(f"the balances lack {dict(wrong)} of what the journal says: {read}")
        if min(rows.values(), default=0) < FLOOR:
            raise Violation(f"a floor is broken: {read}")
        return state

    def _sum(self, journal: bytes, bits: int) -> Counter[bytes]:
        if (journal, bits) not in self._sums:
            total = self._sums[journal, bits] = Counter()
            for bit in range(JOURNAL_BITS):
                total.update(self._legs[_first_bit(journal) + bit] if bits >> bit & 1 else {})
        return self._sums[journal, bits]

    def _require(self, part: int, whole: int, problem: str, read: Call) -> None:
        if missing := part & ~whole:
            raise Violation(f"{problem}:\n{self._calls.get(missing.bit_length() - 1)}\n{read}")


def _views(reads: list[Call], area_count: int) -> Iterator[tuple[Call, Rows]]:
    """A snapshot's pages count as read by the call that opened it, if there is one of each area."""
    pages: dict[Reply, list[Rows]] = defaultdict(list)
    for read in reads:
        if b"AT" in read.words:
            pages[read.words[-1]].append(rows_of(read.reply))
        elif read.words[0] == b"RANGE":
            yield read, rows_of(read.reply)
    for read in reads:
        if read.words[1] == b"OPEN" and len(pages[read.reply]) == area_count:
            yield read, {key: value for rows in pages[read.reply] for key, value in rows.items()}
