"""Pools and disks that fill up, and more load than the nodes can take, with faults meanwhile."""

import itertools
import os

from recorded.faults import Fault, Faults, single_node
from recorded.history import Error
from recorded.load import background_load
from recorded.workloads import Chain, Groups
from waiting import wait_until


class Overloads(Faults):
    """The nodes need stalled_flushes.cc preloaded."""

    FLAGS = {"pool_size": "32MiB", "disk_limit": "64MiB"}
    OUTCOMES = {"OK", "BUSY"}
    COUNTERS = Faults.COUNTERS | {"weir_owner_writes_refused_total",
                                  "weir_replica_grants_refused_total"}
    BENCH_FLAGS = ["--rate=500", "--keys=5000"]
    KEEPS_SNAPSHOTS = False  # They would keep the disks full.
    BACKS_UP = False  # Full disks drop the change feed's log.

    _serials = itertools.count()

    def _faults(self, ack: str) -> list[Fault]:
        return [self.fill_pools, self.fill_disks, self.flood]

    @single_node
    def fill_pools(self) -> None:
        """The journals grow meanwhile, so the disks may be full first."""
        stall = self._cluster.dir / "stall-flushes"
        stall.touch()
        try:
            with self._traffic.snapshot(Chain.INTERVAL):
                ballast = self._fill("full")
                self._shake()
        finally:
            stall.unlink()
        self._delete(ballast)

    @single_node
    def fill_disks(self) -> None:
        with self._traffic.snapshot(Chain.INTERVAL):
            ballast = self._fill("disks")
            self._shake()
        self._delete(ballast)

    def flood(self) -> None:
        """C++ clients write as fast as they can. Moves catch writes whose retries are refused."""
        flags = ["--closed-loop", "--window=2000", "--threads=2", "--keys=1000",
                 "--value-size=2KiB", "--clean-up"]
        with background_load(self._cluster, flags, "flood"):
            self._traffic.wait_for_service()
            for key in self._chance.choices([*Groups.PREFIXES, *Chain.LINKS], k=10):
                self._move(key, self._any("compute"))
            self._shake()
            with self._frozen(self._any("memory")):
                self._traffic.wait_for_service()

    def _shake(self) -> None:
        """A range moves and its new owner dies. Scans must still work."""
        owner = self._any("compute")
        self._move(self._chance.choice(Chain.LINKS), owner)
        with self._dead(owner):
            self._traffic.wait_for_reads()

    def _move(self, key: str, owner: str) -> None:
        """On a slow machine, the flood can outlast the command's patience."""
        wait_until(lambda: self._cluster.run("move", key, owner, check=False).returncode == 0, 120)

    def _fill(self, cause: str) -> list[bytes]:
        """Adds large values until one is refused for that cause, and returns their keys.

        The values are random, since files would keep almost nothing of ones that compress.
        """
        keys: list[bytes] = []
        with self._traffic.connect(self._any("compute")) as client:
            def refused() -> bool:
                for _ in range(16):
                    keys.append(b"z{%d}" % next(self._serials))
                    call = client.call([(b"SET", keys[-1], os.urandom(200_000))])[0]
                    if isinstance(call.reply, Error):
                        return cause in call.reply.text
                return False

            wait_until(refused, 600)
        return keys

    def _delete(self, keys: list[bytes]) -> None:
        self._traffic.insist((b"DEL", key) for key in keys)
