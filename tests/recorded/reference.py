"""What docs/commands.md says that each command does, on a dictionary."""

from fnmatch import fnmatchcase

from recorded.history import Call, Reply, Words, queued

Rows = dict[bytes, bytes]


def group_of(key: bytes) -> bytes:
    head, brace, _ = key.partition(b"}")
    return head + brace


def named_keys(words: Words) -> Words:
    """For RANGE and KEYS, their arguments."""
    if words[0] == b"MULTI":
        return tuple(key for command in queued(words) for key in named_keys(command))
    return {b"SET": words[1:2], b"MSET": words[1::2]}.get(words[0], words[1:])


def covers(words: Words, key: bytes) -> bool:
    """For RANGE and KEYS."""
    return words[1] <= key < words[2] if words[0] == b"RANGE" else fnmatchcase(key, words[1])


def written_keys(calls: list[Call]) -> list[bytes]:
    """In order. Refused writes count too."""
    return sorted({key for call in calls if call.writes for key in named_keys(call.words)})


def execute(rows: Rows, words: Words) -> tuple[Rows, Reply]:
    """Returns the rows after the command, and its reply. `rows` is not changed."""
    name, args = words[0], words[1:]
    if name == b"MULTI":
        replies = []
        for command in queued(words):
            rows, reply = execute(rows, command)
            replies.append(reply)
        return rows, tuple(replies)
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
    if name == b"MSET":
        return rows | dict(zip(args[::2], args[1::2])), b"OK"
    if name in (b"DEL", b"UNLINK"):
        kept = {key: value for key, value in rows.items() if key not in args}
        return kept, len(rows) - len(kept)
    assert name == b"SET", words
    return _set(rows, args[0], args[1], args[2:])


def limit_of(words: Words) -> int | None:
    return int(words[words.index(b"LIMIT") + 1]) if b"LIMIT" in words else None


def _set(rows: Rows, key: bytes, value: bytes, options: Words) -> tuple[Rows, Reply]:
    old = rows.get(key)
    applies = not ((b"NX" in options and old is not None)
                   or (b"XX" in options and old is None)
                   or (b"IFEQ" in options and old != options[options.index(b"IFEQ") + 1]))
    reply = old if b"GET" in options else b"OK" if applies else None
    return rows | {key: value} if applies else rows, reply
