"""The commands of recorded clients that move money among a few accounts in several ranges.

Each transfer also adds a bit of its own to a journal key. So a read of the whole bank shows exactly
which transfers have been applied, and the balances follow from those.
"""

import itertools
from random import Random
from typing import Callable

from recorded.history import Call, Words, transaction
from recorded.pagers import opening, page

FLOOR = -300
JOURNAL_BITS = 60


class Bank:
    AREAS = [f"wallets/{area}" for area in range(4)]

    def __init__(self, prefix: bytes) -> None:
        self._areas = [prefix + area.encode() for area in self.AREAS]
        self.interval = (prefix + b"wallets/", prefix + b"wallets0")
        self.scan: Words = (b"RANGE", *self.interval)
        self.accounts = [b"%b/{%d}cash" % (area, n) for n in range(3) for area in self._areas]
        self._serials = itertools.count()

    def pay(self, chance: Random) -> list[Words]:
        return [self._transfer(chance) for _ in range(chance.choice([1, 1, 2, 6]))]

    def reader(self, history: list[Call]) -> Callable[[Random, int], list[Words]]:
        """`history` must be the client's own. A snapshot is read area by area, and then closed."""
        def read(chance: Random, _: int) -> list[Words]:
            last = history[-1] if history else None
            if last and last.words[1] == b"OPEN" and isinstance(last.reply, bytes):
                return [*(page(last.reply, (area, area + b"~"), 100_000) for area in self._areas),
                        (b"SNAPSHOT", b"CLOSE", last.reply)]
            return [chance.choice([self.scan, (b"MGET", *self.accounts), (b"MGET", *self.accounts),
                                   (b"GET", self.accounts[0]), opening(self.interval, 10)])]

        return read

    @staticmethod
    def follower(history: list[Call]) -> Callable[[Random, int], list[Words]]:
        """Likewise, and it must begin with a FEED OPEN."""
        def follow(chance: Random, _: int) -> list[Words]:
            last = next(call.reply for call in reversed(history) if call.outcome == "OK")
            cursor = last[0] if isinstance(last, tuple) else last
            assert isinstance(cursor, bytes), last
            limit = b"%d" % chance.choice([3, 100, 1000])
            return [(b"FEED", b"READ", cursor, b"LIMIT", limit, b"BLOCK", b"50")]

        return follow

    def _transfer(self, chance: Random) -> Words:
        number, bit = divmod(next(self._serials), JOURNAL_BITS)
        journal = b"%b/{journal}%05d" % (self._areas[number % len(self._areas)], number)
        payer, payee, fees = chance.sample(self.accounts[:chance.choice([4, 12, 12])], 3)
        fare = chance.randint(5, 200)
        commands: list[Words] = [
            (b"ADDBY", payer, b"%d" % -fare, b"MIN", b"%d" % FLOOR),
            (b"ADDBY", payee, b"%d" % (fare - fare // 5)),
            (chance.choice([b"ADDBY"] * 7 + [b"INCRBY"]), fees, b"%d" % (fare // 5)),
            (b"ADDBY", journal, b"%d" % (1 << bit))]
        chance.shuffle(commands)
        return transaction(commands)
