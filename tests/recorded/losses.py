"""Two disks of a range are wiped around its split, and the loss is then accepted."""

import re

from recorded.crashes import remove
from recorded.faults import Faults
from recorded.workloads import Chain, Groups
from waiting import wait_until

REOPENED = re.compile(r'^Reopened the range from (?:the start|"(.*?)") to (?:the end|"(.*?)")\. ',
                      re.MULTILINE)
DRAWS_PER_LAYOUT = 200


class Losses(Faults):
    FLAGS = {"memory": 5}

    def wipe_two_disks(self) -> None:
        """The third copy dies about the time of the split, and so lacks both parts' last writes."""
        key, first, second, third = wait_until(self._choose_victims, 120)
        if self._chance.random() < 0.3:
            self._cluster.kill(third)
            self._cluster.run("split", key)
        else:
            with self._frozen(second):
                self._cluster.run("split", key)
                self._cluster.kill(third)
        self._traffic.wait_for_service()
        owners = self._chance.choice([[], [self._range(key)["owner"]], self._names("compute")])
        with self._dead(first, second, *owners):
            for name in (first, second):
                remove(self._cluster.node(name)["data_dir"])
            self._cluster.start(third)
        wait_until(lambda: any("may have lost acknowledged writes" in problem["cause"]
                               for problem in self._cluster.status()["problems"]))

    def accept_loss(self) -> list[tuple[bytes, bytes]]:
        """Returns the bounds of the ranges that were listed."""
        listed: list[tuple[bytes, bytes]] = []

        def recovered() -> bool:
            report = self._cluster.run("recover", "--accept-loss", check=False).stdout
            print(report)
            listed.extend((start.encode(), end.encode() or b"\xff")
                          for start, end in REOPENED.findall(report))
            return bool(self._cluster.status()["healthy"])

        wait_until(recovered, pause=1)
        return listed

    def _choose_victims(self) -> list[str]:
        """A key and its copies' nodes, if another key has only one copy on those."""
        keys = [*(prefix + "{00001}" for prefix in Groups.PREFIXES),
                *(link + "/1" for link in Chain.LINKS)]
        for _ in range(DRAWS_PER_LAYOUT):
            key, spared = self._chance.sample(keys, 2)
            victims = self._chance.sample(self._range(key)["replicas"], 3)
            if len({*victims} & {*self._range(spared)["replicas"]}) == 1:
                return [key, *victims]
        # The planner may have settled on a layout that has no such keys.
        for command in ("drain", "undrain"):
            self._cluster.run("node", command, victims[0])
        return []
