"""Overlapping faults under deep pipelines, in a cluster with witnesses. It judges answers only.

It runs with WEIR_PROMISE_SEEDS=FIRST-LAST. WEIR_OLD names the `weir` program of the release before,
with its library and `include` beside it, for an upgrade under the same clients.
"""

import contextlib
import functools
import os
import signal
import subprocess
import time
from collections import Counter
from pathlib import Path
from unittest import mock

import pytest

import cluster as clusters
from conftest import managed_cluster
from cpp_program import TESTS, build
from network import Network
from recorded import deep
from recorded.faults import Faults, server_of
from recorded.history import Error
from recorded.load import background_load
from recorded.medley import Medley
from recorded.traffic import Traffic
from sanitizers import SANITIZED
from test_promises import BOUNDS, FLAGS, Tally, in_own_process, saving_history
from waiting import wait_until

OLD = os.environ.get("WEIR_OLD")
NEW_WORDS = {b"ADDBY", b"IFGE", b"IFLE"}
# How a transaction across groups is refused by the release before, and until the upgrade's end.
TOO_EARLY = ("the keys must be equal up to", "need `weir upgrade finish`")
SHAPES = {"five": {"memory": 5, "proxies": 1},
          "wide": {"compute": 7, "memory": 7, "proxies": 1, "memory_lanes": 1}}
SIZES = {"memtable_size": "1MiB", "range_size": "16MiB"}
COUNTERS = ["weir_witness_notes_total", "weir_owner_write_retries_matched_total",
            "weir_owner_splits_total", "weir_owner_replica_changes_total",
            "weir_client_frames_total", "weir_client_attempts_total"]

pytestmark = [pytest.mark.parametrize("seed", range(BOUNDS[0], BOUNDS[-1] + 1)),
              pytest.mark.skipif(not Faults.THOROUGH, reason="only with WEIR_PROMISE_SEEDS")]


@contextlib.contextmanager
def recording(cluster, seed, network, programs, lacked=frozenset()):
    """Yields the faults, and the means to run some. Commands with `lacked` words may fail."""
    names = [node["name"] for node in cluster.nodes("compute")[:2] + cluster.nodes("proxy")]
    traffic = Traffic({name: server_of(cluster, name) for name in names}, seed, shape=Medley.SHAPE)
    medley, tally = Medley(cluster, traffic, seed, network), Tally(cluster)
    medley.prepare()
    for area in reversed(deep.AREAS):
        cluster.run("split", area)

    def strike(faults):
        for fault in faults:
            began = time.monotonic()
            fault()
            wait_until(lambda: cluster.status()["healthy"], 180)
            tally.update()
            print(f"{began:.3f} {fault.__name__} {time.monotonic() - began:.1f} s", flush=True)

    with saving_history(cluster, traffic):
        with (deep.deep_clients(cluster, programs, seed), traffic.running(),
              background_load(cluster, ["--rate=1000", "--keys=10000"])):
            try:
                yield medley, strike
            except Exception as error:
                error.add_note(cluster.run("status", check=False).stdout)
                raise
        wait_until(functools.partial(traffic.read_everything, names[0]))
        print(Counter(call.outcome for call in traffic.calls()), tally.totals(COUNTERS))
        for call in traffic.calls():
            if lacked and call.outcome in ("ERR", "EXECABORT", "CROSSSLOT") and (
                    lacked & set(call.words) or any(text in call.reply.text for text in TOO_EARLY)):
                call.reply = Error("BUSY it is unknown to a node, so it must change nothing")
        traffic.check()


def record(folder, seed, ack, shape):
    network = Network()
    with managed_cluster(folder / "cluster") as cluster:
        cluster.up(ack=ack, **FLAGS | SIZES | SHAPES[shape])
        programs = [] if SANITIZED else [build("deep_client", folder)]
        with recording(cluster, seed, network, programs) as (medley, strike):
            strike(medley.schedule(ack))


@pytest.mark.parametrize("ack, shape", [("disk", "five"), ("disk", "wide"), ("memory", "five")])
def test_faults(tmp_path, seed, ack, shape):
    in_own_process(record, tmp_path, seed, ack, shape)


def record_upgrade(folder, seed):
    network, old = Network(), Path(OLD)
    programs = [folder / "old_client", build("deep_client", folder)]
    subprocess.run(["g++", "-std=c++20", TESTS / "deep_client.cc", "-I", old.parent / "include",
                    "-L", old.parent, f"-Wl,-rpath,{old.parent}", "-lweir", "-o", programs[0]],
                   check=True)
    upgraded, start = set(), clusters.Cluster.start

    def start_its_program(cluster, name):
        with mock.patch.object(clusters, "WEIR", clusters.WEIR if name in upgraded else old):
            start(cluster, name)

    with managed_cluster(folder / "cluster") as cluster:
        cluster.start = functools.partial(start_its_program, cluster)
        with mock.patch.object(clusters, "WEIR", old):
            cluster.up(**FLAGS | SIZES | SHAPES["five"])
        with recording(cluster, seed, network, programs, NEW_WORDS) as (medley, strike):
            def upgrade():
                upgraded.add(name)
                cluster.kill(name, signal.SIGTERM)
                cluster.start(name)

            names = [node["name"] for role in ("memory", "compute") for node in cluster.nodes(role)]
            for name in names:
                strike([upgrade])
                if name in ("memory-1", "memory-4", "compute-0", "compute-1"):
                    strike([medley.reshape, medley.freeze, medley.hold])
            cluster.run("upgrade", "finish")
            wait_until(lambda: all(part["witnesses"] for part in cluster.status()["ranges"]), 180)
            strike([medley.kill, medley.freeze, medley.cut])


@pytest.mark.skipif(not OLD, reason="only with WEIR_OLD")
def test_upgrade(tmp_path, seed):
    in_own_process(record_upgrade, tmp_path, seed)
