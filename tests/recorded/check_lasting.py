"""Checks lasting snapshots and dumps, and turns them into reads that the other checks can judge.

All pages of a snapshot must agree. Together they stand for an MGET of every key that they covered,
made in the time that SNAPSHOT OPEN took.
"""

from collections import defaultdict
from dataclasses import replace
from typing import Iterable, Iterator

from recorded.check_snapshots import View, view_of
from recorded.history import Call, Reply, Violation, check_outcomes

# The owners count a TTL on clocks of their own.
CLOCK_SLACK_S = 0.5


def fold_lasting(calls: list[Call], keys: list[bytes]) -> list[Call]:
    """`calls` are OPEN with a TTL, CLOSE, and RANGE with AT last. `keys` are all, sorted."""
    check_outcomes([call for call in calls if call.outcome != "EXPIRED" or _opens(call)])
    openings: dict[Reply, Call] = {}
    uses: dict[Reply, list[Call]] = defaultdict(list)
    for call in calls:
        if not _opens(call):
            uses[call.words[-1]].append(call)
        elif call.outcome == "OK" and openings.setdefault(call.reply, call) is not call:
            raise Violation(f"two snapshots have one id:\n{openings[call.reply]}\n{call}")
    reads = []
    for snapshot, later in uses.items():
        opening = openings[snapshot]
        pages = [call for call in later if call.words[0] == b"RANGE"]
        _check_life(opening, pages, [call for call in later if call.words[0] != b"RANGE"])
        if view := _merge([page for page in pages if page.outcome == "OK"], keys):
            reads.append(_as_mget(opening, view))
    return reads


def fold_dumps(dumps: Iterable[Call], keys: list[bytes], prefix: bytes) -> Iterator[Call]:
    """Each dump is a RANGE of all keys. It gives two reads: of those with the prefix, and not."""
    for dump in dumps:
        view = view_of(dump, keys)
        for side in (True, False):
            if part := {key: view[key] for key in view if key.startswith(prefix) == side}:
                yield _as_mget(dump, part)


def _as_mget(call: Call, view: View) -> Call:
    return replace(call, words=(b"MGET", *view), reply=tuple(view.values()))


def _opens(call: Call) -> bool:
    return call.words[:2] == (b"SNAPSHOT", b"OPEN")


def _check_life(opening: Call, pages: list[Call], closings: list[Call]) -> None:
    """A CLOSE that failed may have ended the snapshot in some ranges, or in all."""
    safe_until = min([opening.sent + int(opening.words[-1]) - CLOCK_SLACK_S,
                      *(closing.sent for closing in closings)])
    for page in pages:
        if page.outcome == "EXPIRED" and page.received < safe_until:
            raise Violation(f"a snapshot ended early:\n{opening}\n{page}")
        for closing in closings:
            if page.outcome == closing.outcome == "OK" and closing.received < page.sent:
                raise Violation(f"a closed snapshot was read:\n{closing}\n{page}")


def _merge(pages: list[Call], keys: list[bytes]) -> View:
    view: View = {}
    first_shown: dict[bytes, Call] = {}
    for page in pages:
        for key, value in view_of(page, keys).items():
            first = first_shown.setdefault(key, page)
            if view.setdefault(key, value) != value:
                raise Violation(f"two pages of one snapshot disagree on {key!r}:\n{first}\n{page}")
    return view
