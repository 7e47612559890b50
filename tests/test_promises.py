"""Records what clients see while real nodes fail under load, and checks it against the promises.

WEIR_PROMISE_SEEDS=FIRST-LAST runs more seeds. A seed fixes the faults and each client's choices,
but not their timing, so a failed run leaves its history in the cluster's folder.
"""

import contextlib
import json
import os
import signal
import subprocess
import time
from collections import Counter

import pytest

from check_groups import check_groups
from check_snapshots import check_snapshots
from cluster import CRASH, WEIR, wait_until
from faults import Faults
from history import check_outcomes
from traffic import Traffic
from workloads import Chain, Groups

BOUNDS = [int(word) for word in os.environ.get("WEIR_PROMISE_SEEDS", "1").split("-")]


@contextlib.contextmanager
def background_load(cluster):
    """`weir bench`, which uses the C++ client and checks its own answers."""
    log = cluster.dir / "logs/bench.log"
    words = [WEIR, "bench", "--dir", cluster.dir, "--rate=2000", "--keys=10000", "--duration=1h",
             "--json"]
    with open(log, "w") as errors, subprocess.Popen(
            words, stdout=subprocess.PIPE, stderr=errors, text=True) as bench:
        try:
            yield
        finally:
            bench.send_signal(signal.SIGINT)
            report = bench.communicate()[0]
    assert bench.returncode == 0 and not CRASH.search(log.read_text()), report + log.read_text()
    assert json.loads(report.splitlines()[-1])["wrong"] == 0, report


def start(cluster, ack):
    """Spreads the recorded keys over ranges and owners."""
    cluster.up(ack=ack, compute=3, memtable_size="64KiB", range_size="2MiB", pool_size="128MiB")
    for key in Groups.PREFIXES[1::2]:
        cluster.run("split", key)
    for index, key in enumerate(Chain.LINKS):
        cluster.run("split", key)
        cluster.run("move", key, f"compute-{index % 3}")


def wait_for_background_work(cluster, ranges_by_hand):
    wait_until(lambda: len(cluster.status()["ranges"]) > ranges_by_hand)
    for metric in ("weir_store_flushes_total", "weir_store_merges_total"):
        wait_until(lambda: cluster.metrics("memory-0")[metric] > 0)


def report(spans, calls):
    for name, began, ended in spans:
        answered = [call for call in calls if began <= call.received < ended]
        wait = max(call.received - call.sent for call in answered)
        outcomes = dict(Counter(call.outcome for call in answered))
        print(f"{began:.3f} {name:20} {ended - began:5.1f} s, longest wait {wait:.3f} s {outcomes}")


@pytest.mark.parametrize("ack", ["disk", "memory"])
@pytest.mark.parametrize("seed", range(BOUNDS[0], BOUNDS[-1] + 1))
def test_promises_hold_through_faults(new_cluster, seed, ack):
    cluster, spans = new_cluster, []
    start(cluster, ack)
    ranges_by_hand = len(cluster.status()["ranges"])
    traffic = Traffic(cluster, seed)
    try:
        with background_load(cluster):
            with traffic.running():
                wait_for_background_work(cluster, ranges_by_hand)
                for fault in Faults(cluster, traffic, seed).schedule(ack):
                    began = time.monotonic()
                    fault()
                    cluster.wait_healthy()
                    traffic.wait_for_service()
                    spans.append((fault.__name__, began, time.monotonic()))
            traffic.read_everything()
            check_outcomes(traffic.group_calls + traffic.chain_calls)
            check_groups(traffic.group_calls)
            check_snapshots(traffic.chain_calls)
    except Exception:
        with open(cluster.dir / "history.txt", "w") as file:
            file.writelines(f"{call}\n" for call in traffic.group_calls + traffic.chain_calls)
        raise
    finally:
        report(spans, traffic.group_calls + traffic.chain_calls)
    writes = {call.outcome for call in traffic.group_calls + traffic.chain_calls if call.writes}
    assert writes >= {"OK", "BUSY", "LOST"}, "the faults were too mild to test the promises"
