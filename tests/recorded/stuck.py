"""Single connections that are stuck, so that calls are resent on a spare and also arrive late."""

import contextlib
import time
from functools import partial
from random import Random
from threading import Event
from typing import Iterator

from background import in_background
from cluster import Cluster
from network import CLIENTS, Network
from recorded.faults import Fault, Faults, single_node
from recorded.traffic import Traffic
from recorded.workloads import Groups


@contextlib.contextmanager
def sticking(cluster: Cluster, network: Network, chance: Random) -> Iterator[None]:
    """Again and again holds some connections to owners, for about as long as a spare takes."""
    stop = Event()

    def hold(chance: Random) -> None:
        while not stop.wait(chance.uniform(0, 0.1)):
            nodes = cluster.nodes("compute")
            owner = chance.choice(nodes)
            if ports := [port for caller in [CLIENTS, *nodes] if chance.random() < 0.7
                         for port in network.busy_ports(caller, owner)]:
                network.hold_ports(ports, chance.choice([["mute"], ["deaf"], ["mute", "deaf"]]))
                time.sleep(chance.choice([0.012, 0.016, 0.02, 0.03, 0.06, 0.25]))
                network.heal()

    with in_background([partial(hold, Random(chance.random()))], stop):
        yield


class Stuck(Faults):
    COUNTERS = Faults.COUNTERS | {"weir_client_stuck_connections_total",
                                  "weir_owner_write_retries_matched_total"}

    def __init__(self, cluster: Cluster, traffic: Traffic, seed: int, network: Network) -> None:
        super().__init__(cluster, traffic, seed)
        self._network = network

    def _faults(self, ack: str) -> list[Fault]:
        return [self.deliver_late, self.deliver_beside_resend, self.stick_amid_moves,
                self.stick_amid_kills, self.stick_without_quorum]

    @single_node
    def deliver_late(self) -> None:
        with self._sticking(resend_ms=200):
            time.sleep(8)

    @single_node
    def deliver_beside_resend(self) -> None:
        with self._sticking(resend_ms=10):
            time.sleep(8)

    def stick_amid_moves(self) -> None:
        with self._sticking(self._chance.choice([10, 200])):
            for _ in range(30):
                key = self._chance.choice(Groups.PREFIXES) + "{99999}"
                self._cluster.run("move", key, self._any("compute"))
                time.sleep(0.1)

    def stick_amid_kills(self) -> None:
        with self._sticking(self._chance.choice([10, 200])):
            for _ in range(3):
                with self._dead(self._owner(), self._any("memory")):
                    self._traffic.wait_for_service()
                self._cluster.wait_healthy()

    def stick_without_quorum(self) -> None:
        """Writes are refused, or wait uncommitted, when their other attempt arrives."""
        with self._sticking(self._chance.choice([10, 200])):
            for pause in (0.1, 0.3, 1.5, 2.5):
                with self._frozen(*self._chance.sample(self._names("memory"), 2)):
                    time.sleep(pause)
                self._traffic.wait_for_service()

    def _sticking(self, resend_ms: int) -> contextlib.AbstractContextManager[None]:
        self._network.resend_after(resend_ms)
        return sticking(self._cluster, self._network, self._chance)
