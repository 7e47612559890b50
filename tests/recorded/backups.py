"""Some of the crashes again, under TLS, with dumps under way and disks that are slow to read."""

import contextlib

from recorded.crashes import Crashes
from recorded.faults import Fault
from recorded.history import Words

COLD_KEYS = [b"c{cold%03d}x" % number for number in range(900)]
DECLINED = "weir_replica_declined_lookups_total"


class Backups(Crashes):
    """The nodes need slow_disk.cc preloaded, with READ_RATE."""

    READ_RATE = 300
    FLAGS = Crashes.FLAGS | {"tls": True}
    OUTCOMES = {"OK"}
    # Whether a queue builds up depends on the machine and its file system.
    COUNTERS = Crashes.COUNTERS | ({DECLINED} if Crashes.THOROUGH else set())
    DUMPS = True

    def prepare(self) -> None:
        super().prepare()
        with self._traffic.connect(self._any("compute")) as client:
            for start in range(0, len(COLD_KEYS), 10):
                client.call(self._put(key, b"old") for key in COLD_KEYS[start:start + 10])

    def _faults(self, ack: str) -> list[Fault]:
        return [self.decline_lookups, self.kill_one_of_each, self.freeze_owner,
                self.kill_amid_moves]

    def decline_lookups(self) -> None:
        """With all caches empty, more lookups arrive at once than the first replica's disk takes.

        That does not always build a queue, so it is repeated until a replica has declined some.
        """
        for burst in range(5):
            self._read_cold_keys(b"new%d" % burst)
            if any(self._cluster.metrics(name)[DECLINED] for name in self._names("memory")):
                break

    def _read_cold_keys(self, age: bytes) -> None:
        """They meet all replicas, then a frozen one, and then one that has just missed writes."""
        self.down_and_up()
        self._cluster.wait_healthy()
        laggard = self._any("memory")
        with self._traffic.connect(self._any("compute")) as client:
            for turn in range(3):
                with self._frozen(laggard) if turn == 1 else contextlib.nullcontext():
                    client.call((b"GET", key) for key in COLD_KEYS[turn::3])
                    client.call(self._put(key, age) for key in COLD_KEYS[turn + 1::15])

    def _put(self, key: bytes, age: bytes) -> Words:
        """Each value takes a block of its own."""
        return b"SET", key, (age + key).ljust(4500, b".")
