"""Crashes and partitions that strike the owners of a bank, while dumps and a backup read it."""

from typing import Any

from recorded.bank import Bank
from recorded.crashes import Crashes
from recorded.faults import Fault, Faults
from recorded.partitions import Partitions
from recorded.traffic import Shape


class Transfers(Partitions, Crashes):
    OUTCOMES = {"OK"}
    COUNTERS = Faults.COUNTERS | {"weir_owner_transactions_total", "weir_owner_lock_waits_total"}
    SHAPE = Shape(pause_s=0.004, has_bank=True)
    DUMPS = True

    def _faults(self, ack: str) -> list[Fault]:
        self._ack = ack
        more = [self.stutter, self.flap, self.cut_owner_from_peers, self.freeze_quorum,
                self.down_and_up, self.empty_disk] if self.THOROUGH else []
        if ack == "memory":  # Otherwise two copies cannot commit without etcd.
            more.append(self.split_brain)
        return [self.kill_owner, self.freeze_bank_owner, self.deafen_owner, self.kill_one_of_each,
                self.kill_amid_moves, *more]

    def freeze_bank_owner(self) -> None:
        """It wakes with transfers under way that its successors have since settled."""
        with self._frozen(self._owner()):
            self._traffic.wait_for_service()

    def _busy_range(self) -> Any:
        return self._range(self._chance.choice(Bank.AREAS))

    def _admin_commands(self) -> list[tuple[str, ...]]:
        keys = [f"{self._chance.choice(Bank.AREAS)}/{{{self._chance.choice('12j')}"
                for _ in range(5)]
        return [words for key in keys
                for words in [("split", key), ("move", key, self._any("compute"))]]
