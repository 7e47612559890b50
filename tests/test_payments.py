"""The example of payments, as racing clients while nodes fail."""

import itertools
import runpy
import signal
import sys
from collections import Counter, defaultdict
from functools import partial
from pathlib import Path
from random import Random
from threading import Event
from types import SimpleNamespace
from unittest import mock

from background import in_background
from cluster import wait_until

EXAMPLES = Path(__file__).parents[1] / "examples"
with mock.patch.object(sys, "path", [str(EXAMPLES / "python"), *sys.path]):
    EXAMPLE = runpy.run_path(str(EXAMPLES / "python/payments.py"))
RIDERS = ["ana", "bo", "cy"]


def audit(cluster):
    """All balances follow from the receipts, in one RANGE. Returns each owner's sums by kind of
    key, and the names of each kind."""
    flat = cluster.patient(decode_responses=True).execute_command("RANGE", "wallets/", "wallets0")
    sums, names, fees = defaultdict(Counter), defaultdict(set), 0
    for key, cents in zip(flat[::2], map(int, flat[1::2])):
        owner, field = key.removeprefix("wallets/{").split("}")
        kind, _, name = field.partition("/")
        sums[owner][kind] += cents
        names[kind].add(name)
        fees += cents // 5 if kind == "paid" else 0
    for rider in sums.keys() - {"kim", "platform"}:
        assert 0 <= sums[rider]["cash"] == sums[rider]["payment"] - sums[rider]["paid"]
    fares = sum(one["paid"] for one in sums.values())
    assert (sums["kim"]["cash"], sums["platform"]["fees"]) == (fares - fees, fees)
    return SimpleNamespace(sums=sums, names=names)


class Ledger:
    """Every payer posts the same payments and fares. Counters never send anything again."""

    def __init__(self, cluster):
        self.cluster, self.stop = cluster, Event()
        self.example = EXAMPLE
        self.progress = Counter()
        self.credited, self.settled = [], set()
        self.counts, self.unknown_counts = [], []

    def pay(self, name, node):
        client = self.cluster.redis(node)
        for number in itertools.count():
            if self.stop.is_set():
                return
            rider = RIDERS[number % len(RIDERS)]
            if self.example["credit"](client, rider, number, 100):
                self.credited.append(number)
            cents = Random(number).randrange(1, 250)
            if self.example["settle"](client, number, rider, "kim", cents):
                self.settled.add(str(number))
            self.progress[name] += 1

    def count(self, name):
        client = self.cluster.redis()
        while not self.stop.wait(0.005):
            pipeline = client.pipeline(transaction=False)
            for _ in range(20):
                pipeline.incr("wallets/{bo}count")
            for reply in pipeline.execute(raise_on_error=False):
                if isinstance(reply, int):
                    self.counts.append(reply)
                    self.progress[name] += 1
                elif "UNKNOWN" in str(reply):
                    self.unknown_counts.append(reply)
                else:
                    assert "BUSY" in str(reply)


def test_racing_clients_keep_balances_exact_through_kills_freezes_and_splits(new_cluster):
    cluster, ledger = new_cluster, Ledger(new_cluster)
    cluster.up(compute=3, compute_lanes=1, memory_lanes=1)
    payers = {f"payer {number}": number % 3 for number in range(4)}
    counters = ["counter 0", "counter 1"]
    jobs = [*(partial(ledger.pay, *payer) for payer in payers.items()),
            *(partial(ledger.count, name) for name in counters)]

    def await_progress(away=None):
        names = [*counters, *(name for name, node in payers.items() if f"compute-{node}" != away)]
        before = ledger.progress.copy()
        wait_until(lambda: [job.result() for job in running if job.done()] or all(
            ledger.progress[name] > before[name] + 3 for name in names), timeout=300)
        audit(cluster)

    def give_all_to(node):
        for rider in RIDERS:
            wait_until(lambda: not cluster.run("move", f"wallets/{{{rider}}}", node,
                                               check=False).returncode)
        await_progress()

    with in_background(jobs, ledger.stop) as running:
        await_progress()
        for rider, victim in ("bo", "compute-1"), ("cy", "compute-2"):
            cluster.run("split", f"wallets/{{{rider}}}")
            for name in victim, f"memory-{victim[-1]}":
                give_all_to(victim)
                cluster.kill(name, signal.SIGSTOP)
                try:
                    await_progress(away=name)
                finally:
                    cluster.kill(name, signal.SIGCONT)
                cluster.wait_healthy()
                give_all_to(victim)
                cluster.kill(name)
                try:
                    await_progress(away=name)
                finally:
                    cluster.start(name)
                cluster.wait_healthy()

    receipts = audit(cluster).names
    count = max(ledger.progress[name] for name in payers)
    assert receipts["payment"] == set(map(str, range(count)))
    assert len(ledger.credited) == len(set(ledger.credited))
    assert receipts["paid"] == ledger.settled != receipts["payment"]
    total = int(cluster.patient().get("wallets/{bo}count"))
    assert len(set(ledger.counts)) == len(ledger.counts) and max(ledger.counts) <= total
    assert 0 <= total - len(ledger.counts) <= len(ledger.unknown_counts)
