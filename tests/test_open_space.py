"""Open bugs: disk space is misjudged when values compress well."""

import contextlib
import itertools
import random
import time
from pathlib import Path

import pytest
import redis

from open_bugs import open_bug, promise
from patience import pipelined
from test_space import MIB
from waiting import wait_until

pytestmark = pytest.mark.long_lease

LIMIT = 16 * MIB
SMALL = {"compute": 1, "compute_lanes": 1, "memory_lanes": 1, "memory_args": ""}


def file_bytes(cluster):
    """The sorted files of the fullest memory node."""
    def size(path):
        with contextlib.suppress(FileNotFoundError):
            return path.stat().st_size
        return 0

    return max(sum(map(size, Path(node["data_dir"]).glob("files/sorted-*")))
               for node in cluster.nodes("memory"))


def comes_true(condition, seconds):
    deadline = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.05)
    return True


def notices():
    """Writes of one text after another to all riders.

    A flush holds copies of one text, which shrink. A merge puts different texts side by side.
    """
    chance = random.Random(1)
    for number in itertools.count():
        text = chance.randbytes(400)
        for first in range(0, 2000, 250):
            yield {f"{{inbox}}{rider:04}/{number:04}": text for rider in range(first, first + 250)}


def is_taken(client, rows):
    """Whether the disks have room for them. Other refusals are waited out."""
    def answer():
        try:
            return [client.mset(rows)]
        except redis.ResponseError as error:
            assert str(error).startswith(("BUSY", "UNKNOWN")), error
            return [False] if "disk" in str(error) else []

    return wait_until(answer)[0]


@open_bug("a merge whose output compresses worse than its input passes the disk limit")
def test_merges_that_unpack_data_stay_within_the_disk_limit(new_cluster):
    cluster = new_cluster
    cluster.up(**SMALL, disk_limit=2 * LIMIT, memtable_size="1MiB")
    client = cluster.redis()
    for rows in notices():
        if not is_taken(client, rows):
            break

    def passed():
        pipelined(client, [("RANGE", "{inbox}", "", "LIMIT", 20)] * 20)  # Scans bring merges on.
        return file_bytes(cluster) > 2 * LIMIT

    promise(not comes_true(passed, 60), "the files passed the limit")


@open_bug("garbage is weighed unpacked, so it is overlooked beside values that compress well")
def test_deleted_values_give_their_space_back_beside_compressible_ones(new_cluster):
    cluster, chance = new_cluster, random.Random(1)
    cluster.up(**SMALL, memtable_size="8MiB")
    trips = [f"{{trip}}{number:04}" for number in range(1000)]
    client = cluster.patient()
    for trip in trips:
        client.mset({trip + "photo": chance.randbytes(3000), trip + "track": bytes(100_000)})
    cluster.run("purge", "{trip}", "{trip}~")  # Puts all into files, with no garbage.
    before = file_bytes(cluster)
    pipelined(client, [("DEL", trip + "photo") for trip in trips])
    promise(comes_true(lambda: file_bytes(cluster) < before / 2, 20), "nothing was swept")


@open_bug("a copy counts as a quarter of its unpacked size, so a spare seems to lack room")
def test_an_empty_spare_takes_all_compressed_copies_of_a_lost_node(new_cluster):
    cluster = new_cluster
    cluster.up(**SMALL, disk_limit=LIMIT, memtable_size="4MiB")
    client = cluster.redis()
    for number in range(600):
        wait_until(lambda: is_taken(client, {f"map/{number:04}": bytes(500_000)}))
    cluster.run("local", "add", "memory")
    cluster.kill("memory-0")
    cluster.run("node", "lost", "memory-0", check=False)

    def settled():
        status = cluster.status()
        return (status["healthy"] or "node has room" in str(status["problems"])) and status

    status = wait_until(settled, timeout=300)
    promise(status["healthy"], status["problems"])
