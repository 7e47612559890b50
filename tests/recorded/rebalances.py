"""Nodes that join, drain and restart while the planner moves owners and copies, and faults amid."""

import contextlib
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any, Iterator

from recorded.faults import Fault, Faults, single_node
from recorded.history import LOST, Error
from recorded.workloads import Chain
from waiting import wait_until

NOT_BEGUN = Error("BUSY no reply in a planned stop")


class Rebalances(Faults):
    FLAGS = {"memory": 4}
    COUNTERS = Faults.COUNTERS | {"weir_owner_replica_changes_total", "weir_replica_imports_total",
                                  "weir_replica_discards_total", "weir_planner_takes_total"}

    def _faults(self, ack: str) -> list[Fault]:
        return [self.add_nodes, self.drain_compute, self.kill_planner_amid_drain,
                self.kill_memory_amid_drain, self.restart_every_node, self.stop_compute,
                self.lose_and_return]

    @single_node
    def add_nodes(self) -> None:
        for role in ("compute", "memory"):
            self._cluster.run("local", "add", role)
            self._wait_for_share(self._names(role)[-1])

    @single_node
    def drain_compute(self) -> None:
        with self._drained(self._owner()):
            pass

    def kill_planner_amid_drain(self) -> None:
        with self._drained(self._replica()):
            planner = wait_until(lambda: str(self._cluster.status()["planner"] or ""))
            with self._dead(planner):
                self._traffic.wait_for_service()

    def kill_memory_amid_drain(self) -> None:
        """A source, a target, or the draining node itself."""
        with self._drained(self._replica()), self._dead(self._any("memory")):
            self._traffic.wait_for_service()

    @single_node
    def restart_every_node(self) -> None:
        for name in self._names("memory") + self._names("compute"):
            self._restart(name)

    @single_node
    def stop_compute(self) -> None:
        for _ in range(2):
            self._restart(self._owner())
            self._traffic.wait_for_service()

    @single_node
    def lose_and_return(self) -> None:
        """Its copies are replaced while others are being balanced, and then it gets a new share."""
        name = self._replica()
        with self._dead(name):
            self._cluster.run("node", "lost", name)
        wait_until(lambda: any(name in entry["caught_up"]
                               for entry in self._cluster.status()["ranges"]))

    def _restart(self, name: str) -> None:
        """What a compute node leaves unanswered is then checked like a refusal."""
        since = time.monotonic()
        self._traffic.wait_for_answers()  # So that no earlier fault can be to blame.
        self._cluster.kill(name, signal.SIGTERM)
        ended = time.monotonic()
        self._cluster.start(name)
        self._cluster.wait_healthy()
        if address := self._cluster.node(name).get("resp"):
            self._traffic.wait_for_answers()
            for call in self._traffic.calls():
                if call.address == address and since < call.sent < ended and call.reply == LOST:
                    call.reply = NOT_BEGUN

    def _status_of(self, name: str) -> Any:
        return next(node for node in self._cluster.status()["nodes"] if node["name"] == name)

    def _range_count(self, name: str) -> int:
        return int(self._status_of(name)["ranges"])

    def _wait_for_share(self, name: str) -> None:
        if name.startswith("compute"):  # The planner leaves the chain's ranges where they were put.
            self._cluster.run("move", self._chance.choice(Chain.LINKS), name)
        wait_until(lambda: self._range_count(name) > 0)

    @contextlib.contextmanager
    def _drained(self, name: str) -> Iterator[None]:
        """The block runs while the node drains. Afterwards it is filled again."""
        with ThreadPoolExecutor() as pool:
            # A fault may outlast its patience, so only the repeated command must succeed.
            pool.submit(self._cluster.run, "node", "drain", name, check=False)
            wait_until(lambda: bool(self._status_of(name)["draining"]))
            yield
        self._cluster.run("node", "drain", name)
        self._traffic.wait_for_service()
        wait_until(lambda: self._range_count(name) == 0)
        self._cluster.run("node", "undrain", name)
        self._wait_for_share(name)
