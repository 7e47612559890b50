"""The commands that the recorded clients send. No value but a number is ever sent twice."""

import itertools
from random import Random
from typing import Iterator, Sequence

from recorded.history import Words, transaction

_serials = itertools.count()


def _new_value(chance: Random, max_size: int) -> bytes:
    return (b"v%d" % next(_serials)).ljust(chance.randrange(max_size), b".")


def spreading(prefix: str, compute_nodes: list[str],
              areas: Sequence[str] = ()) -> Iterator[tuple[str, ...]]:
    """The admin commands that spread the recorded keys over ranges and owners."""
    for letter in Groups.PREFIXES[1::2]:
        yield "split", prefix + letter
    for link, owner in zip([*Chain.LINKS, *areas], itertools.cycle(compute_nodes)):
        yield "split", prefix + link
        yield "move", prefix + link, owner


class Groups:
    """All clients fight over a few groups of three keys and a counter, then move on to others.

    Moving on keeps a lost write from being covered up by the next one. Linked groups come in pairs,
    whose two lie in different ranges, and a command may have keys of both.
    """

    PREFIXES = "abcdefgh"
    OPEN_GROUPS = 5
    BATCHES_PER_GROUP = 40
    INTERVAL = ("a", "i")

    def __init__(self, prefix: bytes, value_size_max: int, linked: bool) -> None:
        self._linked = linked
        self._prefix = prefix
        self._value_size_max = value_size_max
        self._batches = 0
        self._last_sent: dict[bytes, bytes] = {}

    def batch(self, chance: Random) -> list[Words]:
        self._batches += 1
        size = chance.choice([1, 1, 3, 8])
        if chance.random() < 0.3:
            key = self._key(chance, self._group(chance))
            return [chance.choice([(b"GET", key), (b"SET", key, self._value(chance, key))])
                    for _ in range(size)]
        if chance.random() < 0.05:
            return self._watched(chance, self._group(chance))
        groups = [self._group(chance) for _ in range(2)]
        return [self._command(chance, chance.choice(groups)) for _ in range(size)]

    def reads(self) -> list[Words]:
        """Reads every group so far, oldest first."""
        groups = map(self._name, range(self._first_open() + self.OPEN_GROUPS + 1))
        return [(b"RANGE", group, group + b"~") for group in groups]

    def overwrite(self, chance: Random, key: bytes) -> Words:
        return (b"SET", key, self._value(chance, key))

    def open_groups(self) -> list[bytes]:
        return [self._name(self._first_open() + number) for number in range(self.OPEN_GROUPS)]

    def _first_open(self) -> int:
        return self._batches // self.BATCHES_PER_GROUP

    def _name(self, number: int) -> bytes:
        letter = self.PREFIXES[number % len(self.PREFIXES)]
        return b"%b%b{%05d}" % (self._prefix, letter.encode(), number)

    def _group(self, chance: Random) -> bytes:
        return self._name(self._first_open() + chance.randrange(self.OPEN_GROUPS))

    def _key(self, chance: Random, group: bytes) -> bytes:
        return group + chance.choice([b"x", b"x", b"y", b"z"])

    def _value(self, chance: Random, key: bytes) -> bytes:
        value = self._last_sent[key] = _new_value(chance, self._value_size_max)
        return value

    def _either(self, chance: Random, group: bytes) -> bytes:
        """The group, or the other of its pair."""
        return self._name(int(group[-6:-1]) ^ (self._linked and chance.random() < 0.3))

    def _several(self, chance: Random, group: bytes) -> list[bytes]:
        return [self._either(chance, group) + name
                for name in chance.sample([b"x", b"y", b"z"], chance.randint(2, 3))]

    def _write(self, chance: Random, group: bytes) -> Words:
        key, several, kind = self._key(chance, group), self._several(chance, group), chance.random()
        if chance.random() < 0.25:
            return self._other_write(chance, group)
        if kind < 0.66:
            condition = chance.choice([(), (), (), *self._conditions(key)])
            report = chance.choice([(), (), (b"GET",)])
            return (b"SET", key, self._value(chance, key), *condition, *report)
        if kind < 0.83:
            return (b"MSET", *(word for k in several for word in (k, self._value(chance, k))))
        return (chance.choice([b"DEL", b"UNLINK"]), *chance.choice([[key], several]))

    def _conditions(self, key: bytes) -> list[Words]:
        last = self._last_sent.get(key, b"none")
        return [(b"NX",), (b"XX",), (b"IFEQ", last), (b"IFNE", last)]

    def _other_write(self, chance: Random, group: bytes) -> Words:
        key, other = self._several(chance, group)[:2]
        counter, amount = group + b"n", b"%d" % chance.randrange(10**9)
        ttl = b"%d" % chance.choice([1, 5, 30, 200, 3000])
        commands: list[Words] = [
            (b"SETNX", key, _new_value(chance, 50)), (b"GETSET", key, _new_value(chance, 50)),
            (b"MSETNX", key, _new_value(chance, 50), other, _new_value(chance, 50)),
            (b"GETDEL", key), (b"DELIFEQ", key, self._last_sent.get(key, b"none")),
            (b"APPEND", key, _new_value(chance, 50)),
            (b"SETRANGE", key, b"%d" % chance.randrange(20), _new_value(chance, 50)),
            (b"INCR", key), (b"INCR", counter), (b"DECR", counter), (b"INCRBY", counter, amount),
            (b"DECRBY", counter, amount), (b"INCRBYFLOAT", counter, amount + b".0"),
            (b"ADDBY", counter, amount), (b"ADDBY", counter, b"-1" + amount[1:], b"MIN", b"0"),
            (b"SET", counter, amount), (b"SET", key, _new_value(chance, 50), b"PX", ttl),
            (b"PEXPIRE", chance.choice([key, counter]), ttl), (b"PERSIST", key),
            (b"SET", key, _new_value(chance, 50), b"KEEPTTL")]
        return chance.choice(commands)

    def _watched(self, chance: Random, group: bytes) -> list[Words]:
        key, tag = self._key(chance, self._either(chance, group)), _new_value(chance, 1)
        return [(b"WATCH", key, tag), (b"GET", key),
                transaction([self._write(chance, group), (b"EXEC", b"WATCHED", key, tag)])]

    def _command(self, chance: Random, group: bytes) -> Words:
        key, several, kind = self._key(chance, group), self._several(chance, group), chance.random()
        if kind < 0.01:
            return (b"DELRANGE", key, group + b"{")  # Up to and with z.
        if kind < 0.55:
            return self._write(chance, group)
        if kind < 0.6:
            read = (chance.choice([b"GET", b"GET", b"STRLEN", b"TYPE"]), key)
            name, *operand = chance.choice(self._conditions(key))
            end = (b"EXEC", name, key, *operand) if chance.random() < 0.5 else (b"EXEC",)
            end += chance.choice([(), (), (chance.choice([b"IFGE", b"IFLE"]), group + b"n", b"0")])
            writes = [self._write(chance, self._either(chance, group)) for _ in range(2)]
            return transaction([writes[0], read, writes[1], end])
        if kind < 0.67:
            return chance.choice([(b"STRLEN", key), (b"TYPE", key), (b"EXISTS", *several),
                                  (b"GETRANGE", key, b"1", b"9"),
                                  (b"KEYS", group + chance.choice([b"*", b"[xz]"]))])
        old = self._name(chance.randint(0, self._first_open()))
        return chance.choice([
            (b"GET", key),
            (b"GET", self._key(chance, old)),
            (b"MGET", *several),
            (b"MGET", key, self._key(chance, self._group(chance)), self._key(chance, old)),
            (b"RANGE", group, group + b"~", *chance.choice([(), (b"REV",), (b"LIMIT", b"2")]))])


class Chain:
    """Each writing connection has one key in every link. The links lie in different ranges."""

    LINKS = [f"snapshot/{link}" for link in range(5)]
    INTERVAL = ("snapshot/", "snapshot/~")

    def __init__(self, prefix: bytes, mget_count: int) -> None:
        self._mget_count = mget_count
        self.scan: Words = (b"RANGE", *(prefix + bound.encode() for bound in self.INTERVAL))
        self.links = [prefix + link.encode() for link in self.LINKS]
        self._writers: list[int] = []

    def write(self, chance: Random, connection: int) -> list[Words]:
        if connection not in self._writers:
            self._writers.append(connection)
        keys = chance.choices(self._keys(connection), k=chance.choice([1, 1, 4, 30]))
        writes: list[Words] = [(b"SET", key, _new_value(chance, 300)) for key in keys]
        if chance.random() < 0.3:
            return writes
        # A scan after each write makes the node itself pace them, far faster than Python could.
        return [words for write in writes
                for words in (write, (b"RANGE", write[1], write[1] + b"\0"))]

    def read(self, chance: Random) -> list[Words]:
        keys = [key for writer in self._writers[-3:] or [0] for key in self._keys(writer)]
        chance.shuffle(keys)
        start = chance.choice(self.links)
        limit = b"%d" % chance.randint(1, 3 * len(self._writers) + 1)
        if chance.random() < 0.3:
            return [(b"MGET", *keys)] * self._mget_count
        return [chance.choice([
            self.scan,
            (*self.scan, b"LIMIT", limit, b"REV"),
            (b"RANGE", start, self.scan[2], b"LIMIT", limit),
            (b"MGET", *keys),
            (b"MGET", *keys[:4]),
            (b"GET", keys[0])])]

    def _keys(self, connection: int) -> list[bytes]:
        return [b"%b/%d" % (link, connection) for link in self.links]
