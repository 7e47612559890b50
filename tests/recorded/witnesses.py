"""A copy is away in a cluster of five, so its ranges commit through their witnesses."""

import subprocess

from recorded.crashes import remove
from recorded.faults import Fault, Faults
from waiting import wait_until


class Witnesses(Faults):
    FLAGS = {"memory": 5, "compute_args": "--fixed-replicas --replace-after=1h"}
    COUNTERS = Faults.COUNTERS | {"weir_witness_notes_total", "weir_owner_witness_changes_total"}

    def _faults(self, ack: str) -> list[Fault]:
        return [self.lose_etcd_and_a_copy, self.freeze_a_witness_beside_dead, self.wipe_a_witness,
                self.put_a_witness_back, self.change_witnesses_amid_fail_over,
                self.lose_a_witness_after_power_cut]

    def lose_etcd_and_a_copy(self) -> None:
        """And then the owner."""
        member, _ = self._member_and_witness()
        owner = self._owner()
        self._kill_at_once("etcd-0", member)
        self._traffic.wait_for_service()
        with self._dead(owner):
            self._traffic.wait_for_service()
            self._cluster.start("etcd-0")
        self._cluster.start(member)

    def freeze_a_witness_beside_dead(self) -> None:
        member, witness = self._member_and_witness()
        with self._dead(member), self._frozen(witness):
            self._traffic.wait_for_service()

    def wipe_a_witness(self) -> None:
        member, witness = self._member_and_witness()
        with self._frozen(member):
            self._traffic.wait_for_service()
            with self._dead(witness, self._any("compute")):
                remove(self._cluster.node(witness)["data_dir"])
            self._traffic.wait_for_service()

    def put_a_witness_back(self) -> None:
        member, witness = self._member_and_witness()
        disk, copy = self._cluster.node(witness)["data_dir"], self._cluster.dir / "memory-copy"
        with self._dead(witness):
            subprocess.run(["cp", "-a", disk, copy], check=True)
        with self._frozen(member):
            self._traffic.wait_for_service()
            with self._dead(witness):
                remove(disk)
                copy.rename(disk)
            self._traffic.wait_for_service()

    def change_witnesses_amid_fail_over(self) -> None:
        member, witness = self._member_and_witness()
        owner = self._owner()

        def changes() -> float:
            return self._cluster.metrics(owner)["weir_owner_witness_changes_total"]

        before = changes()
        with self._dead(member, witness):
            wait_until(lambda: changes() > before)
            with self._dead(owner):
                self._traffic.wait_for_service()

    def lose_a_witness_after_power_cut(self) -> None:
        """The operator is wrong: it comes back."""
        _, witness = self._member_and_witness()
        self._kill_at_once(*self._names(""))
        for name in self._names(""):
            if name != witness:
                self._cluster.start(name)
        wait_until(lambda: any(f"node lost {witness}" in problem["remedy"]
                               for problem in self._cluster.status()["problems"]))
        self._cluster.run("node", "lost", witness)
        self._traffic.wait_for_service()
        self._cluster.start(witness)

    def _member_and_witness(self) -> tuple[str, str]:
        """Once every range has two. All ranges have the same members, as no copy moves."""
        wait_until(lambda: all(len(entry["witnesses"]) == 2
                               for entry in self._cluster.status()["ranges"]))
        entry = self._busy_range()
        return self._chance.choice(entry["replicas"]), self._chance.choice(entry["witnesses"])
