"""Files of a running memory node that are damaged under load."""

import contextlib
import os
from pathlib import Path
from typing import Callable

from recorded.faults import Fault, Faults, single_node
from waiting import wait_until

# Damages a file at a share of its length.
Harm = Callable[[Path, float], None]


def flip(path: Path, share: float) -> None:
    with open(path, "r+b") as file:
        file.seek(int(path.stat().st_size * share))
        if byte := file.read(1):  # The node may just have shortened the file.
            file.seek(-1, os.SEEK_CUR)
            file.write(bytes([byte[0] ^ 0x10]))


def cut(path: Path, share: float) -> None:
    os.truncate(path, int(path.stat().st_size * share))


class Damage(Faults):
    FLAGS = {"memory_args": "--poison --scrub-period=2s"}
    KEEPS_SNAPSHOTS = False  # A repair waits for the snapshots that are older than it.

    def _faults(self, ack: str) -> list[Fault]:
        return [self.flip_bits, self.truncate_files, self.damage_and_kill, self.damage_everything]

    @single_node
    def flip_bits(self) -> None:
        self._damage_until_noticed(self._any("memory"), flip)

    @single_node
    def truncate_files(self) -> None:
        self._damage_until_noticed(self._any("memory"), cut)

    def damage_and_kill(self) -> None:
        """Only one good copy is left to read and to repair from."""
        damaged, dead = self._chance.sample(self._names("memory"), 2)
        with self._dead(self._owner(), dead):
            self._damage_until_noticed(damaged, self._chance.choice([flip, cut]))

    @single_node
    def damage_everything(self) -> None:
        """Journals and checkpoints too, which the node reads when it restarts."""
        name = self._any("memory")
        for harm in (flip, cut):
            self._damage(name, "*/*", harm)
            self._traffic.wait_for_service()
            self._cluster.kill(name)
            self._cluster.start(name)
            self._cluster.wait_healthy()
        self._damage_until_noticed(name, flip)

    def _damage_until_noticed(self, name: str, harm: Harm) -> None:
        """A merge may replace a file unread. In the end none of the damaged ones may be left."""
        def noticed() -> float:
            return self._cluster.metrics(name)["weir_store_damaged_files_total"]

        before, damaged = noticed(), set[Path]()
        while noticed() == before or not damaged:
            damaged = self._damage(name, "files/sorted-*", harm)
            self._traffic.wait_for_service()
            wait_until(lambda: not any(path.exists() for path in damaged), 120)

    def _damage(self, name: str, pattern: str, harm: Harm) -> set[Path]:
        damaged = set()
        for path in sorted(Path(self._cluster.node(name)["data_dir"]).glob(pattern)):
            with contextlib.suppress(FileNotFoundError):
                if path.stat().st_size > 0:
                    harm(path, self._chance.random())
                    damaged.add(path)
        return damaged
