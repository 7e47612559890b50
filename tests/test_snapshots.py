"""Reads across ranges and lasting snapshots, on real nodes that split, move and die."""

import contextlib
import itertools
import os
import time
from collections import Counter
from functools import partial
from random import Random
from threading import Event
from unittest import mock

import pytest
import redis

from admin import owner_of, write
from background import in_background
from conftest import managed_cluster
from patience import pipelined
from preload import preload
from recorded.check_snapshots import check_snapshots
from recorded.history import Call, Violation, check_outcomes
from recorded.recorder import Connection, Server
from waiting import wait_until

# Each writer has a key in every area, and each area starts in a range of its own.
AREAS = [b"a", b"b", b"c", b"d", b"e", b"f"]
WRITERS = range(3)
KEYS = [b"%b/%d" % (area, writer) for area in AREAS for writer in WRITERS]
WHOLE = (b"RANGE", b"a", b"g")
NODES = ["compute-0", "compute-1", "compute-2"]
KINDS = ["RANGE", "REV", "LIMIT", "MGET", "AT", "AT REV"]


class Chains:
    """Writer w puts link n in area n mod 6, once link n - 1 has been acknowledged."""

    def __init__(self, cluster):
        self.writes, self.reads = [], []
        self._servers = [Server(cluster.node(name)["resp"]) for name in NODES]
        self._read_counts = Counter()
        self._stop = Event()
        self._clients = []

    @contextlib.contextmanager
    def running(self):
        jobs = [*(partial(self._write, writer) for writer in WRITERS),
                *(partial(self._read, kind) for kind in KINDS)]
        with in_background(jobs, self._stop) as self._clients:
            yield

    def wait_for_progress(self):
        write_count, read_counts = len(self.writes), self._read_counts.copy()

        def progressed():
            for client in self._clients:
                assert not client.done(), client.result()
            return (len(self.writes) > write_count + 100
                    and all(self._read_counts[kind] > read_counts[kind] + 5 for kind in KINDS))

        wait_until(progressed, 120)

    def ask(self, chance, *words):
        """Tries any node, until one that is up is not busy."""
        while True:
            with contextlib.suppress(ConnectionError):
                with contextlib.closing(Connection(chance.choice(self._servers), [])) as node:
                    if (call := node.call([words])[0]).outcome != "BUSY":
                        return call
            time.sleep(0.01)

    def page(self, chance, snapshot, reverse=False):
        rows, (start, end) = (), WHOLE[1:]
        while True:
            call = self.ask(chance, b"RANGE", start, end, b"LIMIT", b"%d" % chance.randint(2, 9),
                            b"AT", snapshot, *[b"REV"] * reverse)
            assert call.outcome == "OK", str(call)
            if not call.reply:
                return rows
            rows += call.reply
            start, end = (start, rows[-2]) if reverse else (rows[-2] + b"\0", end)

    def _write(self, writer):
        """Uses the node that is never killed, as only one connection keeps a key's order."""
        with contextlib.closing(Connection(self._servers[0], self.writes)) as node:
            link = attempt = 0
            while not self._stop.is_set():
                attempt += 1
                key = b"%b/%d" % (AREAS[link % len(AREAS)], writer)
                link += node.call([(b"SET", key, b"%d %d" % (link, attempt))])[0].outcome == "OK"

    def _read(self, kind):
        chance = Random(kind)
        while not self._stop.wait(0.005):
            if kind.startswith("AT"):
                call = self._read_lasting(chance, reverse=kind == "AT REV")
            else:
                call = self.ask(chance, *{"RANGE": WHOLE,
                                          "REV": (*WHOLE, b"REV"),
                                          "LIMIT": (*WHOLE, b"LIMIT", b"%d" % len(KEYS)),
                                          "MGET": (b"MGET", *KEYS)}[kind])
            assert call.outcome == "OK", str(call)
            self.reads.append(call)
            self._read_counts[kind] += 1

    def _read_lasting(self, chance, reverse):
        """The pages count as one RANGE, made in the time that OPEN took."""
        opened = self.ask(chance, b"SNAPSHOT", b"OPEN", *WHOLE[1:], b"TTL", b"3600")
        assert opened.outcome == "OK", str(opened)
        rows = self.page(chance, opened.reply, reverse)
        self.ask(chance, b"SNAPSHOT", b"CLOSE", opened.reply)
        words = (*WHOLE, *[b"REV"] * reverse)
        return Call(opened.connection, words, opened.sent, opened.received, rows)


@pytest.fixture(scope="module")
def chains(tmp_path_factory):
    """One recorded run. A snapshot from its start must read the same after every fault."""
    chance = Random(1)
    folder = tmp_path_factory.mktemp("chains")
    with mock.patch.dict(os.environ), managed_cluster(folder / "cluster") as cluster:
        # Without it, a read reaches all its owners before any write can slip in between.
        preload("uneven_sends", folder)
        cluster.up(compute=len(NODES), ack="memory")
        for area, owner in zip(AREAS, itertools.cycle(NODES)):
            cluster.run("split", area.decode())
            cluster.run("move", area.decode(), owner)
        run = Chains(cluster)
        with run.running():
            run.wait_for_progress()
            first = run.ask(chance, b"SNAPSHOT", b"OPEN", *WHOLE[1:], b"TTL", b"3600").reply
            rows = run.page(chance, first)
            assert rows

            def settle():
                run.wait_for_progress()
                assert run.page(chance, first) == rows

            for number, key in enumerate(chance.sample([key.decode() for key in KEYS], 6)):
                cluster.run("split", key)
                settle()
                owner = wait_until(lambda: owner_of(cluster.status(), key.encode()))
                victim = chance.choice([name for name in NODES[1:] if name != owner])
                cluster.run("move", key, victim)
                settle()
                if number % 2 == 1:
                    cluster.kill(victim)
                    settle()
                    cluster.start(victim)
                    cluster.wait_healthy()
    check_outcomes(run.writes)
    return run


def links_of(read):
    """For each writer, the numbers of the links that the read shows, in rising order."""
    rows = zip(KEYS, read.reply) if read.words[0] == b"MGET" else zip(*[iter(read.reply)] * 2)
    links = [[] for _ in WRITERS]
    for key, value in rows:
        if value is not None:
            links[int(key[-1:])].append(int(value.split()[0]))
    return [sorted(own) for own in links]


def check_chains(reads):
    for read in reads:
        for own in filter(None, links_of(read)):
            if own != list(range(own[-1] + 1)[-len(AREAS):]):
                raise Violation(f"a later link without an earlier one: {read}")


def check_one_order(reads):
    """Of any two reads, one must be at least as far as the other along every chain."""
    heads = {read: [max(own, default=-1) for own in links_of(read)] for read in reads}
    for earlier, later in itertools.pairwise(sorted(reads, key=lambda read: sum(heads[read]))):
        if any(one > other for one, other in zip(heads[earlier], heads[later])):
            raise Violation(f"two reads disagree on the order of writes:\n{earlier}\n{later}")


def test_no_read_sees_a_later_link_without_an_earlier_one(chains):
    check_chains(chains.reads)


def test_no_two_snapshots_disagree_on_order(chains):
    check_one_order(chains.reads)
    check_snapshots(chains.writes + chains.reads)


def test_the_checks_notice_a_missing_link_and_a_disagreement():
    def read(*rows):
        return Call(1, WHOLE, 0, 1, rows)

    with pytest.raises(Violation, match="later link"):
        check_chains([read(b"a/0", b"0 0", b"c/0", b"2 2")])
    with pytest.raises(Violation, match="disagree"):
        check_one_order([read(b"a/0", b"0 0"), read(b"a/1", b"0 0")])


def is_gone(client, snapshot, start, end):
    try:
        client.execute_command("RANGE", start, end, "LIMIT", 1, "AT", snapshot)
    except redis.ResponseError as error:
        assert str(error).startswith("EXPIRED "), error
        return True
    return False


@pytest.mark.long_lease  # During a take-over, a second CLOSE may get OK.
def test_a_snapshot_outlives_merges_and_a_restart_of_every_node(cluster):
    rows = {b"%04d" % number: os.urandom(1000) for number in range(1000)}
    write(cluster.redis(), rows)
    cluster.run("split", "0500")
    snapshot = cluster.patient().execute_command("SNAPSHOT", "OPEN", "", "", "TTL", 3600)

    # Owners keep a position for some seconds without any pin.
    began = time.monotonic()
    merges = cluster.metrics("memory-0")["weir_store_merges_total"]
    while (time.monotonic() < began + 4
           or cluster.metrics("memory-0")["weir_store_merges_total"] < merges + 2):
        write(cluster.redis(), dict.fromkeys([*rows, b"new"], os.urandom(1000)))
        time.sleep(0.2)
    cluster.down()
    cluster.up()

    opener, other = cluster.patient(0), cluster.patient(1)
    flat = other.execute_command("RANGE", "", "", "AT", snapshot)
    assert dict(zip(flat[::2], flat[1::2])) == rows
    assert other.execute_command("SNAPSHOT", "CLOSE", snapshot) == b"OK"
    assert is_gone(opener, snapshot, "", "") and is_gone(opener, snapshot, "0500", "")
    with pytest.raises(redis.ResponseError, match="^EXPIRED"):
        opener.execute_command("SNAPSHOT", "CLOSE", snapshot)


@pytest.mark.long_lease
def test_an_abandoned_snapshot_expires_and_its_space_returns(cluster):
    def stored():
        return sum(part["bytes"] for part in cluster.status()["ranges"])

    client = cluster.patient()
    keys = [b"%04d" % number for number in range(1000)]
    for batch in range(0, len(keys), 50):
        write(client, {key: os.urandom(8000) for key in keys[batch:batch + 50]})
    wait_until(lambda: stored() > 7_000_000)
    snapshot = client.execute_command("SNAPSHOT", "OPEN", "", "", "TTL", 5)
    pipelined(client, [("DEL", key) for key in keys])
    cluster.run("split", "0500")
    cluster.run("move", "0500", "compute-1")

    wait_until(lambda: is_gone(client, snapshot, "", "") and is_gone(client, snapshot, "0500", ""))
    wait_until(lambda: stored() < 1_000_000, 120)
