"""Old disks that only their range's owner can notice, while it stands still."""

import signal

import pytest

from admin import owner_of
from test_old_disks import NAMES, copy_disks, overwrite_and_crash, start_on_old_disk
from test_two_old_disks import outcome
from waiting import wait_until


@pytest.mark.parametrize("other_saw_the_loss", [True, False])
def test_old_disks_are_noticed_although_their_owner_stalls(cluster, tmp_path, other_saw_the_loss):
    def has_been_judged():
        status = cluster.status()
        return (f"only {owner}, which is silent" in str(status["problems"])
                or owner_of(status, b"key") == other)

    cluster.patient().set("key", "old")
    copy_disks(cluster, tmp_path)
    owner = wait_until(lambda: owner_of(cluster.status(), b"key"))
    other = "compute-1" if owner == "compute-0" else "compute-0"
    overwrite_and_crash(cluster, [b"key"])
    cluster.kill(owner, signal.SIGSTOP)
    try:
        if not other_saw_the_loss:
            cluster.kill(other)
            cluster.start(other)
        for name in NAMES:
            start_on_old_disk(cluster, tmp_path, name)
        wait_until(has_been_judged)
    finally:
        cluster.kill(owner, signal.SIGCONT)
    assert wait_until(lambda: outcome(cluster)) == "closed"
