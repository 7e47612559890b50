"""Records what clients see while real nodes fail under load, and checks it against the promises.

WEIR_PROMISE_SEEDS=FIRST-LAST runs more seeds. A seed fixes the faults and each client's choices,
but not their timing, so a failed run leaves its history in the cluster's folder.
WEIR_PROMISE_FAULTS="NAME ..." leaves out the other faults.
"""

import contextlib
import functools
import json
import multiprocessing
import os
import signal
import subprocess
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor

import pytest

from cluster import CRASH, WEIR, wait_until
from conftest import managed_cluster
from crashes import Crashes
from damage import Damage
from network import NamespaceRefused, Network
from partitions import Partitions
from preload import preload
from rebalances import Rebalances
from recorder import Server
from replacements import Replacements
from traffic import Traffic
from workloads import spreading

BOUNDS = [int(word) for word in os.environ.get("WEIR_PROMISE_SEEDS", "1").split("-")]
ONLY = os.environ.get("WEIR_PROMISE_FAULTS", "").split()

# A write that has been sent is retried for five seconds before it gets UNKNOWN.
RETRY_S = 4.9

pytestmark = pytest.mark.parametrize("seed", range(BOUNDS[0], BOUNDS[-1] + 1))


def ack_modes(*usual):
    """Both in a run that names its seeds, which may take longer."""
    return pytest.mark.parametrize(
        "ack", ["disk", "memory"] if "WEIR_PROMISE_SEEDS" in os.environ else usual)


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


def start(cluster, ack, flags):
    cluster.up(ack=ack, compute=3, memtable_size="64KiB", range_size="2MiB", pool_size="128MiB",
               **flags)
    for words in spreading("", [node["name"] for node in cluster.nodes("compute")]):
        cluster.run(*words)


def wait_for_background_work(cluster, ranges_by_hand):
    wait_until(lambda: len(cluster.status()["ranges"]) > ranges_by_hand)
    for metric in ("weir_store_flushes_total", "weir_store_merges_total"):
        wait_until(lambda: cluster.metrics("memory-0")[metric] > 0)


def report(spans, calls):
    for fault, began, ended in spans:
        answered = [call for call in calls if began <= call.received < ended]
        wait = max(call.received - call.sent for call in answered)
        outcomes = dict(Counter(call.outcome for call in answered))
        print(f"{began:.3f} {fault.__name__:22} {ended - began:5.1f} s, "
              f"longest wait {wait:.3f} s {outcomes}", flush=True)


def check_single_node_faults(spans, calls):
    unknown = [call for call in calls if call.outcome == "UNKNOWN"]
    for fault, began, ended in spans:
        for call in unknown if hasattr(fault, "single_node") else ():
            if began <= call.sent < ended:
                assert call.received - call.sent > RETRY_S, f"in {fault.__name__}: {call}"


def strike(cluster, traffic, faults, spans):
    for fault in faults:
        if fault.__name__ in ONLY or not ONLY:
            began = time.monotonic()
            try:
                fault()
                cluster.wait_healthy()
                traffic.wait_for_answers()
                traffic.wait_for_service()
            except Exception as error:
                error.add_note(f"In {fault.__name__}, begun at {began:.3f}. The status is now:\n"
                               + cluster.run("status", check=False).stdout)
                raise
            spans.append((fault, began, time.monotonic()))


def record(folder, seed, ack, kind, *means):
    with managed_cluster(folder / "cluster") as cluster:
        start(cluster, ack, kind.FLAGS)
        ranges_by_hand, spans = len(cluster.status()["ranges"]), []
        servers = {node["name"]: Server(node["resp"]) for node in cluster.nodes("compute")}
        traffic = Traffic(servers, seed)
        try:
            with background_load(cluster):
                with traffic.running():
                    wait_for_background_work(cluster, ranges_by_hand)
                    faults = kind(cluster, traffic, seed, *means).schedule(ack)
                    strike(cluster, traffic, faults, spans)
                for name in servers:
                    wait_until(functools.partial(traffic.read_everything, name))
                traffic.check()
                check_single_node_faults(spans, traffic.calls())
        except Exception:
            traffic.save(cluster.dir / "history.txt")
            raise
        finally:
            report(spans, traffic.calls())
    outcomes = {call.outcome for call in traffic.calls() if call.writes}
    assert outcomes >= kind.OUTCOMES or ONLY, "the faults were too mild to test the promises"


def record_crashes(folder, seed, ack):
    preload("stalled_flushes", folder)
    record(folder, seed, ack, Crashes)


def record_partitions(folder, seed, ack):
    record(folder, seed, ack, Partitions, Network())


def in_own_process(function, *args):
    """Preloads and namespaces then end with the test."""
    with ProcessPoolExecutor(1, multiprocessing.get_context("fork")) as process:
        process.submit(function, *args).result()


@ack_modes("disk", "memory")
def test_crashes(tmp_path, seed, ack):
    in_own_process(record_crashes, tmp_path, seed, ack)


@ack_modes("disk")
def test_replacements(tmp_path, seed, ack):
    record(tmp_path, seed, ack, Replacements)


@ack_modes("disk")
def test_rebalances(tmp_path, seed, ack):
    record(tmp_path, seed, ack, Rebalances)


@ack_modes("disk")
def test_damage(tmp_path, seed, ack):
    record(tmp_path, seed, ack, Damage)


@ack_modes("memory")
def test_partitions(tmp_path, seed, ack):
    try:
        in_own_process(record_partitions, tmp_path, seed, ack)
    except NamespaceRefused as refusal:
        pytest.skip(str(refusal))
