"""The manual's recipes for money, on default clients that many tasks share."""

import json
import os
import signal
import subprocess
import time
from collections import Counter
from functools import partial
from pathlib import Path
from threading import Event

import redis

from background import in_background
from test_payments import EXAMPLE, audit
from waiting import wait_until

NODE = Path(__file__).parent / "node"
NODE_ENVIRONMENT = {**os.environ, "NODE_PATH": str(NODE / "node_modules")}
credit, settle = EXAMPLE["credit"], EXAMPLE["settle"]


def test_no_money_is_lost_or_made_while_the_proxy_pauses_dies_and_stops(new_cluster):
    cluster, stop, counts = new_cluster, Event(), Counter()
    cluster.up(proxies=1, compute_lanes=1, memory_lanes=1, proxy_lanes=1)
    url = f"redis://{cluster.node('proxy-0')['resp']}"
    client = redis.Redis.from_url(url)
    recipes = {"credit": lambda name: credit(client, "ana", name, 100),
               "settle": lambda name: settle(client, name, "ana", "kim", 130)}

    def follow(recipe):
        while not stop.wait(0.005):
            recipes[recipe](counts[recipe])
            counts[recipe] += 1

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

    wallets = audit(cluster).sums
    assert wallets.pop("ana")["payment"] == 100 * counts["credit"]
    assert wallets["kim"]["cash"] > 0
    assert sum(sums["payment"] for sums in wallets.values()) == 100 * sum(node_counts)
