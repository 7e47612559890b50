"""What docs/commands.md says that each command does, on a dictionary."""

import re
from fnmatch import fnmatchcase
from typing import Iterator, Mapping

from recorded.history import NOT_AN_INTEGER, Call, Error, Reply, Words, queued

# A watch that no write has ended is a row too: from this and its tag to its key.
Rows = dict[bytes, bytes]
_WATCH = b"\xff"
# So is the time from which a key may expire: from this and the key to that time.
_DEADLINE = b"\xfe"
_COUNTING = (b"INCR", b"DECR", b"ADDBY")


def group_of(key: bytes) -> bytes:
    head, brace, _ = key.partition(b"}")
    return head + brace


def named_keys(words: Words) -> Words:
    """For RANGE and KEYS, their arguments."""
    if words[0] == b"MULTI":
        return tuple(key for command in queued(words) for key in named_keys(command))
    if words[0] == b"EXEC":
        return tuple(key for _, key, _ in _conditions(words))
    if words[0] == b"DELRANGE":  # Only between keys that differ in their last byte.
        return tuple(words[1][:-1] + bytes([last]) for last in range(words[1][-1], words[2][-1]))
    if words[0] in (b"MSET", b"MSETNX"):
        return words[1::2]
    takes_many = words[0] in (b"MGET", b"EXISTS", b"DEL", b"UNLINK", b"RANGE")
    return words[1:] if takes_many else words[1:2]


def covers(words: Words, key: bytes) -> bool:
    """For RANGE and KEYS."""
    return words[1] <= key < words[2] if words[0] == b"RANGE" else fnmatchcase(key, words[1])


def written_keys(calls: list[Call]) -> list[bytes]:
    """In order. Refused writes count too."""
    return sorted({key for call in calls if call.writes for key in named_keys(call.words)})


def expiries(rows: Rows, time: float) -> Iterator[Rows]:
    """The rows without each key that may have expired by then."""
    for key, deadline in rows.items():
        if key.startswith(_DEADLINE) and float(deadline) <= time:
            yield _changed(rows, {key: None, key[1:]: None})


def execute(rows: Rows, words: Words, sent: float = 0) -> tuple[Rows, Reply]:
    """Returns the rows after the command, and its reply. `rows` is not changed."""
    name, args = words[0], words[1:]
    if name == b"MULTI":
        return _transact(rows, queued(words), sent)
    if name == b"WATCH":
        return rows | {_WATCH + args[1]: args[0]}, b"OK"
    if name == b"GETRANGE":  # With places from 0 up.
        return rows, rows.get(args[0], b"")[int(args[1]):int(args[2]) + 1]
    if name == b"GET":
        return rows, rows.get(args[0])
    if name == b"MGET":
        return rows, tuple(map(rows.get, args))
    if name == b"EXISTS":
        return rows, sum(key in rows for key in args)
    if name == b"STRLEN":
        return rows, len(rows.get(args[0], b""))
    if name == b"TYPE":
        return rows, b"string" if args[0] in rows else b"none"
    if name == b"DBSIZE":
        return rows, len(rows)
    if name == b"KEYS":
        return rows, tuple(sorted(key for key in rows if covers(words, key)))
    if name == b"RANGE":
        keys = sorted((key for key in rows if covers(words, key)), reverse=b"REV" in args)
        return rows, tuple(word for key in keys[:limit_of(words)] for word in (key, rows[key]))
    changes, reply = _write(rows, name, args)
    if name.startswith((*_COUNTING, b"APPEND", b"SETRANGE")) or b"KEEPTTL" in args:
        return _changed(rows, changes), reply
    expires = name == b"PEXPIRE" or b"PX" in args
    deadline = b"%f" % (sent + int(args[-1]) / 1000) if expires else None
    return _changed(rows, {**changes, **{_DEADLINE + key: deadline for key in changes}}), reply


def limit_of(words: Words) -> int | None:
    return int(words[words.index(b"LIMIT") + 1]) if b"LIMIT" in words else None


def _conditions(words: Words) -> Iterator[tuple[bytes, bytes, bytes]]:
    """Those of an EXEC, each with its key and its operand."""
    rest = iter(words[1:])
    for name in rest:
        yield name, next(rest), b"" if name in (b"NX", b"XX") else next(rest)


def _holds(rows: Rows, name: bytes, key: bytes, operand: bytes) -> bool:
    old = rows.get(key)
    if name in (b"IFGE", b"IFLE"):  # Only on keys that hold integers.
        return int(old or 0) >= int(operand) if name == b"IFGE" else int(old or 0) <= int(operand)
    return {b"NX": old is None, b"XX": old is not None, b"IFEQ": old == operand,
            b"IFNE": old != operand, b"WATCHED": _WATCH + operand in rows}[name]


def _transact(before: Rows, commands: list[Words], sent: float) -> tuple[Rows, Reply]:
    if commands[-1][0] == b"EXEC":
        if not all(_holds(before, *condition) for condition in _conditions(commands.pop())):
            return before, None
    rows, replies = before, []
    for command in commands:
        rows, reply = execute(rows, command, sent)
        if isinstance(reply, Error):
            return before, Error(f"EXECABORT Transaction discarded because of: {NOT_AN_INTEGER}")
        if command[0] == b"ADDBY" and reply is None:
            return before, None
        replies.append(reply)
    return rows, tuple(replies)


def _changed(rows: Rows, changes: Mapping[bytes, bytes | None]) -> Rows:
    changes = {key: new for key, new in changes.items() if new is not None or key in rows}
    return {key: value for key, value in dict([*rows.items(), *changes.items()]).items()
            if value is not None and not (key.startswith(_WATCH) and value in changes)}


def _write(rows: Rows, name: bytes, args: Words) -> tuple[Mapping[bytes, bytes | None], Reply]:
    key, old = args[0], rows.get(args[0])
    if name == b"MSET":
        return dict(zip(args[::2], args[1::2])), b"OK"
    if name in (b"SETNX", b"MSETNX"):
        is_free = rows.keys().isdisjoint(args[::2])
        return dict(zip(args[::2], args[1::2])) if is_free else {}, int(is_free)
    if name in (b"DEL", b"UNLINK"):
        return dict.fromkeys(args), len(rows.keys() & set(args))
    if name == b"DELRANGE":
        return dict.fromkeys(named_keys((name, *args))), b"OK"
    if name in (b"PEXPIRE", b"PERSIST"):
        return ({key: old}, 1) if _DEADLINE * (name == b"PERSIST") + key in rows else ({}, 0)
    if name == b"DELIFEQ":
        return ({key: None}, 1) if old == args[1] else ({}, 0)
    if name in (b"GETSET", b"GETDEL"):
        return {key: args[1] if name == b"GETSET" else None}, old
    if name in (b"APPEND", b"SETRANGE"):  # Of some bytes.
        old = old or b""
        start = len(old) if name == b"APPEND" else int(args[1])
        new = old[:start].ljust(start, b"\0") + args[-1] + old[start + len(args[-1]):]
        return {key: new}, len(new)
    if name == b"SET":
        options = (*args[2:], b"")
        applies = all(_holds(rows, option, key, operand)
                      for option, operand in zip(options, options[1:])
                      if option in (b"NX", b"XX", b"IFEQ", b"IFNE"))
        reply = old if b"GET" in options else b"OK" if applies else None
        return {key: args[1]} if applies else {}, reply
    assert name.startswith(_COUNTING), name  # INCRBYFLOAT only on whole numbers.
    if old is not None and not re.fullmatch(rb"-?\d+", old):
        return {}, Error(f"ERR {NOT_AN_INTEGER}")
    amount = int(float(args[1])) if args[1:] else 1
    total = int(old or 0) + (-amount if name.startswith(b"DECR") else amount)
    if name == b"ADDBY":
        return ({}, None) if args[2:] and total < int(args[3]) else ({key: b"%d" % total}, b"OK")
    return {key: b"%d" % total}, b"%d" % total if name == b"INCRBYFLOAT" else total
