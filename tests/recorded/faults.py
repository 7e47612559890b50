"""What the recorded test's faults have in common. Each starts on a healthy cluster and ends itself.

A fault waits for service wherever the promises say that it goes on.
"""

import contextlib
import os
import signal
import ssl
import time
from pathlib import Path
from random import Random
from threading import Event
from typing import Any, Callable, Iterator, TypeVar

from background import in_background
from cluster import Cluster
from recorded.bank import Bank
from recorded.recorder import Server
from recorded.traffic import Shape, Traffic
from recorded.workloads import Chain, spreading
from waiting import wait_until

Fault = Callable[[], None]
F = TypeVar("F")


def server_of(cluster: Cluster, name: str) -> Server:
    address = cluster.node(name)["resp"]
    if not cluster.tls.exists():
        return Server(address)
    return Server(address, cluster.credential("password").encode(),
                  tls=ssl.create_default_context(cafile=cluster.tls / "ca.crt"))


def single_node(fault: F) -> F:
    """Marks a fault that strikes one node, and so excuses no UNKNOWN but a time-out."""
    setattr(fault, "single_node", True)
    return fault


class Faults:
    # For `weir local up`, beside the usual ones.
    FLAGS: dict[str, object] = {}

    # Writes must get each of these, or the faults were too mild to test the promises.
    OUTCOMES = {"OK"}

    # And each of these counters must rise on some node.
    COUNTERS = {"weir_owner_splits_total", "weir_owner_pins_total", "weir_owner_pins_expired_total"}

    # A run that names its seeds may take longer.
    THOROUGH = "WEIR_PROMISE_SEEDS" in os.environ

    SHAPE = Shape()
    BENCH_FLAGS = ["--rate=2000", "--keys=10000"]

    # Whether a snapshot of each pinned interval is read from before the first fault to the end.
    KEEPS_SNAPSHOTS = True

    # Whether dumps are taken amid the faults, and the longest pause between two.
    DUMPS = THOROUGH
    DUMP_REST_S = 0.5

    # Whether a continuous backup, which must have no gap, runs beside those dumps.
    BACKS_UP = True

    def __init__(self, cluster: Cluster, traffic: Traffic, seed: int) -> None:
        self._cluster = cluster
        self._traffic = traffic
        self._chance = Random(f"faults {seed}")

    def prepare(self) -> None:
        """Runs before the clients start."""
        areas = Bank.AREAS if self.SHAPE.has_bank else ()
        for words in spreading("", self._names("compute"), areas):
            self._cluster.run(*words)

    def warm_up(self, range_count: int) -> None:
        """Waits until the load has split one of the ranges that there were, flushed and merged."""
        wait_until(lambda: len(self._cluster.status()["ranges"]) > range_count)
        for metric in ("weir_store_flushes_total", "weir_store_merges_total"):
            # Not of one given node, which may hold no copy.
            wait_until(lambda: any(self._cluster.metrics(name)[metric] > 0
                                   for name in self._names("memory")))

    def schedule(self, ack: str) -> list[Fault]:
        """Every fault, in the seed's order."""
        faults = self._faults(ack)
        self._chance.shuffle(faults)
        return faults

    def _faults(self, ack: str) -> list[Fault]:
        raise NotImplementedError

    @contextlib.contextmanager
    def _no_service(self) -> Iterator[None]:
        """No call sent within the block may succeed within it. It lasts until some get UNKNOWN."""
        began = time.monotonic()
        yield
        time.sleep(5)
        for call in self._traffic.calls():
            if b"AT" not in call.words:  # One copy may tell what a lasting snapshot holds.
                assert call.sent < began or call.outcome != "OK", f"served without a quorum: {call}"

    def _names(self, role: str) -> list[str]:
        return [node["name"] for node in self._cluster.nodes(role)]

    def _any(self, role: str) -> str:
        return self._chance.choice(self._names(role))

    def _range(self, key: str) -> Any:
        """The status of the range that holds the key, once it has an owner."""
        def served() -> Any:
            return next((entry for entry in self._cluster.status()["ranges"] if entry["owner"]
                         and entry["start_hex"] <= key.encode().hex() < (entry["end_hex"] or "g")),
                        None)

        return wait_until(served)

    def _busy_range(self) -> Any:
        """One of the chain's ranges, which every scan of the chain needs."""
        return self._range(self._chance.choice(Chain.LINKS))

    def _owner(self) -> str:
        return str(self._busy_range()["owner"])

    def _replica(self) -> str:
        return str(self._chance.choice(self._busy_range()["replicas"]))

    def _others(self, name: str) -> list[str]:
        """The other nodes of its role."""
        return [other for other in self._names(self._cluster.node(name)["role"]) if other != name]

    def _has_stopped(self, name: str) -> bool:
        threads = Path(f"/proc/{self._cluster.node(name)['pid']}/task").glob("*/status")
        return all("T (stopped)" in status.read_text() for status in threads)

    def _kill_at_once(self, *names: str) -> None:
        for number in (signal.SIGSTOP, signal.SIGKILL):
            for name in names:
                self._cluster.kill(name, number)

    @contextlib.contextmanager
    def _dead(self, *names: str) -> Iterator[None]:
        self._kill_at_once(*names)
        began = time.monotonic()
        yield
        for name in names:
            self._traffic.note_absence(name, began)
            self._cluster.start(name)

    @contextlib.contextmanager
    def _frozen(self, *names: str) -> Iterator[None]:
        with contextlib.ExitStack() as thaw:
            for name in names:
                self._cluster.kill(name, signal.SIGSTOP)
                thaw.callback(self._cluster.kill, name, signal.SIGCONT)
            thaw.enter_context(self._noting_stops(set(names) & set(self._names("compute"))))
            yield

    @contextlib.contextmanager
    def _noting_stops(self, names: set[str]) -> Iterator[None]:
        """A signal takes a while to stop every thread. The block does not wait for that."""
        over = Event()
        stopped: dict[str, float] = {}

        def watch() -> None:
            while (running := names - stopped.keys()) and not over.wait(0.005):
                for name in running:
                    with contextlib.suppress(OSError):  # The block may kill it.
                        if self._has_stopped(name):
                            stopped[name] = time.monotonic()

        with in_background([watch], over):
            yield
        for name, began in stopped.items():
            self._traffic.note_absence(name, began)
