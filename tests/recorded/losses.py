"""Two disks of a range are wiped around its split, and the loss is then accepted."""

import itertools
import re

from recorded.crashes import remove
from recorded.faults import Faults
from recorded.traffic import Shape
from recorded.workloads import Chain, Groups
from waiting import wait_until

REOPENED = re.compile(r'^Reopened the range from (?:the start|"(.*?)") to (?:the end|"(.*?)")\. ',
                      re.MULTILINE)
LAYOUTS_MAX = 20


class Losses(Faults):
    FLAGS = {"memory": 5}
    SHAPE = Shape(links_groups=False)  # A recovery may cut a transaction, and so touch other keys.

    def wipe_two_disks(self) -> None:
        """The third copy dies about the time of the split, and so lacks both parts' last writes."""
        key, first, second, third = self._choose_victims()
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
            done = self._cluster.run("recover", "--accept-loss", check=False)
            report = done.stdout
            if "from before a split or a join" in done.stderr:
                more = self._cluster.run("recover", "--accept-loss", "--no-unlisted-nodes",
                                         check=False).stdout
                assert "from the time of a join" in more or not REOPENED.search(more), more
                report += more
            print(report)
            listed.extend((start.encode(), end.encode() or b"\xff")
                          for start, end in REOPENED.findall(report))
            return bool(self._cluster.status()["healthy"])

        wait_until(recovered, pause=1)
        return listed

    def _choose_victims(self) -> list[str]:
        """A key and its copies' nodes, such that another key has only one copy on those."""
        keys = [*(prefix + "{00001}" for prefix in Groups.PREFIXES),
                *(link + "/1" for link in Chain.LINKS)]
        for _ in range(LAYOUTS_MAX):
            nodes = {key: self._range(key)["replicas"] for key in keys}
            fitting = [key for key, spared in itertools.permutations(keys, 2)
                       if len(nodes[key]) == 3 and len({*nodes[key]} & {*nodes[spared]}) == 1]
            if fitting:
                key = self._chance.choice(fitting)
                return [key, *self._chance.sample(nodes[key], 3)]
            self._change_layout()
        raise AssertionError(f"no two ranges share just one node: {nodes}")

    def _change_layout(self) -> None:
        """On four nodes any two ranges share two, so the drained one must get copies again."""
        name = self._any("memory")
        for command in ("drain", "undrain"):
            self._cluster.run("node", command, name)

        def has_copies_again() -> bool:
            ranges = self._cluster.status()["ranges"]
            return 3 * sum(name in entry["replicas"] for entry in ranges) >= len(ranges)

        wait_until(has_copies_again, 120)
