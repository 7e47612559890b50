"""Runs of `weir dump` beside the recorded clients. Each becomes one read of the whole store.

That read lasts from the command's start to its first byte, which follows its snapshot. A dump then
gets only as far as its pipe is read, so it can be held while faults strike.
"""

import contextlib
import itertools
import subprocess
import time
from dataclasses import dataclass
from pathlib import Path
from random import Random
from threading import Event
from typing import Iterator

from background import in_background
from cluster import CRASH, WEIR, Cluster
from recorded.history import Call, Violation
from recorded.recorder import PATIENCE_S
from waiting import wait_until

# All keys but those of `weir bench`.
RECORDED = [(b"", b"ledger/"), (b"ledger0", b"\xff")]


@dataclass(eq=False)
class Dump:
    number: int
    path: Path
    sent: float
    received: float

    def load(self, empty: Cluster) -> None:
        empty.run("restore", self.path)

    def restore(self, empty: Cluster) -> Call:
        self.load(empty)
        client = empty.patient()
        rows = (word for bounds in RECORDED for word in client.execute_command("RANGE", *bounds))
        connection = -self.number  # Of its own: dumps that overlap keep no order.
        return Call(connection, (b"RANGE", b"", b"\xff"), self.sent, self.received, tuple(rows))


class Sample:
    """Keeps the files of a few dumps, each as likely as any other."""

    def __init__(self, size: int, chance: Random) -> None:
        self.dumps: list[Dump] = []
        self.offered = 0
        self._size = size
        self._chance = chance

    def offer(self, dump: Dump, contents: bytes) -> None:
        self.offered += 1
        if self._chance.randrange(self.offered) < self._size:
            if len(self.dumps) == self._size:
                self.dumps.pop(self._chance.randrange(self._size)).path.unlink()
            dump.path.write_bytes(contents)
            self.dumps.append(dump)


class Dumps:
    """One series has the default patience. In the other, an outage may end a dump's snapshot."""

    def __init__(self, cluster: Cluster, seed: int, rest_s: float, sample_size: int) -> None:
        self._cluster = cluster
        self._chance = Random(f"dumps {seed}")
        self._rest_s = rest_s
        self._serials = itertools.count()
        self._stop = Event()
        self._plain = Sample(sample_size, self._chance)
        self._renewed = Sample(sample_size, self._chance)  # Held for longer than their patience.

    @contextlib.contextmanager
    def running(self) -> Iterator[None]:
        """Goes on after the block until a dump has lived on renewals."""
        with in_background([self._patient_series, self._hasty_series], self._stop) as series:
            yield
            wait_until(lambda: self._renewed.offered or any(one.done() for one in series),
                       3 * PATIENCE_S)

    def sample(self) -> list[Dump]:
        print(f"of {next(self._serials)} dumps, {self._plain.offered} were plain, "
              f"{self._renewed.offered} renewed, and the rest failed or were let go early")
        return self._plain.dumps + self._renewed.dumps

    def _patient_series(self) -> None:
        while not self._stop.wait(self._chance.uniform(0, self._rest_s)):
            self._dump(self._chance.uniform(0, 1), None)

    def _hasty_series(self) -> None:
        patience_s = 1
        while not self._stop.wait(self._chance.uniform(0, self._rest_s)):
            whole = self._dump(patience_s * self._chance.uniform(1.5, 3), patience_s)
            patience_s = 1 if whole else min(2 * patience_s, 16)

    def _etcd_process(self) -> object:
        return self._cluster.running("etcd-0") and self._cluster.node("etcd-0")["pid"]

    def _dump(self, hold_s: float, patience_s: int | None) -> bool:
        number = next(self._serials)
        path = self._cluster.dir / f"dump-{number}"
        flags = ["--jobs=1", f"--patience={patience_s}s"] if patience_s else []
        etcd_before = self._etcd_process()
        log, sent = self._cluster.dir / f"logs/{path.name}.log", time.monotonic()
        with open(log, "w") as errors, subprocess.Popen(
                [str(WEIR), "dump", "-", f"--dir={self._cluster.dir}", *flags],
                stdout=subprocess.PIPE, stderr=errors) as process:
            assert process.stdout
            first, received = process.stdout.read(1), time.monotonic()
            held = bool(first) and not self._stop.wait(hold_s) and process.poll() is None
            contents = first + process.stdout.read()
        if process.returncode == 0:
            if held or not patience_s:
                sample = self._renewed if patience_s else self._plain
                sample.offer(Dump(number, path, sent, received), contents)
            return True
        said = log.read_text()
        # A dump cannot begin without etcd. If all the nodes are down as well, it says that.
        was_down = not etcd_before or etcd_before != self._etcd_process()
        without_etcd = "etcd" in said or (was_down and "the cluster is not running" in said)
        excused = (without_etcd and not first) or (
            patience_s and ("ran out" in said or f"for {patience_s} s" in said))
        if process.returncode != 1 or CRASH.search(said) or not excused:
            raise Violation(f"a dump begun at {sent:.3f} exited with {process.returncode}: {said}")
        return False
