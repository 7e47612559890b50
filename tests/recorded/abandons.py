"""A node falls silent although its lease thread runs, and its clients write elsewhere."""

from recorded.faults import Fault
from recorded.partitions import Partitions
from stalled_threads import stalled


class Abandons(Partitions):
    FLAGS = {"memory": 5, "memory_lanes": 1, "compute_args": "--fixed-replicas"}
    OUTCOMES = {"OK", "BUSY"}
    COUNTERS = {"weir_lease_fences_total"}

    def _faults(self, ack: str) -> list[Fault]:
        return [self.starve_lanes, self.cut_off_with_memory_nodes]

    def starve_lanes(self) -> None:
        name = self._owner()
        with self._traffic.impatient_client(name, self._others(name)[0]) as give_up:
            with stalled(self._cluster.node(name)["pid"], "lane"):
                give_up()

    def cut_off_with_memory_nodes(self) -> None:
        """With most of them, but with only one replica of each range."""
        name = self._owner()
        quorum = self._chance.sample(self._busy_range()["replicas"], 2)
        side = [name, *(node for node in self._names("memory") if node not in quorum)]
        with self._traffic.impatient_client(name, self._others(name)[0]) as give_up:
            with self._cut(side, [other for other in self._everyone() if other not in side]):
                give_up()
