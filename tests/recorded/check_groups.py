"""Checks that each key group is linearizable, by searching for an order of its calls.

Groups that a write links are searched as one, so a transaction across them must be atomic.
The order must give every reply, respect real time, and keep a connection's calls on one key as they
were sent. A refused call is not in it. A write in doubt is in it once or not at all, and never
after a later write to one of its keys from its connection. A write whose node was fenced comes
before every write and lookup of its keys that another connection sent after the fence. A key may
expire at any time after its time to live, counted from when that was sent.
"""

import math
from collections import defaultdict
from dataclasses import dataclass, replace
from typing import Iterator

from recorded.history import Call, Undecided, Violation
from recorded.reference import Rows, covers, execute, expiries, group_of, named_keys

MAX_STATES = 2_000_000
SCANS = (b"RANGE", b"KEYS")
LOOKUPS = (b"GET", b"MGET")


@dataclass
class Step:
    """Sets of steps are bit masks."""

    call: Call
    bit: int
    needs: int = 0  # Must come before this step.
    shuts_out: int = 0  # Writes in doubt that cannot come after it.


class _Links:
    """Names one group for all that writes link, directly or through others."""

    def __init__(self, calls: list[Call]) -> None:
        self._next: dict[bytes, bytes] = {}
        for call in calls:
            links = call.writes or call.words[0] == b"EXISTS"  # A count cannot be taken apart.
            groups = sorted(set(map(self.group_of, named_keys(call.words) if links else ())))
            self._next.update((group, groups[0]) for group in groups[1:])

    def group_of(self, key: bytes) -> bytes:
        group = group_of(key)
        while group in self._next:
            group = self._next[group]
        return group


def check_groups(calls: list[Call]) -> None:
    """Each RANGE and KEYS must lie within one group, or within linked ones."""
    calls = [call for call in calls if call.outcome == "OK" or call.in_doubt]
    links = _Links(calls)
    groups = defaultdict(list)
    for call in calls:
        for group, part in _parts(call, links):
            groups[group].append(part)
    for parts in groups.values():
        _search(_steps(sorted(parts, key=lambda call: call.sent)))


def _parts(call: Call, links: _Links) -> Iterator[tuple[bytes, Call]]:
    if call.words[0] != b"MGET":
        yield links.group_of(named_keys(call.words)[0]), call
        return
    if not isinstance(call.reply, tuple) or len(call.reply) != len(call.words) - 1:
        raise Violation(f"not one value for each key: {call}")
    pairs = defaultdict(list)
    for key, value in zip(call.words[1:], call.reply):
        pairs[links.group_of(key)].append((key, value))
    for group in pairs:
        keys, values = zip(*pairs[group])
        yield group, replace(call, words=(b"MGET", *keys), reply=values)


def _steps(calls: list[Call]) -> list[Step]:
    known = {key for call in calls if call.words[0] not in SCANS for key in named_keys(call.words)}
    doubtful = sum(1 << index for index, call in enumerate(calls) if call.in_doubt)
    earlier: dict[tuple[int, bytes], int] = defaultdict(int)
    fenced: dict[bytes, list[tuple[Call, int]]] = defaultdict(list)
    for index, call in enumerate(calls):
        for key in named_keys(call.words) if call.fenced < math.inf else ():
            fenced[key].append((call, 1 << index))
    steps = []
    for index, call in enumerate(calls):
        words, before, overdue = call.words, 0, 0
        scanned = (key for key in known if covers(words, key))
        for key in set(scanned if words[0] in SCANS else named_keys(words)):
            before |= earlier[call.connection, key]
            earlier[call.connection, key] |= 1 << index
            for write, bit in fenced[key] if call.changes or words[0] in LOOKUPS else ():
                if write.fenced < call.sent and write.connection != call.connection:
                    overdue |= bit
        steps.append(Step(call, 1 << index, (before | overdue) & ~doubtful,
                          (before * call.writes | overdue) & doubtful))
    return steps


def _search(steps: list[Step]) -> None:
    required = sum(step.bit for step in steps if not step.call.in_doubt)
    stack: list[tuple[int, Rows]] = [(0, {})]
    furthest = stack[0]
    # For each state, the sets of writes in doubt that were used up to reach it. Fewer are better.
    seen: dict[tuple[int, frozenset[tuple[bytes, bytes]]], list[int]] = defaultdict(list)
    state_count = 0
    while stack:
        done, rows = stack.pop()
        if done & required == required:
            return
        if (done & required).bit_count() > (furthest[0] & required).bit_count():
            furthest = done, rows
        for after, new_rows in _moves(steps, done, rows):
            used_up = seen[after & required, frozenset(new_rows.items())]
            if all(earlier & ~after for earlier in used_up):
                used_up.append(after & ~required)
                stack.append((after, new_rows))
                state_count += 1
        if state_count > MAX_STATES:
            raise Undecided(f"the search gave up. {_describe(steps, furthest[0])}")
    raise Violation(f"no order explains the replies. {_describe(steps, furthest[0])}")


def _ready(steps: list[Step], done: int) -> Iterator[Step]:
    """The steps that may come next: no other that is left had ended before they began."""
    horizon = math.inf
    left = ~done & ((1 << len(steps)) - 1)
    while left:
        step = steps[(left & -left).bit_length() - 1]
        if step.call.sent > horizon:
            return
        left ^= step.bit
        horizon = min(horizon, step.call.deadline)
        if not step.needs & ~done:
            yield step


def _moves(steps: list[Step], done: int, rows: Rows) -> list[tuple[int, Rows]]:
    """The likeliest move comes last."""
    ready = sorted(_ready(steps, done), key=lambda step: -step.call.deadline)
    moves = [(done, left) for left in expiries(rows, ready[-1].call.deadline)] if ready else []
    for step in ready:
        new_rows, reply = execute(rows, step.call.words, step.call.sent)
        if step.call.in_doubt or reply == step.call.reply:
            move = done | step.bit | step.shuts_out, new_rows
            # Placing a read that fits rules out no order, unless it shuts out a write in doubt.
            if not step.call.writes and not step.shuts_out & ~done:
                return [move]
            moves.append(move)
    return moves


def _describe(steps: list[Step], done: int) -> str:
    stuck = min((step for step in steps if not step.bit & done), key=lambda s: s.call.deadline)
    near = [step for step in steps if step.call.sent <= stuck.call.received][-60:]
    lines = (f"{'placed' if step.bit & done else 'left  '} {step.call}" for step in near)
    return f"It got as far as\n{stuck.call}\namong\n" + "\n".join(lines)
