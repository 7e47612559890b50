"""A known issue of old disks, which only their ranges' owner could notice."""

import signal

from admin import owner_of
from open_bugs import open_bug, promise
from test_old_disks import NAMES, copy_disks, overwrite_and_crash, start_on_old_disk
from waiting import wait_until


@open_bug("no take-over asks the former owner what it had committed", race=True)
def test_old_disks_are_noticed_although_their_owner_stalls(cluster, tmp_path):
    def outcome():
        status = cluster.status()
        if "may have lost acknowledged writes" in str(status["problems"]):
            return "closed"
        return status["healthy"] and cluster.patient().get("key").decode()

    def has_been_judged():
        status = cluster.status()
        return owner_of(status, b"key") not in (None, owner) or "may have lost" in str(status)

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
    promise(wait_until(outcome) != "old", "the range is healthy without an acknowledged write")
