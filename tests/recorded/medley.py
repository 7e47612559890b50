"""Faults at random, which overlap. None waits for service, so a slow machine can run them too."""

import contextlib
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Iterator

from cluster import Cluster
from network import Network
from recorded import deep
from recorded.crashes import remove
from recorded.faults import Fault, Faults
from recorded.traffic import Shape, Traffic
from recorded.workloads import Chain, Groups


class Medley(Faults):
    SHAPE = Shape(pause_s=0.01)

    def __init__(self, cluster: Cluster, traffic: Traffic, seed: int, network: Network) -> None:
        super().__init__(cluster, traffic, seed)
        self._network = network

    def _faults(self, ack: str) -> list[Fault]:
        return [self.kill, self.kill, self.freeze, self.freeze, self.stop, self.cut, self.flap,
                self.hold, self.reshape, self.put_back, self.drain,
                *([self.power_cut] if ack == "disk" else [])]

    def kill(self) -> None:
        with self._reshaping(), self._dead(*self._victims()):
            self._rest(3)

    def freeze(self) -> None:
        with self._reshaping():
            for _ in range(4):
                with self._frozen(*self._victims(), self._any("memory")):
                    self._rest(self._chance.choice([0.05, 0.3, 3]))
                self._rest(0.3)

    def stop(self) -> None:
        with self._frozen(self._any("memory")):
            name = self._chance.choice(self._names("compute") + self._names("proxy"))
            self._cluster.kill(name, signal.SIGTERM)
        self._cluster.start(name)

    def cut(self) -> None:
        side = [self._cluster.node(name) for name in self._victims()]
        self._network.cut(side, self._cluster.nodes())
        self._rest(7)
        self._network.heal()

    def flap(self) -> None:
        with self._reshaping():
            for _ in range(12):
                self._network.drop(*(self._chance.sample(self._cluster.nodes(), 4) for _ in "ab"))
                self._rest(0.4)
                self._network.heal()

    def hold(self) -> None:
        """Single connections to an owner stand still, so that batches are sent again."""
        for _ in range(8):
            callers = self._cluster.nodes("compute") + self._cluster.nodes("proxy")
            node = self._cluster.node(self._any("compute"))
            ports = self._network.busy_ports(self._chance.choice(callers), node)
            if ports:
                self._network.hold_ports(ports, [self._chance.choice(["mute", "deaf"])])
            self._rest(0.5)
            self._network.heal()

    def reshape(self) -> None:
        for _ in range(3):
            with self._reshaping():
                pass

    def put_back(self) -> None:
        """One disk goes back, or is emptied, while another memory node lags."""
        name, laggard = self._chance.sample(self._names("memory"), 2)
        disk, copy = self._cluster.node(name)["data_dir"], self._cluster.dir / "memory-copy"
        with self._dead(name):
            subprocess.run(["cp", "-a", disk, copy], check=True)
        self._cluster.wait_healthy()
        with self._frozen(laggard):
            self._rest(2)
            with self._dead(name, self._any("compute")):
                remove(disk)
                copy.rename(disk) if self._chance.random() < 0.7 else remove(str(copy))

    def drain(self) -> None:
        name = self._any("memory")
        with self._in_background(("node", "drain", name)), self._dead(self._any("compute")):
            self._rest(3)
        self._cluster.run("node", "undrain", name, check=False)

    def power_cut(self) -> None:
        with self._frozen(self._any("memory")):
            self._rest(1)
            self._kill_at_once(*self._names("compute"))
        self._kill_at_once(*self._names("memory"), *self._names("etcd"))
        self._cluster.up()

    def _victims(self) -> list[str]:
        """At most one of each role, in the order in which they can start."""
        roles = ["etcd", "memory", "compute", "proxy"]
        chosen = self._chance.sample(roles + roles[1:3], self._chance.randint(1, 3))
        return [self._any(role) for role in roles if role in chosen]

    def _rest(self, longest_s: float) -> None:
        time.sleep(self._chance.uniform(0.005, longest_s))

    def _reshaping(self) -> contextlib.AbstractContextManager[None]:
        area = self._chance.choice([*deep.AREAS, *deep.AREAS, *Groups.PREFIXES, *Chain.LINKS])
        key = f"{area}{{{self._chance.randrange(10)}.{self._chance.randrange(999)}}}"
        return self._in_background(("split", key), ("move", area, self._any("compute")))

    @contextlib.contextmanager
    def _in_background(self, *commands: tuple[str, ...]) -> Iterator[None]:
        """They may fail."""
        with ThreadPoolExecutor() as pool:
            runs = [pool.submit(self._cluster.run, *words, check=False) for words in commands]
            yield
        for run in runs:
            run.result()
