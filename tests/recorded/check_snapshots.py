"""Checks that one order of all writes explains every read of many keys.

Each key is written by one connection only, with plain SETs of distinct values, so the order of its
versions is known. A read then lies after each version that it shows and before the next. Those
constraints must have no cycle, and must leave each call an instant between its request and reply.
"""

from bisect import bisect_left
from collections import defaultdict
from graphlib import CycleError, TopologicalSorter

from recorded.history import Call, Reply, Violation
from recorded.reference import limit_of

View = dict[bytes, Reply]


def check_snapshots(calls: list[Call]) -> None:
    writes = [call for call in calls if call.writes and call.outcome != "BUSY"]
    keys = sorted({call.words[1] for call in writes})
    views = {call: view_of(call, keys) for call in calls
             if not call.writes and call.outcome == "OK"}
    shown = {row for view in views.values() for row in view.items()}

    # Versions by key and value; None is the version before the first write.
    wrote: dict[tuple[bytes, Reply], Call] = {}
    overwrote: dict[tuple[bytes, Reply], Call] = {}
    newest: View = {}
    before: dict[Call, list[Call]] = defaultdict(list)
    for write in writes:
        _, key, value = write.words
        if not write.in_doubt or (key, value) in shown:
            if key in newest:
                before[write].append(wrote[key, newest[key]])
            wrote[key, value] = overwrote[key, newest.get(key)] = write
            newest[key] = value

    for read, view in views.items():
        for row in view.items():
            if row in wrote:
                before[read].append(wrote[row])
            elif row[1] is not None:
                raise Violation(f"{row[0]!r} has a value that was refused or never sent: {read}")
            if row in overwrote:
                before[overwrote[row]].append(read)
    _check_order(before)


def view_of(read: Call, keys: list[bytes]) -> View:
    """What the reply says about each key that it covers, absent ones too. `keys` are sorted."""
    words, reply = read.words, read.reply
    if words[0] == b"GET":
        return {words[1]: reply}
    assert isinstance(reply, tuple), read
    if words[0] == b"MGET":
        return dict(zip(words[1:], reply, strict=True))
    view = {key: value for key, value in zip(reply[::2], reply[1::2]) if isinstance(key, bytes)}
    known = keys[bisect_left(keys, words[1]):bisect_left(keys, words[2])]
    inside = sorted([*known, *(key for key in view.keys() - known if words[1] <= key < words[2])],
                    reverse=b"REV" in words)
    if tuple([key for key in inside if key in view][:limit_of(words)]) != reply[::2]:
        raise Violation(f"rows out of order, bounds or limit: {read}")
    if len(view) == limit_of(words):
        inside = inside[:inside.index(list(view)[-1])]
    return dict.fromkeys(inside) | view


def _check_order(before: dict[Call, list[Call]]) -> None:
    try:
        order = list(TopologicalSorter(before).static_order())
    except CycleError as error:
        cycle = "\n".join(map(str, error.args[1]))
        raise Violation(f"reads disagree on the order of writes:\n{cycle}") from None
    # Of a call and all that must precede it, the one that was sent last.
    last_sent: dict[Call, Call] = {}
    for call in order:
        last = max([call, *(last_sent[other] for other in before.get(call, ()))],
                   key=lambda other: other.sent)
        if last.sent > call.deadline:
            raise Violation(f"the replies put\n{last}\nbefore a call that had ended:\n{call}")
        last_sent[call] = last
