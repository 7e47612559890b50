"""One memory node is away while something happens to another, in a cluster of three."""

import contextlib
import signal
import subprocess
import time

from recorded.crashes import Crashes, remove
from recorded.faults import Fault, Faults
from recorded.workloads import Chain, Groups
from waiting import wait_until


class Absences(Crashes):
    FLAGS: dict[str, object] = {}
    OUTCOMES = Faults.OUTCOMES
    COUNTERS = Faults.COUNTERS | {"weir_replica_resumptions_total"}

    def _faults(self, ack: str) -> list[Fault]:
        faults = [self.restart_beside_dead, self.sleep_through_splits, self.reuse_a_clean_stop,
                  *([self.lose_after_power_cut] if ack == "disk" else [])]
        more = [self.die_beside_stopped, self.restart_beside_empty]
        return (faults + more) * 3 if self.THOROUGH else faults

    def restart_beside_dead(self) -> None:
        dead, *others = self._memory_nodes()
        with self._dead(dead):
            for name in others:
                self._restart_cleanly(name, self._perhaps_an_owner())

    def die_beside_stopped(self) -> None:
        """The stopped node misses splits, and returns to find one peer."""
        stopped, dead, _ = self._memory_nodes()
        self._cluster.kill(stopped, signal.SIGTERM)
        self._split_busy_ranges()
        with self._dead(dead, *self._perhaps_an_owner()):
            self._cluster.start(stopped)
            self._traffic.wait_for_service()

    def restart_beside_empty(self) -> None:
        """The stop comes while the empty disk is being filled."""
        wiped, stopped, _ = self._memory_nodes()
        owners = self._perhaps_an_owner()
        with self._dead(wiped):
            remove(self._cluster.node(wiped)["data_dir"])
        self._restart_cleanly(stopped, owners)

    def sleep_through_splits(self) -> None:
        """Another node dies just before the sleeper wakes, or just after."""
        sleeper, dead, _ = self._memory_nodes()
        victims, lead_s = [dead, *self._perhaps_an_owner()], self._chance.choice([0, 0.02, 0.2])
        with contextlib.ExitStack() as away:
            with self._frozen(sleeper):
                self._split_busy_ranges()
                if not lead_s:
                    away.enter_context(self._dead(*victims))
            if lead_s:
                time.sleep(lead_s)
                away.enter_context(self._dead(*victims))
            self._traffic.wait_for_service()

    def lose_after_power_cut(self) -> None:
        """One of the two that return lags, so the last writes survive in one copy only."""
        lost, laggard, _ = self._memory_nodes()
        self._cluster.kill(laggard, signal.SIGSTOP)
        self._split_busy_ranges()
        self._kill_at_once(*self._names(""))
        for name in self._names(""):
            if name != lost:
                self._cluster.start(name)
        wait_until(lambda: any(f"node lost {lost}" in problem["remedy"]
                               for problem in self._cluster.status()["problems"]))
        self._cluster.run("node", "lost", lost)
        self._traffic.wait_for_service()
        self._cluster.start(lost)

    def reuse_a_clean_stop(self) -> None:
        """A disk from a clean stop is put back beside a laggard, while the third node is frozen.

        If the node is killed soon after its start, nothing notices that the disk is old.
        """
        name, laggard, witness = self._memory_nodes()
        disk, copy = self._cluster.node(name)["data_dir"], self._cluster.dir / "memory-copy"
        self._cluster.kill(name, signal.SIGTERM)
        subprocess.run(["cp", "-a", disk, copy], check=True)
        self._cluster.kill(laggard, signal.SIGTERM)
        self._cluster.start(name)
        self._traffic.wait_for_service()
        with self._frozen(witness):
            wait_until(lambda: self._has_stopped(witness))
            with self._dead(*self._names("compute")):
                self._cluster.kill(name, self._chance.choice([signal.SIGTERM, signal.SIGKILL]))
                remove(disk)
                copy.rename(disk)
            with self._no_service():
                self._cluster.start(name)
                self._cluster.start(laggard)

    def _restart_cleanly(self, name: str, dying_meanwhile: list[str]) -> None:
        self._cluster.kill(name, signal.SIGTERM)
        with self._dead(*dying_meanwhile):
            self._cluster.start(name)
            self._traffic.wait_for_service()

    def _memory_nodes(self) -> list[str]:
        return self._chance.sample(self._names("memory"), 3)

    def _split_busy_ranges(self) -> None:
        """Writes land before, between and after."""
        self._traffic.wait_for_service()
        for prefix in self._chance.sample(Groups.PREFIXES, 2):
            self._cluster.run("split", f"{prefix}{{{self._chance.randrange(100):05}}}")
        self._cluster.run("split", f"{self._chance.choice(Chain.LINKS)}/{self._chance.random()}")
        self._traffic.wait_for_service()
