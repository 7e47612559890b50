"""`FEED READ … UNTIL`, and the recipe of docs/feed.md that keeps a copy with it."""

import re
import sqlite3
from pathlib import Path

import pytest
import redis

from waiting import wait_until

PAGE = Path(__file__).parents[1] / "docs/feed.md"
[RECIPE] = re.findall("```python\n(.*?)```", PAGE.read_text(), re.DOTALL)
KEYS = ("ledger/", "ledger0")


def step(source, copy, keys=KEYS):
    names = {}
    exec(RECIPE.replace('"ledger/", "ledger0"', f"*{keys!r}"), names)
    names["step"](source, copy)


def empty_copy(client, keys=KEYS):
    copy = sqlite3.connect(":memory:")
    with copy:
        copy.execute("CREATE TABLE rows (key BLOB PRIMARY KEY, value BLOB, deadline INTEGER)")
        copy.execute("CREATE TABLE place (cursor BLOB)")
        copy.execute("INSERT INTO place VALUES (?)",
                     (client.execute_command("FEED", "OPEN", *keys),))
    return copy


def rows_of(copy):
    return dict(copy.execute("SELECT key, value FROM rows"))


class SlowReader:
    """It gets short pages, and calls `between` after each."""

    def __init__(self, client, between):
        self.client, self.between = client, between

    def execute_command(self, *words):
        if words[1] != "READ":
            return self.client.execute_command(*words)
        page = self.client.execute_command(*words, "LIMIT", 3)
        self.between()
        return page


def test_a_read_stops_at_its_goal_and_refuses_a_wrong_one(shared_cluster):
    client = shared_cluster.patient()

    def read(*words):
        return shared_cluster.patient(1).execute_command("FEED", "READ", *words)

    first = client.execute_command("FEED", "OPEN", "k", "l")
    client.set("k1", "before")
    goal = client.execute_command("FEED", "OPEN", "a", "z")
    client.set("k2", "after")
    cursor, changes = read(first, "until", goal)
    assert changes == [[b"set", b"k1", b"before", None, 1]]
    assert read(cursor, "UNTIL", goal)[1] == []
    past, changes = read(cursor)
    assert changes == [[b"set", b"k2", b"after", None, 1]]

    narrow = client.execute_command("FEED", "OPEN", "k1", "k2")
    for words, complaint in [((past, "UNTIL", goal), "past"),
                             ((first, "UNTIL", narrow), "must cover"),
                             ((first, "UNTIL", "nonsense"), "cursor to read up to"),
                             ((first, "UNTIL", ""), "cursor to read up to"),
                             ((first, "UNTIL", goal, "BLOCK", 0), "BLOCK cannot go with UNTIL"),
                             ((first, "UNTIL", goal, "UNTIL", goal), "UNTIL"),
                             ((first, "UNTIL"), "UNTIL|syntax")]:
        with pytest.raises(redis.ResponseError, match=complaint):
            read(*words)


def test_the_recipe_applies_every_kind_of_change(shared_cluster):
    client = shared_cluster.patient()
    copy = empty_copy(client)
    for name in "abcd":
        client.set(f"ledger/{name}", name)
    client.set("ledger/brief", "life", px=200)
    client.delete("ledger/a")
    client.execute_command("DELRANGE", "ledger/c", "z")
    wait_until(lambda: client.get("ledger/brief") is None)
    step(client, copy)
    assert rows_of(copy) == {b"ledger/b": b"b"}


def test_the_recipe_skips_nothing_for_a_client_that_returns_text(shared_cluster):
    client, keys = shared_cluster.patient(), ("text/", "text0")
    copy = empty_copy(client, keys)
    client.set("text/a", "a")
    with pytest.raises(ValueError, match="kind"):
        step(shared_cluster.patient(decode_responses=True), copy, keys)
    step(client, copy, keys)
    assert rows_of(copy) == {b"text/a": b"a"}


def test_the_recipe_takes_an_empty_end_for_unbounded(shared_cluster):
    client, keys = shared_cluster.patient(), ("z", "")
    copy = empty_copy(client, keys)
    client.set("z3", "deleted")
    client.execute_command("DELRANGE", "z3", "")
    client.set("z1", "kept")
    client.set("z2", "brief", px=200)
    wait_until(lambda: client.get("z2") is None)
    step(client, copy, keys)
    assert rows_of(copy) == {b"z1": b"kept"}


def test_a_copy_that_is_behind_when_its_source_dies_has_whole_transfers(cluster):
    cluster.run("split", "ledger/m")
    client = cluster.patient()
    copy = empty_copy(client)
    made = 0

    def transfer():
        nonlocal made
        made += 1
        client.set(f"ledger/debit{made}", 1)
        client.set(f"ledger/receipt{made}", 1)

    def transfers_up_to(count):
        return {f"ledger/{part}{number}".encode(): b"1"
                for part in ("debit", "receipt") for number in range(1, count + 1)}

    def die():
        for node in cluster.nodes("compute"):
            cluster.kill(node["name"])

    for _ in range(20):
        transfer()
    step(SlowReader(client, transfer), copy)
    assert made > 20 and rows_of(copy) == transfers_up_to(20)
    with pytest.raises(redis.ConnectionError):
        step(SlowReader(client, die), copy)
    assert rows_of(copy) == transfers_up_to(20)

    cluster.up()
    step(client, copy)
    assert rows_of(copy) == transfers_up_to(made)
