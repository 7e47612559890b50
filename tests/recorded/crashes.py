"""Nodes that are killed, frozen and restarted, with their disks intact, old or empty."""

import contextlib
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Callable, ContextManager

from recorded.faults import Fault, Faults, single_node
from recorded.recorder import PATIENCE_S
from recorded.sockets import unread_bytes
from recorded.workloads import Chain, Groups
from waiting import wait_until


def remove(folder: str) -> None:
    """shutil would wait for the clients' threads at every file."""
    subprocess.run(["rm", "-r", folder], check=True)


class Crashes(Faults):
    """The nodes need stalled_flushes.cc preloaded."""

    FLAGS = {"memory_args": "--recycling-rate=0"}  # As under a heavy load.
    OUTCOMES = {"OK", "BUSY", "LOST"}
    COUNTERS = Faults.COUNTERS | {"weir_disk_reused_bytes_total", "weir_store_cold_reads_total"}

    def _faults(self, ack: str) -> list[Fault]:
        self._ack = ack
        return [self.kill_compute, self.kill_owner, self.delay_a_retry, self.kill_memory,
                self.freeze_memory, self.kill_one_of_each, self.freeze_one_of_each,
                self.kill_with_successor, self.freeze_with_successor, self.kill_unflushed,
                self.fail_over_without_etcd, self.freeze_owner, self.stutter, self.freeze_quorum,
                self.empty_disk, self.old_disk, self.etcd_down, self.split_and_move,
                self.move_busy_ranges, self.kill_amid_moves, self.down_and_up,
                self.lose_disk_while_down, *([self.kill_everything] if ack == "disk" else [])]

    @single_node
    def kill_compute(self) -> None:
        """The node is back at once, perhaps before anyone has missed it."""
        name = self._owner()
        self._cluster.kill(name)
        self._cluster.start(name)

    @single_node
    def kill_owner(self) -> None:
        with self._dead(self._owner()):
            self._traffic.wait_for_service()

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

    @single_node
    def kill_memory(self) -> None:
        with self._dead(self._any("memory")):
            self._traffic.wait_for_service()

    @single_node
    def freeze_memory(self) -> None:
        with self._frozen(self._any("memory")):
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

    def freeze_one_of_each(self) -> None:
        """The owner wakes beside a replica that has not heard of its successor."""
        self._wake_replaced_owner(self._any("memory"))

    def kill_with_successor(self) -> None:
        self._strike_with_successor(self._dead)

    def freeze_with_successor(self) -> None:
        self._strike_with_successor(self._frozen)

    def kill_unflushed(self) -> None:
        """No node can flush, one lags, and another dies with the owner."""
        key = "c{unflushed}x"
        victim, laggard = self._chance.sample(self._names("memory"), 2)
        stall = self._cluster.dir / "stall-flushes"
        with self._traffic.connect(self._any("compute")) as client, contextlib.ExitStack() as dead:
            owner = self._range(key)["owner"]
            with self._frozen(laggard):
                stall.touch()
                dead.callback(stall.unlink, missing_ok=True)
                for number in range(6):
                    value = (b"memtable%d" % number).ljust(70_000, b".")
                    wait_until(lambda: client.call([(b"SET", key.encode(), value)])[0].outcome
                               != "BUSY")
                wait_until(lambda: self._memtables(victim) >= 4)  # One may still be filling.
                dead.enter_context(self._dead(owner, victim))
            stall.unlink()
            self._traffic.wait_for_service()
            with self._traffic.connect(self._others(owner)[0]) as reader:
                wait_until(lambda: reader.call([(b"GET", key.encode())])[0].outcome == "OK")

    @single_node
    def freeze_owner(self) -> None:
        self._wake_replaced_owner()

    def stutter(self) -> None:
        for _ in range(4):
            with self._frozen(self._any("compute"), self._any("memory")):
                time.sleep(self._chance.uniform(0.005, 0.2))
            time.sleep(self._chance.uniform(0, 0.1))

    def freeze_quorum(self) -> None:
        """For long enough that writes under way get UNKNOWN. One copy must satisfy no call."""
        names = self._chance.sample(self._names("memory"), 2)
        with self._traffic.late_requests(self._any("compute")) as late, self._frozen(*names):
            wait_until(lambda: all(map(self._has_stopped, names)))
            with self._no_service():
                time.sleep(0.5)
                late.send()

    def empty_disk(self) -> None:
        name = self._any("memory")
        with self._dead(*self._perhaps_an_owner(), name):
            remove(self._cluster.node(name)["data_dir"])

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
            remove(disk)
            copy.rename(disk)

    @single_node
    def etcd_down(self) -> None:
        with self._dead("etcd-0"):
            self._traffic.wait_for_service()

    def fail_over_without_etcd(self) -> None:
        """An owner freezes and wakes, and then one node of each role dies."""
        first = self._owner()
        compute, memory = self._chance.choice(self._others(first)), self._any("memory")
        self._kill_at_once("etcd-0")
        with self._frozen(first):
            self._traffic.wait_for_service()
        if self._ack == "disk":
            self._kill_at_once(compute)
            self._traffic.wait_for_service()
            self._kill_at_once(memory)
            self._wait_for_some_reads()
            for name in ("etcd-0", compute, memory):
                self._cluster.start(name)
            self._cluster.wait_healthy()
            self._kill_at_once("etcd-0")
        self._kill_at_once(compute, memory)
        if self._ack == "memory":  # Otherwise two copies get no new owner without etcd.
            self._traffic.wait_for_service()
        self._cluster.start("etcd-0")
        self._traffic.wait_for_service()
        for name in (compute, memory):
            self._cluster.start(name)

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
        remove(self._cluster.node(self._any("memory"))["data_dir"])
        self._cluster.up()

    def kill_everything(self) -> None:
        self._kill_at_once(*self._names(""))
        self._cluster.up()

    def _wait_for_some_reads(self) -> None:
        """Not of all ranges, as one may have been changing hands at the fault."""
        began = time.monotonic()
        wait_until(lambda: sum(call.sent > began and call.outcome == "OK" and not call.writes
                               for call in self._traffic.calls()) >= 20, PATIENCE_S)

    def _strike_with_successor(self, strike: Callable[..., ContextManager[None]]) -> None:
        """One of the two other compute nodes is first in line for the range, so try both."""
        key = self._chance.choice(Chain.LINKS)
        owner = self._range(key)["owner"]
        for other in self._others(owner):
            self._cluster.run("move", key, owner)
            with strike(owner, other):
                self._traffic.wait_for_service()
            self._cluster.wait_healthy()

    def _wake_replaced_owner(self, *frozen_too: str) -> None:
        """It wakes with reads and writes in its sockets that are newer than its successor's."""
        key = self._chance.choice(Chain.LINKS)
        owner = self._cluster.node(self._range(key)["owner"])
        with self._traffic.late_requests(owner["name"]) as late:
            with self._frozen(*frozen_too, owner["name"]):
                self._traffic.wait_for_service()
                assert self._range(key)["owner"] != owner["name"]
                late.send()
                ports = {connection.port for connection in late.connections}
                wait_until(lambda: ports <= unread_bytes(owner["resp"]).keys())
                assert unread_bytes(owner["address"]), "no node or C++ client had sent it anything"

    def _memtables(self, name: str) -> int:
        """The most that one of the node's ranges has not flushed."""
        nodes = self._cluster.status()["nodes"]
        return int(next(node.get("memtables", 0) for node in nodes if node["name"] == name))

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


class ColdCrashes(Crashes):
    """The same faults with several times as much data as the pools hold."""

    FLAGS = {"memory_args": "--recycling-rate=0 --poison", "pool_size": "32MiB",
             "range_size": "16MiB"}
    BENCH_FLAGS = ["--rate=2000", "--keys=20000", "--value-size=2KiB"]
    COUNTERS = Crashes.COUNTERS | {
        "weir_journal_recycled_files_total", "weir_store_cache_evicted_bytes_total",
        "weir_store_merge_witnessed_bytes_total"}
