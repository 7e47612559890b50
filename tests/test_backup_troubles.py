"""A backup outlasts trouble that passes, and leaves no gap for it."""

import re
import shutil
import signal

import pytest

from cluster import weir
from continuous import Backup, last_point
from test_backup_verdicts import fast_clock
from waiting import wait_until

pytestmark = pytest.mark.long_lease


def test_a_read_that_fails_leaves_no_gap(cluster, tmp_path):
    folder = tmp_path / "backup"
    with Backup(cluster, folder).running() as backup:
        backup.next_point()
        base, = folder.glob("keys-*/*/base")
        kept, link = tmp_path / "kept", tmp_path / "link"
        kept.hardlink_to(base)
        # No process has memory at the address 0, so each read gives EIO.
        link.symlink_to("/proc/self/mem")
        link.rename(base)
        wait_until(lambda: len(backup.said("starting a new base")) == 2)
        kept.rename(base)
        point = backup.next_point()
    # The first base alone leads to the later points.
    first, second = sorted(folder.glob("keys-*/*/base"))
    second.unlink()
    assert first == base and last_point(folder, "--until=2100-01-01T00:00:00Z") >= point


@pytest.mark.injects_faults
def test_it_waits_for_etcd_and_ignores_sighup(cluster, tmp_path):
    backup = Backup(cluster, tmp_path / "backup", "--keep=1M", by_etcd=True)
    cluster.kill("etcd-0")
    with backup.running():
        wait_until(lambda: backup.said("could not read etcd"))
        backup.send_signal(signal.SIGHUP)
        cluster.start("etcd-0")
        backup.next_point()
        assert backup.said("no point of the last 1 ?min")


def test_points_rise_after_a_fast_clock_although_their_files_have_gone(cluster, tmp_path):
    backup = Backup(cluster, tmp_path / "backup")
    with fast_clock(tmp_path), backup.running():
        backup.next_point()
    ahead = last_point(backup.folder)
    shutil.rmtree(backup.folder / "points")
    with backup.running():
        wait_until(lambda: last_point(backup.folder) > ahead, pause=0.3)


def test_a_dump_takes_a_url_in_capitals_and_gives_its_time_as_until_takes_it(shared_cluster):
    url = shared_cluster.node("etcd-0")["address"].upper()
    assert re.search(r"as of [-\d]{10}T[:\d]{8}Z",
                     weir("dump", "/dev/null", "--etcd-endpoints", url).stderr)
