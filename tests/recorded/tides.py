"""Ranges of recorded keys that surges of load split, and that are joined again amid faults."""

import contextlib
import itertools
import time
from threading import Event
from typing import Iterator

from admin import starts
from background import in_background
from cluster import Cluster
from network import Network
from recorded.faults import Fault, server_of, single_node
from recorded.rebalances import Rebalances
from recorded.recorder import Connection, encode
from recorded.traffic import Shape, Traffic
from recorded.workloads import Chain, Groups
from waiting import wait_until

# A surge reads absent keys just above these, so that ranges are split there again and again.
CUTS = [cut.encode() for cut in (*"defg", *Chain.LINKS[3:])]

# Reads a second, at most. A range is split for load from 2,000 on.
SURGE_RATE = 25_000

# An operator's split, which lasts until the keys above it are erased. The range below is idle.
RESERVED = b"5"

# A slow machine cannot carry a load that splits ranges. RESERVED's join is then the only one.
SLOW_S = 15


class Tides(Rebalances):
    """Each fault begins with a surge, and ends when the ranges that it made have been joined."""

    # Slow verbs make a join last long enough to be caught.
    FLAGS = {"memory": 4, "range_size": "16MiB", "verb_latency": "2ms"}
    COUNTERS = Rebalances.COUNTERS | {"weir_owner_seals_total", "weir_owner_joins_total"}
    # Ranges must be small, quiet and not pinned. They are joined to ones that are pinned.
    SHAPE = Shape(pause_s=0.03, value_size_max=100, mget_count=1,
                  pinned=[("a", "d"), (Chain.INTERVAL[0], Chain.LINKS[3])])
    BENCH_FLAGS = ["--rate=100", "--keys=500"]
    DUMP_REST_S = 20  # No range is joined during a dump.

    def __init__(self, cluster: Cluster, traffic: Traffic, seed: int,
                 network: Network | None) -> None:
        super().__init__(cluster, traffic, seed)
        self._network = network
        self._serials = itertools.count()

    def prepare(self) -> None:
        self._cluster.run("split", Groups.INTERVAL[0], "--and", Chain.INTERVAL[0])

    def warm_up(self, range_count: int) -> None:
        self._traffic.wait_for_service()

    def _faults(self, ack: str) -> list[Fault]:
        faults = [self.kill_sealer, self.drain_amid_joins, self.split_under_snapshot]
        if self.THOROUGH:
            faults += [self.freeze_sealer, self.kill_one_of_each_amid_joins, self.move_amid_joins,
                       self.restart_amid_joins, self.freeze_quorum_amid_joins,
                       *([self.cut_sealer, self.flap_amid_joins] if self._network else []),
                       *([self.kill_everything_amid_joins] if ack == "disk" else [])]
        return faults

    @single_node
    def kill_sealer(self) -> None:
        with self._tide(), self._dead(self._sealer()):
            self._traffic.wait_for_service()

    @single_node
    def freeze_sealer(self) -> None:
        """It wakes with a join half done that another node has finished."""
        with self._tide(), self._frozen(self._sealer()):
            self._traffic.wait_for_service()

    @single_node
    def cut_sealer(self) -> None:
        assert self._network
        with self._tide(), contextlib.ExitStack() as partition:
            partition.callback(self._network.heal)
            self._network.cut([self._cluster.node(self._sealer())], self._cluster.nodes())
            self._traffic.wait_for_service()

    def flap_amid_joins(self) -> None:
        assert self._network
        with self._tide():
            self._sealer()
            for _ in range(12):
                self._network.drop(*(self._chance.sample(self._cluster.nodes(), 3) for _ in "ab"))
                time.sleep(self._chance.uniform(0.005, 0.3))
                self._network.heal()

    def kill_one_of_each_amid_joins(self) -> None:
        with self._tide(), self._dead(self._sealer(), self._any("memory")):
            self._traffic.wait_for_service()

    def freeze_quorum_amid_joins(self) -> None:
        with self._tide():
            names = self._chance.sample(self._busy_range()["replicas"], 2)
            sealer = self._sealer()
            with self._frozen(*names), self._dead(sealer):
                time.sleep(1)

    def kill_everything_amid_joins(self) -> None:
        with self._tide():
            names = self._names("compute") + self._names("memory")
            self._sealer()
            self._kill_at_once(*names)
            self._cluster.up()

    def move_amid_joins(self) -> None:
        """Of the lowest ranges, as a range that was moved by hand is not joined downwards."""
        with self._tide():
            self._sealer()
            for key in self._chance.choices(["a", Chain.INTERVAL[0]], k=20):
                self._cluster.run("move", key, self._any("compute"))

    @single_node
    def restart_amid_joins(self) -> None:
        with self._tide():
            self._sealer()
            self.restart_every_node()

    def drain_amid_joins(self) -> None:
        """Copies move while their ranges are sealed, widened and freed."""
        with self._tide():
            name = self._replica()
            self._sealer()
            with self._drained(name):
                pass

    def split_under_snapshot(self) -> None:
        """Both parts of each split inherit it. It outlasts the wait for a join, and an owner."""
        with contextlib.ExitStack() as snapshots:
            for bounds in Shape().pinned:
                snapshots.enter_context(self._traffic.snapshot(bounds))
            with self._tide():
                time.sleep(6)
                with self._dead(self._owner()):
                    snapshots.close()

    @contextlib.contextmanager
    def _tide(self) -> Iterator[None]:
        """The range below RESERVED may keep stale copies of erased keys, which must stay dead."""
        keys = [b"%b{%d}" % (RESERVED, next(self._serials)) for _ in range(3)]
        self._traffic.insist((b"SET", key, b"stale") for key in keys)
        self._cluster.run("split", RESERVED.decode())
        self._surge()
        self._traffic.insist((b"DEL", key) for key in keys)
        yield
        wait_until(lambda: not self._cuts(), 120)
        self._traffic.insist(words for key in keys
                             for words in [(b"GET", key), (b"RANGE", key, key + b"~")])

    def _surge(self) -> None:
        """Lasts until both the groups and the chain have been cut."""
        server = server_of(self._cluster, self._any("compute"))
        deadline, over = time.monotonic() + SLOW_S, Event()
        reads = [encode((b"GET", b"%b!%d" % (cut, number)))
                 for number in range(100) for cut in CUTS] * 4

        def read() -> None:
            """It goes on while the status is fetched, which is slow on a busy machine."""
            with contextlib.closing(Connection(server, [])) as connection:
                due = time.monotonic()
                while not over.wait(due - time.monotonic()):
                    due = time.monotonic() + len(reads) / SURGE_RATE
                    connection.flood(b"".join(reads), len(reads))

        def was_cut() -> bool:
            cuts = self._cuts()
            return ((len(cuts & set(CUTS[:4])) >= 2 and not cuts.isdisjoint(CUTS[4:]))
                    or (time.monotonic() > deadline and not self.THOROUGH))

        with in_background([read], over):
            wait_until(was_cut, 120)

    def _cuts(self) -> set[bytes]:
        """A range that begins at a recorded key behind the surge's own counts too."""
        return {cut for start in starts(self._cluster.status()) for cut in (RESERVED, *CUTS)
                if start.startswith(cut)}

    def _sealer(self) -> str:
        """Returns a compute node that has just sealed a range. The first may be the idle one."""
        def seals(name: str) -> float:
            return self._cluster.metrics(name)["weir_owner_seals_total"]

        counts = {name: seals(name) for name in self._names("compute")}
        goal, deadline = sum(counts.values()) + 2, time.monotonic() + SLOW_S

        def sealer() -> str:
            for name in counts:
                counts[name] = seals(name)
                if sum(counts.values()) >= goal or time.monotonic() > deadline:
                    return name
            return ""

        return wait_until(sealer, 120, pause=0.001)
