"""Faults that Weir promises to survive. Each starts on a healthy cluster and undoes itself."""

import contextlib
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from random import Random
from typing import Callable, Iterator

from cluster import Cluster, wait_until
from traffic import Traffic
from workloads import Chain, Groups


def _remove(folder: str) -> None:
    """shutil would wait for the clients' threads at every file."""
    subprocess.run(["rm", "-r", folder], check=True)


class Faults:
    def __init__(self, cluster: Cluster, traffic: Traffic, seed: int) -> None:
        self._cluster = cluster
        self._traffic = traffic
        self._chance = Random(f"faults {seed}")

    def schedule(self, ack: str) -> list[Callable[[], None]]:
        """Every fault, in the seed's order."""
        faults = [self.kill_compute, self.delay_a_retry, self.kill_memory, self.kill_one_of_each,
                  self.freeze_owner, self.stutter, self.freeze_quorum, self.empty_disk,
                  self.old_disk, self.etcd_down, self.split_and_move, self.move_busy_ranges,
                  self.kill_amid_moves, self.down_and_up, self.lose_disk_while_down]
        if ack == "disk":
            faults.append(self.kill_everything)
        self._chance.shuffle(faults)
        return faults

    def kill_compute(self) -> None:
        """The node is back at once, perhaps before anyone has missed it."""
        name = self._owner()
        self._cluster.kill(name)
        self._cluster.start(name)

    def delay_a_retry(self) -> None:
        """An owner dies with a write logged, which is overwritten before its sender can retry."""
        planner = wait_until(lambda: str(self._cluster.status()["planner"] or ""))
        owner, sender = self._chance.sample([n for n in self._names("compute") if n != planner], 2)
        key = b"c{retried}x"
        self._cluster.run("move", key.decode(), owner)
        with self._traffic.connect(sender) as slow, self._traffic.connect(planner) as quick:
            slow.call([(b"GET", key)])
            with contextlib.ExitStack() as delay:
                with self._frozen(*self._chance.sample(self._names("memory"), 2)):
                    slow.send([(b"SET", key, b"first")])
                    time.sleep(0.1)
                    delay.enter_context(self._frozen(sender))
                    self._cluster.kill(owner)
                self._cluster.start(owner)
                wait_until(lambda: quick.call([(b"GET", key)])[0].outcome == "OK")
                quick.call([(b"SET", key, b"second")])
            slow.receive()
            wait_until(lambda: quick.call([(b"GET", key)])[0].outcome == "OK")

    def kill_memory(self) -> None:
        with self._dead(self._any("memory")):
            self._traffic.wait_for_service()

    def kill_one_of_each(self) -> None:
        """A second memory node lags, so the newest writes survive in one copy only."""
        owner = self._owner()
        victim, laggard = self._chance.sample(self._names("memory"), 2)
        with contextlib.ExitStack() as dead:
            with self._frozen(laggard):
                self._traffic.wait_for_service()
                dead.enter_context(self._dead(owner, victim))
            self._traffic.wait_for_service()

    def freeze_owner(self) -> None:
        """It is replaced, and wakes with requests in its sockets, perhaps beside a replica."""
        name = self._owner()
        unfenced = self._chance.sample(self._names("memory"), self._chance.randint(0, 1))
        with self._traffic.late_requests(name) as send, self._frozen(*unfenced, name):
            self._traffic.wait_for_service()
            send()

    def stutter(self) -> None:
        for _ in range(4):
            with self._frozen(self._any("compute"), self._any("memory")):
                time.sleep(self._chance.uniform(0.005, 0.2))
            time.sleep(self._chance.uniform(0, 0.1))

    def freeze_quorum(self) -> None:
        """For long enough that writes under way get UNKNOWN. One copy must satisfy no call."""
        names = self._chance.sample(self._names("memory"), 2)
        with self._traffic.late_requests(self._any("compute")) as send, self._frozen(*names):
            wait_until(lambda: all(map(self._has_stopped, names)))
            began = time.monotonic()
            time.sleep(0.5)
            send()
            time.sleep(5)
            for call in self._traffic.group_calls + self._traffic.chain_calls:
                assert call.sent < began or call.outcome != "OK", f"served by one copy: {call}"

    def empty_disk(self) -> None:
        name = self._any("memory")
        with self._dead(*self._perhaps_an_owner(), name):
            _remove(self._cluster.node(name)["data_dir"])

    def old_disk(self) -> None:
        """After SIGTERM, the old disk even bears the mark of a clean stop."""
        name = self._any("memory")
        disk, copy = self._cluster.node(name)["data_dir"], self._cluster.dir / "memory-copy"
        self._cluster.kill(name, self._chance.choice([signal.SIGTERM, signal.SIGKILL]))
        subprocess.run(["cp", "-a", disk, copy], check=True)
        self._cluster.start(name)
        self._cluster.wait_healthy()
        self._traffic.wait_for_service()
        with self._dead(*self._perhaps_an_owner(), name):
            _remove(disk)
            copy.rename(disk)

    def etcd_down(self) -> None:
        with self._dead("etcd-0"):
            self._traffic.wait_for_service()

    def split_and_move(self) -> None:
        for words in self._admin_commands():
            self._cluster.run(*words)

    def move_busy_ranges(self) -> None:
        """Writes that are caught under way are retried at the new owner."""
        for turn in range(12):
            key = self._chance.choice(Groups.PREFIXES) + "{99999}"
            self._cluster.run("move", key, self._names("compute")[turn % 3])

    def kill_amid_moves(self) -> None:
        """The commands may fail."""
        commands, victims = self._admin_commands(), (self._any("compute"), self._any("memory"))
        with ThreadPoolExecutor(3) as pool:
            runs = [pool.submit(self._cluster.run, *words, check=False) for words in commands]
            runs[self._chance.randrange(len(runs) // 2)].result()
            self._kill_at_once(*victims)
            for name in victims:
                self._cluster.start(name)
            for run in runs:
                run.result()

    def down_and_up(self) -> None:
        self._cluster.down()
        self._cluster.up()

    def lose_disk_while_down(self) -> None:
        self._cluster.down()
        _remove(self._cluster.node(self._any("memory"))["data_dir"])
        self._cluster.up()

    def kill_everything(self) -> None:
        self._kill_at_once(*self._names(""))
        self._cluster.up()

    def _names(self, role: str) -> list[str]:
        return [node["name"] for node in self._cluster.nodes(role)]

    def _any(self, role: str) -> str:
        return self._chance.choice(self._names(role))

    def _owner(self) -> str:
        """A compute node that owns one of the chain's ranges."""
        start = self._chance.choice(Chain.LINKS).encode().hex()

        def owner() -> str | None:
            ranges = self._cluster.status()["ranges"]
            return next((entry["owner"] for entry in ranges if entry["start_hex"] == start), None)

        return str(wait_until(owner))

    def _perhaps_an_owner(self) -> list[str]:
        return self._chance.choice([[], [self._owner()]])

    def _admin_commands(self) -> list[tuple[str, ...]]:
        """Splits and moves of ranges that hold recorded keys."""
        commands: list[tuple[str, ...]] = []
        for _ in range(5):
            number = self._chance.randrange(300)
            key = self._chance.choice([f"{self._chance.choice(Groups.PREFIXES)}{{{number:05}}}",
                                       f"{self._chance.choice(Chain.LINKS)}/{number}"])
            commands += [("split", key), ("move", key, self._any("compute"))]
        return commands

    def _has_stopped(self, name: str) -> bool:
        threads = Path(f"/proc/{self._cluster.node(name)['pid']}/task").glob("*/status")
        return all("T (stopped)" in status.read_text() for status in threads)

    def _kill_at_once(self, *names: str) -> None:
        for number in (signal.SIGSTOP, signal.SIGKILL):
            for name in names:
                self._cluster.kill(name, number)

    @contextlib.contextmanager
    def _dead(self, *names: str) -> Iterator[None]:
        self._kill_at_once(*names)
        yield
        for name in names:
            self._cluster.start(name)

    @contextlib.contextmanager
    def _frozen(self, *names: str) -> Iterator[None]:
        with contextlib.ExitStack() as thaw:
            for name in names:
                self._cluster.kill(name, signal.SIGSTOP)
                thaw.callback(self._cluster.kill, name, signal.SIGCONT)
            yield
