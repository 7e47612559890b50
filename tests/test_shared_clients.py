"""The manual's recipes for money, on default clients that many tasks share."""

import json
import os
import signal
import subprocess
import time
from collections import Counter, defaultdict
from functools import partial
from pathlib import Path
from threading import Event

import redis

from background import in_background
from test_payments import EXAMPLE
from waiting import wait_until

NODE = Path(__file__).parent / "node"
NODE_ENVIRONMENT = {**os.environ, "NODE_PATH": str(NODE / "node_modules")}
key, insist, credit, transfer = map(EXAMPLE.get, ["key", "insist", "credit", "transfer"])


def remit(client, name):
    """The transfer between groups of key-design.md. All of it is sent twice."""
    receipt, pending = key("ana", f"debit/{name}"), key("ana", f"pending/{name}")

    def debit():
        pipeline = client.pipeline(transaction=False)
        pipeline.response_callbacks = {}
        pipeline.execute_command("MULTI").set(receipt, 5).set(pending, 5)
        return pipeline.decrby(key("ana", "loan"), 5).execute_command(
            "EXEC", "NX", receipt).execute()

    for _ in range(2):
        insist(debit)
        credit(client, "bo", name, 5)
        insist(lambda: client.delete(pending))


def audit(cluster):
    """Each balance follows from the receipts. Returns each rider's sums by kind of key."""
    flat = cluster.patient(decode_responses=True).execute_command("RANGE", "wallets/", "wallets0")
    wallets = defaultdict(Counter)
    for name, cents in zip(flat[::2], flat[1::2]):
        rider, field = name.removeprefix("wallets/{").split("}")
        wallets[rider][field.split("/")[0]] += int(cents)
    for sums in wallets.values():
        assert 0 <= sums["cash"] == sums["payment"] - sums["transfer"]
        assert (sums["tips"], sums["loan"]) == (sums["transfer"], -sums["debit"])
    return wallets


def test_no_money_is_lost_or_made_while_the_proxy_pauses_dies_and_stops(new_cluster):
    cluster, stop, counts = new_cluster, Event(), Counter()
    cluster.up(proxies=1, compute_lanes=1, memory_lanes=1, proxy_lanes=1)
    url = f"redis://{cluster.node('proxy-0')['resp']}"
    client = redis.Redis.from_url(url)
    recipes = {"credit": lambda name: credit(client, "ana", name, 100),
               "transfer": lambda name: transfer(client, "ana", name, "cash", "tips", 130),
               "remit": partial(remit, client)}

    def follow(recipe):
        while not stop.wait(0.005):
            recipes[recipe](counts[recipe])
            counts[recipe] += 1
            # Or the credits could keep a transfer's condition from ever holding.
            while counts[recipe] > counts["transfer"] + 20 and not stop.wait(0.005):
                pass

    def progress():
        for job in running:
            assert not job.done(), job.result()
        print(file=payers.stdin, flush=True)
        return [*json.loads(payers.stdout.readline()), *(counts[recipe] for recipe in recipes)]

    def await_progress():
        before = progress()
        wait_until(lambda: all(now > then + 1 for now, then in zip(progress(), before)), 120)

    with subprocess.Popen(["node", NODE / "payers.js", url], text=True, env=NODE_ENVIRONMENT,
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE) as payers:
        try:
            with in_background([partial(follow, recipe) for recipe in recipes], stop) as running:
                for fault in [*[signal.SIGSTOP] * 4, signal.SIGKILL, signal.SIGTERM] * 2:
                    await_progress()
                    cluster.kill("proxy-0", fault)
                    if fault == signal.SIGSTOP:
                        time.sleep(0.2)  # Longer than its lease.
                        cluster.kill("proxy-0", signal.SIGCONT)
                    else:
                        cluster.start("proxy-0")
                await_progress()
            node_counts = json.loads(payers.communicate(timeout=120)[0])
        finally:
            payers.kill()

    wallets = audit(cluster)
    ana, bo = wallets.pop("ana"), wallets.pop("bo")
    assert ana["payment"] == 100 * counts["credit"]
    assert ana["debit"] == bo["payment"] == 5 * counts["remit"] and ana["pending"] == 0
    assert sum(sums["payment"] for sums in wallets.values()) == 100 * sum(node_counts)
