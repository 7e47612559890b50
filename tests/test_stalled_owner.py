"""Old disks that only their range's owner can notice, while it stands still."""

import signal

from admin import owner_of
from test_old_disks import NAMES, copy_disks, overwrite_and_crash, start_on_old_disk
from test_two_old_disks import outcome
from waiting import wait_until


def test_old_disks_are_noticed_although_their_owner_stalls(cluster, tmp_path):
    def has_been_judged():
        other = "compute-1" if owner == "compute-0" else "compute-0"
        return (f"only {owner}, which is silent" in (cluster.dir / f"logs/{other}.log").read_text()
                or owner_of(cluster.status(), b"key") == other)

    cluster.patient().set("key", "old")
    copy_disks(cluster, tmp_path)
    owner = wait_until(lambda: owner_of(cluster.status(), b"key"))
    overwrite_and_crash(cluster, [b"key"])
    cluster.kill(owner, signal.SIGSTOP)
    try:
        for name in NAMES:
            start_on_old_disk(cluster, tmp_path, name)
        wait_until(has_been_judged)
    finally:
        cluster.kill(owner, signal.SIGCONT)
    assert wait_until(lambda: outcome(cluster)) == "closed"
