"""A transaction across groups must end just as its twin does, whose keys are all in one group."""

import itertools
from random import Random

import pytest

from cluster import LONG_LEASE
from patience import patiently
from recorded.faults import Faults
from test_commands import Connection
from test_promises import BOUNDS

AREAS = "abc"
KEYS = [f"<{area}{name}>" for area in AREAS for name in "xn"]
MOST = 2**63 - 1
NUMBERS = [0, 1, -1, 2, -3, 7, -7, MOST, MOST - 1, -MOST, -MOST - 1]
TEXTS = ["''", "0", "5", "07", "1.5", "text", "a-longer-text", str(MOST), str(-MOST - 1)]
# Unix times: one that has passed, and two that are not reached.
TIMES = [1, 4102444800, 4102444801]
FORMS = [
    "GET K", "STRLEN K", "TYPE K", "EXISTS K K", "MGET K K", "GETRANGE K P P", "EXPIRETIME K",
    "SET K V", "SET K N", "SET K N", "SET K V NX", "SET K V XX GET", "SET K V IFEQ V",
    "SET K V IFNE V GET", "SET K N KEEPTTL", "SET K N EXAT T", "SET K V NX GET EXAT T", "SETNX K V",
    "GETSET K V", "GETDEL K", "DELIFEQ K V", "DEL K K", "MSET K V K N", "MSETNX K V K N",
    "APPEND K V", "SETRANGE K O V", "INCR K", "DECRBY K N", "INCRBYFLOAT K 0.5", "GETEX K",
    "GETEX K PERSIST", "GETEX K EXAT T", "EXPIREAT K T", "EXPIREAT K T NX", "EXPIREAT K T GT",
    "EXPIREAT K T XX LT", "PERSIST K", "PING", *["ADDBY K N", "ADDBY K N MIN N"] * 6]
CONDITIONS = ["NX K", "XX K", "IFEQ K V", "IFNE K V", "IFGE K N", "IFLE K N"]
FAILURES = {"WATCH", "MIN", "IFGE", "overflow"}
CHOICES = {"K": KEYS, "N": NUMBERS, "V": TEXTS, "T": TIMES, "P": range(-6, 7), "O": range(4)}
SCRIPT_COUNT = 2000 if Faults.THOROUGH else 100


def fill(chance: Random, form: str) -> str:
    return " ".join(str(chance.choice(CHOICES.get(word, [word]))) for word in form.split())


def draw_script(chance: Random) -> list[str]:
    lines = [fill(chance, f"SET {key} {chance.choice('NNNV')}") for key in chance.sample(KEYS, 4)]
    for _ in range(4):
        if chance.random() < 0.2:
            lines += [fill(chance, "WATCH K K"), fill(chance, chance.choice(FORMS))]
        conditions = chance.choices(CONDITIONS, k=chance.choice([0, 0, 0, 1, 2]))
        forms = ["MULTI", *chance.choices(FORMS, k=chance.randint(1, 5)),
                 " ".join(["EXEC", *conditions, "WHY"]), chance.choice(FORMS)]
        lines += [fill(chance, form) for form in forms]
    return [*lines, f"MGET {' '.join(KEYS)}", *(f"EXPIRETIME {key}" for key in KEYS)]


def play(connection: Connection, script: list[str], prefix: str) -> str:
    """The key <ax> becomes the prefix, with `a` for its ?, and then `ax`."""
    names = {key: prefix.replace("?", key[1]) + key[1:-1] for key in KEYS}
    replies = str(connection(*(" ".join(names.get(word, word) for word in line.split())
                               for line in script)))
    for key, name in names.items():
        replies = replies.replace(name, key)
    return replies


@pytest.mark.parametrize("seed", range(BOUNDS[0], BOUNDS[-1] + 1))
def test_replies_and_rows_are_those_of_one_group(new_cluster, seed):
    new_cluster.up(compute_lanes=1, memory_lanes=1, **LONG_LEASE)
    new_cluster.run("split", "b", "--and", "c")
    chance, serials, seen = Random(seed), itertools.count(), set()
    connection = Connection(new_cluster, "")

    def replies_to(script, area):
        return patiently(lambda: play(connection, script, f"{area}{{{next(serials)}}}"))

    with connection.socket, connection.input:
        for _ in range(SCRIPT_COUNT):
            script = draw_script(chance)
            for _ in range(3):  # A watch also fails if the planner moves its range just then.
                together, apart = replies_to(script, "a"), replies_to(script, "?")
                if together == apart or "WATCH" not in together + apart:
                    break
            assert apart == together, script
            seen.update(word for word in FAILURES if word in apart)
    assert seen == FAILURES, "the scripts are too tame"
