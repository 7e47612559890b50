"""Checkpoints of which both copies are damaged, and that no owner will ever fill again."""

import shutil
import signal

import pytest

from admin import everything, write
from recorded.damage import flip
from test_damage import files
from waiting import wait_until

NODE = "memory-0"
DAMAGED = "weir_store_damaged_checkpoints_total"
DISCARDS = "weir_replica_discards_total"


def checkpoints(cluster):
    return set(files(cluster, NODE, "files/range-*" + "[0-9a-f]" * 16))


def split_off_a_range(cluster):
    """Returns its checkpoints. Unlike the first range, it cannot be made anew from the journal."""
    wait_until(lambda: len(checkpoints(cluster)) == 2)
    lower = checkpoints(cluster)
    cluster.run("split", "m")
    wait_until(lambda: len(checkpoints(cluster)) == 4)
    return checkpoints(cluster) - lower


def join_it(cluster):
    cluster.patient().delete("m")
    wait_until(lambda: cluster.metrics(NODE)[DISCARDS] >= 1)


def drain_the_node(cluster):
    cluster.run("local", "add", "memory")
    cluster.run("node", "drain", NODE)
    wait_until(lambda: cluster.metrics(NODE)[DISCARDS] >= 2)


@pytest.mark.parametrize("leave", [join_it, drain_the_node])
def test_unlisted_files_go_though_a_tombstone_is_lost(new_cluster, leave):
    cluster = new_cluster
    cluster.up(compute=1, compute_lanes=1)
    write(cluster.redis(), {b"a": b"kept", b"m": b"may be erased"})
    tombstone = split_off_a_range(cluster)
    leave(cluster)
    rows = everything(cluster.redis())
    cluster.kill(NODE, signal.SIGTERM)
    for path in tombstone:
        flip(path, 0.01)
    stray = shutil.copy(path, path.with_name("sorted-0000000000ffffff"))
    cluster.start(NODE)
    assert cluster.metrics(NODE)[DAMAGED] == 2
    wait_until(lambda: not stray.exists())

    cluster.kill(NODE, signal.SIGTERM)
    cluster.start(NODE)
    assert cluster.metrics(NODE)[DAMAGED] == 0
    cluster.wait_healthy()
    assert everything(cluster.redis()) == rows
