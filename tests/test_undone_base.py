"""A base is being copied when the cluster goes back to an earlier copy of itself."""

import contextlib
import itertools
import os
import shutil

import pytest

from admin import differences, everything, write
from continuous import Backup
from test_continuous_backup import restored
from waiting import wait_until

AREAS = "abcd"


@contextlib.contextmanager
def killed_afterwards(backup, *flags):
    backup.start(*flags)
    try:
        yield
    finally:
        backup.kill()


def victims_that_spare_the_first_range(cluster):
    """Two memory nodes without which some other range is out of service."""
    first, *others = (set(one["replicas"]) for one in cluster.status()["ranges"])
    return next((pair for other in others for pair in itertools.combinations(other, 2)
                 if len(first) == len(other) == 3 and not first.issuperset(pair)), None)


def take_points_aside(cluster, folder, aside):
    """Later ones, as another share takes them. Returns their names."""
    before = set(folder.glob("*")) | set(folder.glob("points/*"))
    with Backup(cluster, folder, "--start=z", name="other").running() as other:
        other.next_point("--start=z")
    aside.mkdir()
    for path in (set(folder.glob("*")) | set(folder.glob("points/*"))) - before:
        path.rename(aside / path.name)
    return sorted(path.name for path in aside.glob("after-*"))


@pytest.mark.parametrize("a_point_shows_late", [False, True])
def test_a_base_keeps_no_row_of_a_history_that_had_no_point(new_cluster, tmp_path,
                                                            a_point_shows_late):
    cluster, folder, copy = new_cluster, tmp_path / "backup", tmp_path / "copy"
    cluster.up(compute=1, memory=4)
    write(cluster.redis(), {f"{area}{number:02}".encode(): os.urandom(60_000)
                            for area in AREAS for number in range(50)})
    for area in AREAS[1:]:
        cluster.run("split", area)
    wait_until(lambda: victims_that_spare_the_first_range(cluster))
    backup = Backup(cluster, folder)
    with killed_afterwards(backup, "--rate=1kB", "--jobs=1"):
        wait_until(lambda: any(folder.glob("*/progress")))
    aside = tmp_path / "aside"
    late_points = take_points_aside(cluster, folder, aside) if a_point_shows_late else []
    cluster.down()
    shutil.copytree(cluster.dir, copy)

    cluster.up()
    cluster.patient().set("az", "undone")
    for name in wait_until(lambda: victims_that_spare_the_first_range(cluster)):
        cluster.kill(name)
    with killed_afterwards(backup, "--jobs=16"):
        wait_until(lambda: backup.said("carrying on"))
        # They are of the history before the copy, and so say nothing of this one.
        for name in late_points:
            (aside / name).rename(folder / "points" / name)
        # It finishes only if a copy has moved just then.
        wait_until(lambda: backup.said("could not take a point|the base is finished"))
    cluster.down()
    shutil.rmtree(cluster.dir)
    shutil.move(copy, cluster.dir)

    cluster.up()
    with backup.running():
        backup.next_point()
    rows = everything(cluster.redis())
    assert not differences(restored(cluster, folder), rows)
