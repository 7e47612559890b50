"""Memory nodes that stay away, so that a spare one takes their place."""

from typing import Any

from recorded.faults import Fault, Faults, single_node
from waiting import wait_until


class Replacements(Faults):
    FLAGS = {"memory": 4, "compute_args": "--replace-after=2s --fixed-replicas"}

    def _faults(self, ack: str) -> list[Fault]:
        return [self.replace_dead, self.replace_frozen, self.kill_owner_amid_replacement,
                self.return_amid_replacement, self.declare_lost]

    def replace_dead(self) -> None:
        """Then another of the original three dies, and the first returns with its old copies."""
        first, second = self._chance.sample(self._busy_range()["replicas"], 2)
        self._kill_at_once(first)
        self._wait_until_replaced(first)
        with self._dead(second):
            self._traffic.wait_for_service()
            self._cluster.start(first)
            self._wait_until_replaced(second)

    @single_node
    def replace_frozen(self) -> None:
        """It wakes as a voter of ranges that have moved on."""
        name = self._replica()
        with self._frozen(name):
            self._wait_until_replaced(name)

    def kill_owner_amid_replacement(self) -> None:
        name = self._replica()
        with self._dead(name):
            self._wait_until_copying(name)
            with self._dead(self._owner()):
                self._wait_until_replaced(name)

    @single_node
    def return_amid_replacement(self) -> None:
        name = self._replica()
        with self._dead(name):
            self._wait_until_copying(name)

    @single_node
    def declare_lost(self) -> None:
        """The operator is wrong: it comes back."""
        name = self._replica()
        with self._dead(name):
            self._cluster.run("node", "lost", name)
            self._wait_until_replaced(name)

    def _wait_until_copying(self, name: str) -> None:
        def copied() -> float:
            return sum(self._cluster.metrics(other)["weir_replica_imports_total"]
                       for other in self._others(name))

        before = copied()
        wait_until(lambda: copied() > before)

    def _wait_until_replaced(self, name: str) -> None:
        def is_whole(entry: Any) -> bool:
            return (entry["owner"] and name not in entry["replicas"]
                    and len(entry["replicas"]) == len(entry["caught_up"]) == 3)

        wait_until(lambda: all(map(is_whole, self._cluster.status()["ranges"])), 120)
        self._traffic.wait_for_service()
