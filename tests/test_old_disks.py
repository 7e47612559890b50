"""Memory nodes that come back on old copies of their disks, which only an owner can notice."""

import re
import shutil
import signal

import pytest
import redis

from admin import call_etcd, everything, fill_four_ranges, write
from closures import wait_until_closed
from waiting import wait_until

NAMES = ["memory-0", "memory-1", "memory-2"]

# These are about the owner's own take-over. For another node's, see test_stalled_owner.py.
pytestmark = pytest.mark.long_lease


def copy_disks(cluster, folder):
    cluster.wait_healthy()
    for name in NAMES:
        cluster.kill(name, signal.SIGTERM)
        shutil.copytree(cluster.node(name)["data_dir"], folder / name)
        cluster.start(name)
        cluster.wait_healthy()


def overwrite_and_crash(cluster, rows):
    write(cluster.redis(), dict.fromkeys(rows, b"new"))
    for name in filter(cluster.running, NAMES):
        cluster.kill(name)
    call_etcd(cluster, "deleterange", "journals")  # Or the nodes might notice by themselves.


def start_on_old_disk(cluster, folder, name):
    shutil.rmtree(cluster.node(name)["data_dir"])
    shutil.move(folder / name, cluster.node(name)["data_dir"])
    cluster.start(name)


def check_closed_until_recovered(cluster, rows):
    wait_until_closed(cluster, "may have lost acknowledged writes")

    # The replicas remember, when no compute node does.
    for name in ("compute-0", "compute-1"):
        cluster.kill(name)
        cluster.start(name)
    with pytest.raises(redis.ResponseError, match="BUSY"):
        cluster.redis().get("a0")
    wait_until_closed(cluster, "may have lost acknowledged writes")
    assert cluster.run("recover", "--accept-loss").stdout.count("Reopened") == 4
    cluster.wait_healthy()
    assert everything(cluster.redis()) == rows


def test_an_owner_notices_that_old_disks_lack_what_it_committed(cluster, tmp_path):
    rows = fill_four_ranges(cluster)
    copy_disks(cluster, tmp_path)
    overwrite_and_crash(cluster, rows)
    for name in NAMES:
        start_on_old_disk(cluster, tmp_path, name)
    check_closed_until_recovered(cluster, rows)


def test_an_owner_waits_for_the_last_disk_when_the_first_only_lagged(cluster, tmp_path):
    def patience_has_run_out():
        logs = (log.read_text() for log in cluster.dir.glob("logs/compute-*.log"))
        return len(set(re.findall(r"range (\w+): the range cannot be taken", "".join(logs)))) == 4

    rows = fill_four_ranges(cluster)
    copy_disks(cluster, tmp_path)
    cluster.kill("memory-0")
    overwrite_and_crash(cluster, rows)
    for name in NAMES[:2]:
        start_on_old_disk(cluster, tmp_path, name)
    wait_until(patience_has_run_out)
    start_on_old_disk(cluster, tmp_path, NAMES[2])
    check_closed_until_recovered(cluster, rows)
