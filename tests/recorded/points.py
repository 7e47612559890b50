"""A shared `weir backup` beside the recorded clients. Each sampled point becomes one read.

That read lasts from the point before to the point's own time. Bases follow each other closely, so
that the faults meet them too.
"""

import contextlib
import time
from dataclasses import dataclass
from datetime import datetime
from random import Random
from typing import Iterator

from cluster import Cluster
from continuous import Backup, rfc3339, time_after
from recorded.dumps import RECORDED, Dump
from recorded.history import Violation

INTERVALS = [[f"--end={RECORDED[0][1].decode()}"], [f"--start={RECORDED[1][0].decode()}"]]


@dataclass(eq=False)
class Point(Dump):
    time: float

    def load(self, empty: Cluster) -> None:
        for interval in INTERVALS:
            said = empty.run("restore", self.path, "--until", rfc3339(self.time), *interval).stderr
            if time_after("as of", said) != self.time:
                raise Violation(f"the point {rfc3339(self.time)} was not restored: {said}")


class Points:
    def __init__(self, cluster: Cluster, seed: int, sample_size: int) -> None:
        self._folder = cluster.dir / "backup"
        self._backups = [Backup(cluster, self._folder, "--base-period=5s", *interval,
                                name=f"backup-{number}")
                         for number, interval in enumerate(INTERVALS)]
        self._chance = Random(f"points {seed}")
        self._sample_size = sample_size
        self._first = self._last = 0.0

    @contextlib.contextmanager
    def running(self) -> Iterator[None]:
        low, high = self._backups
        with low.running(may_lag=True), high.running(may_lag=True):
            self._first = max(low.next_point(*INTERVALS[0]), high.next_point(*INTERVALS[1]))
            yield
            self._last = low.next_point(*INTERVALS[0])
            if gaps := low.said(".*EXPIRED.*") + high.said(".*EXPIRED.*"):
                raise Violation(f"the backup has a gap: {gaps}")

    def sample(self) -> list[Dump]:
        spans = sorted({tuple(datetime.strptime(part, "%Y-%m-%dT%H-%M-%S.%f%z").timestamp()
                              for part in path.name.removeprefix("changes-").split("_"))
                        for path in self._folder.glob("*/*/changes-*Z")})
        spans = [span for span in spans if self._first < span[1] <= self._last]
        print(f"{len(spans)} points, at most {max(b - a for a, b in spans):.1f} s apart")
        offset = time.time() - time.monotonic()
        chosen = self._chance.sample(spans, min(self._sample_size, len(spans)))
        # A point's time is rounded up to a millisecond.
        return [Point(1_000_000 + number, self._folder, before - offset - 0.001, own - offset, own)
                for number, (before, own) in enumerate(chosen)]
