"""All nodes die at once, and not all come back, in a cluster in which lanes have many links."""

import shutil
import time

from recorded.faults import Fault
from recorded.rebalances import Rebalances


class PowerCuts(Rebalances):
    FLAGS = {"memory": 10, "memory_lanes": 1, "range_size": "4MiB"}
    BENCH_FLAGS = ["--rate=4000", "--keys=60000"]
    COUNTERS = Rebalances.COUNTERS | {"weir_owner_searches_total"}

    def _faults(self, ack: str) -> list[Fault]:
        return [self.kill_amid_exchanges, self.kill_memory_amid_drain, self.lose_and_return,
                self.wipe_with_two_away, self.wipe_with_two_away]

    def kill_amid_exchanges(self) -> None:
        """Each fail-over scatters ranges over lanes, which the planner then sorts out."""
        for _ in range(3):
            with self._dead(self._any("compute"), self._any("memory")):
                self._traffic.wait_for_service()
            self._cluster.wait_healthy()
            time.sleep(12)

    def wipe_with_two_away(self) -> None:
        """Neither of the two holds a copy of one range, which stays closed until one is lost."""
        entry = self._busy_range()
        wiped = self._chance.choice(entry["replicas"])
        away = self._chance.sample(
            [name for name in self._names("memory") if name not in entry["replicas"]], 2)
        self._kill_at_once(*self._names(""))
        shutil.rmtree(self._cluster.node(wiped)["data_dir"])
        for name in self._names(""):
            if name not in away:
                self._cluster.start(name)
        time.sleep(2)
        self._cluster.run("node", "lost", away[0], check=False)
        self._range(bytes.fromhex(entry["start_hex"]).decode())  # Waits for its owner.
        for name in away:
            self._cluster.start(name)
