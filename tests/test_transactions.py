"""Transactions across groups, on real nodes: the commands, and all that must never show half."""

import itertools
import json
import subprocess
from collections import Counter
from functools import partial
from random import Random
from threading import Event

import pytest
import redis

from background import in_background
from cluster import LONG_LEASE
from conftest import managed_cluster
from cpp_program import build
from patience import patiently
from test_commands import DISCARDED, NULL, Connection
from test_monitoring import watching
from waiting import wait_until

NAMES = "abcdef"
ACCOUNTS = [f"books/{{{name}{number}}}" for name in NAMES for number in range(3)]
BOOKS = ("books/", "books0")
SERIALS = itertools.count()


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """The first letter of a key's group chooses its owner."""
    with managed_cluster(tmp_path_factory.mktemp("transactions") / "cluster") as made:
        made.up(compute=3, compute_lanes=1, memory_lanes=1, **LONG_LEASE)
        starts = [f"{prefix}{{{name}" for prefix in ("", "books/") for name in NAMES]
        for index, start in enumerate(starts):
            made.run("split", start)
            wait_until(lambda: not made.run("move", start, f"compute-{index % 3}",
                                            check=False).returncode)
        yield made


@pytest.fixture
def play(cluster):
    """Runs a script with two connections, in which {a@} and {b@} are new groups of two owners."""
    def run(script):
        def attempt():
            suffix = str(next(SERIALS))
            mine, other = (Connection(cluster, suffix, index) for index in (0, 1))
            with mine.socket, mine.input, other.socket, other.input:
                return script(mine, other)
        return patiently(attempt)
    return run


def test_commands_take_keys_of_any_groups(play):
    def script(mine, other):
        assert mine("MSET {a@}k 1 {b@}k 2 {c@}k 3") == ["+OK"]
        assert other("MGET {c@}k {b@}k {a@}k") == [["3", "2", "1"]]
        assert mine("MSETNX {d@}k 4 {b@}k 4", "MSETNX {d@}k 5 {e@}k 6") == [":0", ":1"]
        assert mine("DEL {a@}k {f@}k {e@}k {a@}k", "UNLINK {b@}k {c@}k") == [":2", ":2"]
        assert mine.transact("GET {d@}k", "EXISTS {a@}k {d@}k") == ["5", ":1"]
        assert mine.transact("INCR {d@}k", "SET {a@}k x EX 1000", "TTL {a@}k", "APPEND {b@}k yz",
                             "MSETNX {c@}k 7 {d@}k 7", "GETDEL {d@}k") == [
            ":6", "+OK", ":1000", ":2", ":0", "6"]
        assert other("MGET {a@}k {b@}k {c@}k {d@}k") == [["x", "yz", "$-1", "$-1"]]
    play(script)


def test_the_first_guard_that_fails_is_named_and_nothing_changes(play):
    def script(mine, _):
        fare = ["SET {a@}paid 7", "ADDBY {a@}cash -7 MIN 0", "ADDBY {b@}cash 6", "ADDBY {c@}fees 1"]
        pay = partial(mine.transact, *fare, conditions="NX {a@}paid WHY")
        assert pay().startswith("-GUARD 2 MIN")
        mine("SET {a@}cash 7", "SET {b@}cash text")
        assert pay().startswith(DISCARDED)
        mine("DEL {b@}cash")
        assert mine.transact(*fare, conditions="IFGE {d@}limit 7") == NULL
        assert pay() == ["+OK"] * 4
        assert pay().startswith("-GUARD 1 NX")
        assert mine("MGET {a@}cash {b@}cash {c@}fees") == [["0", "6", "1"]]
    play(script)


@pytest.mark.parametrize("meanwhile, passes", [
    ("SET {a@}k 1", False), ("SET {b@}k 1", False), ("MSET {b@}k 1 {e@}k 1", False),
    ("MSET {b@}other 1 {a@}other 1", True)])
def test_a_watch_guards_a_transaction_in_other_groups(play, meanwhile, passes):
    def script(mine, other):
        assert mine("WATCH {a@}k {b@}k") == ["+OK"]
        other(meanwhile)
        assert mine.transact("INCR {c@}n", "INCR {a@}n") == ([":1", ":1"] if passes else NULL)
    play(script)


def test_a_pipeline_takes_effect_in_its_order(play):
    def script(mine, _):
        chance, values, lines, expected = Random(1), Counter(), [], []
        for _ in range(150):
            keys = [f"{{{name}@}}n" for name in chance.sample(NAMES, chance.randrange(1, 4))]
            values.update(keys)
            lines += ["MULTI", *(f"INCR {key}" for key in keys), "EXEC"]
            expected += ["+OK", *["+QUEUED"] * len(keys), [f":{values[key]}" for key in keys]]
            if chance.random() < 0.2:
                lines.append(f"GET {keys[0]}")
                expected.append(str(values[keys[0]]))
        assert mine(*lines) == expected
    play(script)


def test_pipelined_payments_from_one_account_are_declined_only_once_it_is_empty(play):
    def script(mine, _):
        lines = ["SET {a@}cash 150"]
        for number in range(200):
            payee = f"{{{NAMES[1 + number % 5]}@-{number}}}cash"
            lines += ["MULTI", "ADDBY {a@}cash -1 MIN 0", f"ADDBY {payee} 1", "EXEC"]
        assert mine(*lines)[4::4] == [["+OK"] * 2] * 150 + [NULL] * 50
    play(script)


def test_the_limits_get_a_clear_error_and_change_nothing(cluster):
    client = cluster.patient()
    keys = [f"{{{NAMES[number % 6]}-limit-{number}}}" for number in range(257)]
    half = "v" * 2**19
    for rows, limit in [(dict.fromkeys(keys, 1), "256 groups"),
                        (dict.fromkeys(keys[:2], half), "1 MiB"),
                        ({f"{keys[n % 2]}{n}": 1 for n in range(8193)}, "8,192 steps")]:
        with pytest.raises(redis.ResponseError, match=f"^CROSSSLOT .*{limit}"):
            client.mset(rows)
    assert client.exists(*keys) == 0
    assert client.mset(dict.fromkeys(keys[:256], 1))
    assert client.mset({f"{keys[n % 2]}{n}": 1 for n in range(8192)})

    def read_all():
        pipeline = client.pipeline()
        for key in keys:
            pipeline.get(key)
        return pipeline.execute()

    assert patiently(read_all) == [b"1"] * 256 + [None]
    assert client.delete(*keys[1:]) == 255


def test_redis_cli_and_the_transactions_of_redis_py(cluster):
    port = cluster.node("compute-0")["resp"].split(":")[1]
    client = cluster.patient()
    typed = "MULTI\nSET {a-cli}cash 9\nSET {b-cli}cash 0\nEXEC\n"
    wait_until(lambda: subprocess.check_output(["redis-cli", "-p", port], input=typed, text=True)
               .split() == ["OK", "QUEUED", "QUEUED", "OK", "OK"])

    def move_all(pipeline):
        cash = int(pipeline.get("{a-cli}cash"))
        pipeline.multi()
        pipeline.set("{a-cli}cash", 0).incrby("{b-cli}cash", cash)

    patiently(lambda: cluster.redis().transaction(move_all, "{a-cli}cash", "{b-cli}cash"))
    assert client.mget("{a-cli}cash", "{b-cli}cash") == [b"0", b"9"]


@pytest.fixture
def transfers(cluster):
    """Money moves among ACCOUNTS, which sum to 0. It gives the count of transfers by thread."""
    stop, counts = Event(), Counter()

    def move(seed):
        chance, connection = Random(seed), Connection(cluster, "", seed % 3)
        with connection.socket, connection.input:
            while not stop.is_set():
                payer, payee, bank = chance.sample(ACCOUNTS, 3)
                reply = patiently(partial(connection.transact, f"ADDBY {payer} -10",
                                          f"INCRBY {payee} 9", f"ADDBY {bank} 1"))
                counts[seed] += isinstance(reply, list)

    with in_background([partial(move, seed) for seed in range(4)], stop):
        wait_until(lambda: len(+counts) == 4)
        yield counts


def total(values):
    return sum(int(value or 0) for value in values)


def read_snapshot(client):
    snapshot = client.execute_command("SNAPSHOT", "OPEN", *BOOKS)
    values = [client.execute_command("RANGE", key, key + "~", "AT", snapshot)[1:]
              for key in ACCOUNTS]
    client.execute_command("SNAPSHOT", "CLOSE", snapshot)
    return itertools.chain(*values)


@pytest.mark.parametrize("read", [
    lambda client: client.mget(ACCOUNTS),
    lambda client: client.execute_command("RANGE", *BOOKS)[1::2],
    lambda client: client.execute_command("RANGE", *BOOKS, "LIMIT", 100, "REV")[1::2],
    read_snapshot], ids=["MGET", "RANGE", "REV", "SNAPSHOT"])
def test_no_read_shows_half_and_both_sides_get_on(cluster, transfers, read):
    client, goal = cluster.patient(), transfers.total() + 100
    for count in itertools.count():
        assert total(read(client)) == 0
        if count >= 10 and transfers.total() >= goal:
            break


@pytest.mark.parametrize("limit", [2, 1000])
def test_the_books_balance_after_each_batch_of_the_feed(cluster, transfers, limit):
    clients = [cluster.patient(index) for index in range(3)]
    snapshot = clients[0].execute_command("SNAPSHOT", "OPEN", *BOOKS)
    cursor = clients[0].execute_command("FEED", "OPEN", *BOOKS, "AT", snapshot)
    flat = clients[0].execute_command("RANGE", *BOOKS, "AT", snapshot)
    rows, batch_count = dict(zip(flat[::2], flat[1::2])), 0
    for client in itertools.cycle(clients):
        cursor, changes = client.execute_command("FEED", "READ", cursor, "LIMIT", limit)
        assert len(changes) <= limit
        for _, key, value, _, ends_batch in changes:
            rows[key] = value
            assert not ends_batch or total(rows.values()) == 0
            batch_count += ends_batch
        if batch_count >= (2 if limit == 2 else 10):
            break


def test_the_feed_shows_no_write_before_an_earlier_transaction_of_its_group(cluster):
    client = cluster.patient()
    cursor = client.execute_command("FEED", "OPEN", "{a-fed}", "{a-fed}~")
    for number in range(50):
        client.mset({"{a-fed}first": number, "{b-fed}": number})
        client.set("{a-fed}second", number)
    rows = {}
    while (page := client.execute_command("FEED", "READ", cursor, "LIMIT", 7))[1]:
        cursor, changes = page
        for _, key, value, _, ends_batch in changes:
            rows[key] = int(value)
            assert not ends_batch or rows[b"{a-fed}first"] >= rows.get(b"{a-fed}second", 0)
    assert ends_batch and rows == {b"{a-fed}first": 49, b"{a-fed}second": 49}


def test_the_status_shows_failed_guards_and_waits_for_locks(cluster, transfers):
    client = cluster.patient()

    def shows(line):
        assert client.execute_command("ADDBY", "{a-poor}", -1, "MIN", 0) is None
        nodes = json.loads(line)["nodes"]
        return all(any(node.get(f"{name}_per_s") for node in nodes)
                   for name in ("failed_guards", "lock_waits"))

    with watching("--dir", cluster.dir, "--json", "--watch", "100ms") as watch:
        wait_until(lambda: shows(watch.stdout.readline()), pause=0)


@pytest.mark.long_lease
def test_a_transfer_waits_for_its_turn_behind_a_large_batch(new_cluster, tmp_path):
    cluster = new_cluster
    cluster.up(compute=1, compute_lanes=1, memory_lanes=1, memtable_size="8MiB", memory_args="")
    command = [build("batch_then_transfer", tmp_path), cluster.status()["cluster_id"],
               cluster.node("compute-0")["address"]]

    def end_of_transfer():
        """In a round in which no put failed."""
        failed, end = subprocess.check_output(command, text=True, timeout=120).split(" ", 1)
        return failed == "0" and end

    end = wait_until(end_of_transfer, timeout=300)
    assert end == "acknowledged"
