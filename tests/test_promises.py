"""Records what clients see while real nodes fail under load, and checks it against the promises.

WEIR_PROMISE_SEEDS=FIRST-LAST runs more seeds and more faults amid joins, with dumps in every run,
and even seeds under TLS.
A seed fixes the faults and each client's choices, but not their timing, so a failed run leaves its
history in the cluster's folder.
WEIR_PROMISE_FAULTS="NAME ..." leaves out the other faults.
"""

import contextlib
import functools
import multiprocessing
import os
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from unittest import mock

import pytest

import time_limit
from cluster import wait_until
from conftest import managed_cluster
from network import NamespaceRefused, Network
from preload import preload
from recorded.abandons import Abandons
from recorded.absences import Absences
from recorded.backups import Backups
from recorded.census import Census, check_census
from recorded.crashes import ColdCrashes, Crashes
from recorded.damage import Damage
from recorded.dumps import Dumps
from recorded.faults import Faults, server_of
from recorded.load import background_load
from recorded.losses import Losses
from recorded.overloads import Overloads
from recorded.partitions import Partitions
from recorded.points import Points
from recorded.power_cuts import PowerCuts
from recorded.rebalances import Rebalances
from recorded.reference import written_keys
from recorded.replacements import Replacements
from recorded.stuck import Stuck
from recorded.tides import Tides
from recorded.traffic import Traffic
from recorded.transfers import Transfers
from recorded.witnesses import Witnesses
from recorded.workloads import Chain, spreading
from sanitizers import SANITIZED
from test_storage import RETRY_S
from stalled_threads import TracingRefused

BOUNDS = [int(word) for word in os.environ.get("WEIR_PROMISE_SEEDS", "1").split("-")]
ONLY = os.environ.get("WEIR_PROMISE_FAULTS", "").split()

FLAGS = {"compute": 3, "memtable_size": "64KiB", "range_size": "2MiB", "pool_size": "128MiB"}

pytestmark = pytest.mark.parametrize("seed", range(BOUNDS[0], BOUNDS[-1] + 1))


def ack_modes(*usual):
    """Both in a run that names its seeds, which may take longer."""
    return pytest.mark.parametrize(
        "ack", ["disk", "memory"] if Faults.THOROUGH else usual)


class Tally:
    """The nodes' counters, as far as they were seen before each process ended."""

    def __init__(self, cluster):
        self._cluster, self._by_process = cluster, {}

    def update(self):
        for node in self._cluster.nodes("compute") + self._cluster.nodes("memory"):
            self._by_process[node["name"], node["pid"]] = self._cluster.metrics(node["name"])

    def totals(self, names):
        return {name: sum(int(seen.get(name, 0)) for seen in self._by_process.values())
                for name in names}


def report(spans, calls):
    for fault, began, ended in spans:
        answered = [call for call in calls if began <= call.received < ended]
        slowest = max(answered, key=lambda call: call.received - call.sent)
        wait = slowest.received - slowest.sent
        outcomes = dict(Counter(call.outcome for call in answered))
        print(f"{began:.3f} {fault.__name__:22} {ended - began:5.1f} s, "
              f"longest wait {wait:.3f} s {outcomes}", flush=True)
        if wait > 1:
            print(f"  {slowest!s:.160}", flush=True)


def check_single_node_faults(spans, calls):
    unknown = [call for call in calls if call.outcome == "UNKNOWN"]
    for fault, began, ended in spans:
        for call in unknown if hasattr(fault, "single_node") else ():
            if began <= call.sent < ended:
                assert call.received - call.sent > RETRY_S, f"in {fault.__name__}: {call}"


def strike(cluster, traffic, faults, spans, tally):
    for fault in faults:
        if fault.__name__ in ONLY or not ONLY:
            began = time.monotonic()
            try:
                fault()
                cluster.wait_healthy()
                traffic.wait_for_answers()
                traffic.wait_for_service()
                tally.update()
            except Exception as error:
                error.add_note(f"In {fault.__name__}, begun at {began:.3f}. The status is now:\n"
                               + cluster.run("status", check=False).stdout)
                raise
            spans.append((fault, began, time.monotonic()))


def restored(dumps, folder):
    for dump in dumps:
        with managed_cluster(folder / f"restored-{dump.number}") as empty:
            # A day behind, so that it shows the keys that have expired since the dump.
            with mock.patch.dict(os.environ, WEIR_TEST_CLOCK_SHIFT="-86400"):
                preload("skewed_clock", folder)
                empty.up(compute=1, pool_size="256MiB")
            yield dump.restore(empty)


def set_up(cluster, seed, ack, kind, *means):
    cluster.up(ack=ack, **FLAGS | ({} if seed % 2 else {"tls": True}) | kind.FLAGS)
    servers = {node["name"]: server_of(cluster, node["name"]) for node in cluster.nodes("compute")}
    traffic = Traffic(servers, seed, shape=kind.SHAPE)
    faults = kind(cluster, traffic, seed, *means)
    faults.prepare()
    return traffic, faults


@contextlib.contextmanager
def saving_history(cluster, traffic):
    try:
        yield
    except Exception:
        traffic.save(cluster.dir / "history.txt")
        raise


def record(folder, seed, ack, kind, *means):
    with managed_cluster(folder / "cluster") as cluster:
        traffic, faults = set_up(cluster, seed, ack, kind, *means)
        servers = [node["name"] for node in cluster.nodes("compute")]
        dumps = Dumps(cluster, seed, kind.DUMP_REST_S, 5 if Faults.THOROUGH else 1)
        points = Points(cluster, seed, 5 if Faults.THOROUGH else 2)
        copiers = ([points] if kind.BACKS_UP else []) + [dumps] if kind.DUMPS else []
        ranges_by_hand, spans, tally = len(cluster.status()["ranges"]), [], Tally(cluster)
        try:
            with saving_history(cluster, traffic), background_load(cluster, kind.BENCH_FLAGS):
                with traffic.running(), contextlib.ExitStack() as snapshots:
                    faults.warm_up(ranges_by_hand)
                    tally.update()
                    for bounds in kind.SHAPE.pinned if kind.KEEPS_SNAPSHOTS else ():
                        snapshots.enter_context(traffic.snapshot(bounds))
                    with contextlib.ExitStack() as copying:
                        for copier in copiers:
                            copying.enter_context(copier.running())
                        strike(cluster, traffic, faults.schedule(ack), spans, tally)
                for name in servers:
                    wait_until(functools.partial(traffic.read_everything, name))
                copies = [copy for copier in copiers for copy in copier.sample()]
                traffic.check(restored(copies, folder))
                check_single_node_faults(spans, traffic.calls())
        finally:
            report(spans, traffic.calls())
    outcomes = {call.outcome for call in traffic.calls() if call.writes}
    print(totals := tally.totals(sorted(kind.COUNTERS)))
    assert (outcomes >= kind.OUTCOMES and all(totals.values())) or ONLY, (
        "the faults were too mild to test the promises")


def record_with_stalls(folder, seed, ack, kind):
    preload("stalled_flushes", folder)
    record(folder, seed, ack, kind)


def record_backups(folder, seed, ack):
    os.environ["WEIR_TEST_READ_RATE"] = str(Backups.READ_RATE)
    preload("slow_disk", folder)
    record(folder, seed, ack, Backups)


def record_partitions(folder, seed, ack):
    record(folder, seed, ack, Partitions, Network())


def record_tides(folder, seed, ack):
    try:
        network = Network()
    except NamespaceRefused as refusal:
        print(f"without partitions: {refusal}")
        network = None
    record(folder, seed, ack, Tides, network)


def in_own_process(function, *args):
    """Preloads and namespaces then end with the test."""
    with ProcessPoolExecutor(1, multiprocessing.get_context("fork"), time_limit.start) as process:
        try:
            process.submit(function, *args).result()
        except (NamespaceRefused, TracingRefused) as refusal:
            pytest.skip(str(refusal))


@ack_modes("disk", "memory")
def test_crashes(tmp_path, seed, ack):
    in_own_process(record_with_stalls, tmp_path, seed, ack, Crashes)


@pytest.mark.skipif(not Faults.THOROUGH, reason="only with WEIR_PROMISE_SEEDS")
@ack_modes("disk")
def test_cold_crashes(tmp_path, seed, ack):
    in_own_process(record_with_stalls, tmp_path, seed, ack, ColdCrashes)


@pytest.mark.skipif(SANITIZED and not Faults.THOROUGH, reason="under a sanitizer, dumps and TLS "
                    "leave a few cores too slow for snapshots; WEIR_PROMISE_SEEDS runs it anyway")
@ack_modes("disk")
def test_backups(tmp_path, seed, ack):
    in_own_process(record_backups, tmp_path, seed, ack)


@ack_modes("memory")
def test_census(new_cluster, seed, ack):
    cluster, names = new_cluster, ["compute-0", "compute-1", "compute-2"]
    cluster.up(ack=ack, **FLAGS)
    for words in spreading("", names):
        cluster.run(*words)
    census = Census([server_of(cluster, name) for name in names], seed)
    with census.running():
        for link, victim in zip(Chain.LINKS[1:], ["compute-1", f"memory-{seed % 3}", "compute-2"]):
            census.wait_for_service()
            cluster.run("split", f"{link}/5")
            cluster.run("move", link, "compute-2")
            cluster.kill(victim)
            census.wait_for_service()
            cluster.start(victim)
            cluster.wait_healthy()
    print(Counter((call.words[0], call.outcome) for call in census.calls))
    check_census(census.calls)


@ack_modes("disk")
def test_absences(tmp_path, seed, ack):
    record(tmp_path, seed, ack, Absences)


@ack_modes("disk")
def test_two_lost_disks(new_cluster, seed, ack):
    cluster = new_cluster
    traffic, losses = set_up(cluster, seed, ack, Losses)
    with saving_history(cluster, traffic):
        with background_load(cluster, Losses.BENCH_FLAGS), traffic.running():
            traffic.wait_for_service()
            losses.wipe_two_disks()
            traffic.read_keys(lambda key: True)
        listed = losses.accept_loss()

        def is_spared(key):
            return not any(start <= key < end for start, end in listed)

        wait_until(lambda: traffic.read_keys(is_spared))
        traffic.check()
    assert {is_spared(key) for key in written_keys(traffic.calls())} == {False, True}


@ack_modes("disk")
def test_replacements(tmp_path, seed, ack):
    record(tmp_path, seed, ack, Replacements)


def test_witnesses(tmp_path, seed):
    record(tmp_path, seed, "disk", Witnesses)


@ack_modes("disk")
def test_rebalances(tmp_path, seed, ack):
    record(tmp_path, seed, ack, Rebalances)


@ack_modes("disk")
def test_tides(tmp_path, seed, ack):
    in_own_process(record_tides, tmp_path, seed, ack)


@ack_modes("memory")
def test_overloads(tmp_path, seed, ack):
    in_own_process(record_with_stalls, tmp_path, seed, ack, Overloads)


@ack_modes("disk")
def test_damage(tmp_path, seed, ack):
    record(tmp_path, seed, ack, Damage)


@ack_modes("memory")
def test_partitions(tmp_path, seed, ack):
    in_own_process(record_partitions, tmp_path, seed, ack)


def record_transfers(folder, seed, ack):
    record(folder, seed, ack, Transfers, Network())


@ack_modes("disk")
def test_transfers(tmp_path, seed, ack):
    in_own_process(record_transfers, tmp_path, seed, ack)


def record_abandons(folder, seed, ack):
    record(folder, seed, ack, Abandons, Network())


@ack_modes("memory")
def test_abandons(tmp_path, seed, ack):
    in_own_process(record_abandons, tmp_path, seed, ack)


def record_stuck(folder, seed, ack):
    record(folder, seed, ack, Stuck, Network())


@pytest.mark.skipif(not Faults.THOROUGH, reason="only with WEIR_PROMISE_SEEDS")
@ack_modes("memory")
def test_stuck_connections(tmp_path, seed, ack):
    in_own_process(record_stuck, tmp_path, seed, ack)


@pytest.mark.skipif(not Faults.THOROUGH, reason="only with WEIR_PROMISE_SEEDS")
def test_power_cuts(tmp_path, seed):
    record(tmp_path, seed, "disk", PowerCuts)
