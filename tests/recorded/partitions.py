"""Packets that are silently lost between chosen nodes, and that TCP delivers late afterwards."""

import contextlib
import time
from typing import Iterable, Iterator

from cluster import Cluster
from network import CLIENTS, Network, Node
from recorded.faults import Fault, Faults, single_node
from recorded.traffic import Traffic
from waiting import wait_until


class Partitions(Faults):
    OUTCOMES = {"OK", "BUSY", "UNKNOWN"}

    def __init__(self, cluster: Cluster, traffic: Traffic, seed: int, network: Network) -> None:
        super().__init__(cluster, traffic, seed)
        self._network = network

    def _faults(self, ack: str) -> list[Fault]:
        return [self.cut_owner, self.cut_owner_from_nodes, self.cut_owner_from_memory,
                self.cut_owner_from_clients, self.cut_owner_from_peers,
                self.leave_owner_only_memory, self.mute_owner, self.deafen_owner, self.cut_memory,
                self.mute_memory, self.deafen_memory, self.cut_etcd, self.cut_one_of_each,
                self.split_brain, self.cut_quorum, self.flap]

    @single_node
    def cut_owner(self) -> None:
        with self._cut([self._owner()], self._everyone()):
            self._traffic.wait_for_service()

    @single_node
    def cut_owner_from_nodes(self) -> None:
        """Its clients still reach it."""
        owner = self._owner()
        self._replace(owner, self._cut([owner], self._names("")))

    @single_node
    def cut_owner_from_memory(self) -> None:
        """To etcd, the other compute nodes and its clients it seems well."""
        owner = self._owner()
        self._replace(owner, self._cut([owner], self._names("memory")))

    @single_node
    def cut_owner_from_clients(self) -> None:
        """The other compute nodes still forward to it."""
        with self._cut([self._owner()], ["clients"]):
            self._traffic.wait_for_service()

    def cut_owner_from_peers(self) -> None:
        """It stays the owner. Writes that were forwarded to it arrive after their UNKNOWN."""
        owner = self._owner()
        with self._cut([owner], self._others(owner)):
            time.sleep(5.5)

    def leave_owner_only_memory(self) -> None:
        """Nobody can send it a request, while to the memory nodes it seems well."""
        owner = self._owner()
        with self._cut([owner], [*self._others(owner), "etcd-0", "clients"]):
            time.sleep(1)

    @single_node
    def mute_owner(self) -> None:
        owner = self._owner()
        self._replace(owner, self._cut([owner], self._names("memory"), one_way=True))

    @single_node
    def deafen_owner(self) -> None:
        """Its writes arrive, and it never hears of it."""
        owner = self._owner()
        self._replace(owner, self._cut(self._names("memory"), [owner], one_way=True))

    @single_node
    def cut_memory(self) -> None:
        with self._cut([self._any("memory")], self._everyone()):
            self._traffic.wait_for_service()

    @single_node
    def mute_memory(self) -> None:
        with self._cut([self._any("memory")], self._everyone(), one_way=True):
            self._traffic.wait_for_service()

    @single_node
    def deafen_memory(self) -> None:
        with self._cut(self._everyone(), [self._any("memory")], one_way=True):
            self._traffic.wait_for_service()

    def cut_etcd(self) -> None:
        """For longer than a compute node's lease there, and then an owner is cut off too."""
        owner = self._owner()
        with self._cut(["etcd-0"], self._everyone()):
            time.sleep(3.5)
            self._traffic.wait_for_service()
            self._replace(owner, self._cut([owner], self._names("")))

    def cut_one_of_each(self) -> None:
        owner = self._owner()
        self._replace(owner, self._cut([owner, self._any("memory")], self._names("")))

    def split_brain(self) -> None:
        """The owner keeps one replica. Then it gets a second, and its successors are left one."""
        owner = self._owner()
        memory = self._chance.sample(self._names("memory"), 3)
        for side in ([owner, *memory[:1]], [owner, *memory[:2]]):
            rest = [name for name in self._names("") if name not in side]
            self._replace(owner, self._cut(side, rest))
            self._cluster.wait_healthy()

    def cut_quorum(self) -> None:
        names = self._chance.sample(self._names("memory"), 2)
        with self._traffic.late_requests(self._any("compute")) as late:
            with self._cut(names, self._everyone()), self._no_service():
                time.sleep(0.5)
                late.send()

    def flap(self) -> None:
        """Partitions of any shape follow each other, in the midst of the take-overs they cause."""
        for _ in range(12):
            for _ in range(2):
                senders, receivers = (self._chance.sample(self._names(""), 3) for _ in range(2))
                self._network.drop(self._nodes(senders), self._nodes(receivers))
            time.sleep(self._chance.uniform(0.005, 0.3))
            self._network.heal()

    def _replace(self, owner: str, partition: contextlib.AbstractContextManager[None]) -> None:
        """Service returns, and then the node that is cut off gets time to answer from the past."""
        with self._traffic.late_requests(owner) as late, partition:
            self._traffic.wait_for_service()
            late.send()
            time.sleep(0.2)

    def _everyone(self) -> list[str]:
        return [*self._names(""), "clients"]

    def _nodes(self, names: Iterable[str]) -> list[Node]:
        return [CLIENTS if name == "clients" else self._cluster.node(name) for name in names]

    @contextlib.contextmanager
    def _cut(self, side: list[str], rest: list[str], one_way: bool = False) -> Iterator[None]:
        """Ends every partition afterwards."""
        dropped = self._network.dropped()
        begin = self._network.drop if one_way else self._network.cut
        began = begin(self._nodes(side), self._nodes(rest))
        try:
            wait_until(lambda: self._network.dropped() > dropped)
            yield
            for one, other in [(side, rest), (rest, side)]:
                # A lease needs two memory nodes.
                for name in one if len(set(self._names("memory")) - set(other)) < 2 else ():
                    self._traffic.note_absence(name, began)
        finally:
            self._network.heal()
