"""Lookups that need a disk which cannot keep up."""

import os
import random
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

import pytest

from cluster import wait_until
from patience import pipelined
from preload import preload
from test_storage import total


def cold_rows(cluster, folder, reads_per_second):
    """Starts the cluster, and gives one range more than the pools can hold."""
    with mock.patch.dict(os.environ, WEIR_TEST_READ_RATE=str(reads_per_second)):
        preload("slow_disk", folder)
        cluster.up(pool_size="16MiB", memory_lanes=1)
    chance = random.Random(7)
    rows = {b"{one}%d" % i: chance.randbytes(10_000) for i in range(2500)}
    pipelined(cluster.redis(), [("SET", *row) for row in rows.items()])
    return rows


def skip_without_asynchronous_reads(cluster):
    # The lookups that come before a file has been opened always need a thread.
    if total(cluster, "memory", "weir_replica_threaded_lookups_total") > 30_000:
        pytest.skip("this file system has no asynchronous reads")


def test_a_replica_whose_disk_is_behind_leaves_cold_lookups_to_another(new_cluster, tmp_path):
    rows = cold_rows(new_cluster, tmp_path, reads_per_second=1000)
    client, chance = new_cluster.redis(), random.Random(7)

    def declined():
        keys = chance.sample(list(rows), 1000)
        assert pipelined(client, [("GET", key) for key in keys]) == [rows[key] for key in keys]
        skip_without_asynchronous_reads(new_cluster)
        return total(new_cluster, "memory", "weir_replica_declined_lookups_total")

    assert wait_until(declined)


def test_lookups_that_no_disk_has_room_for_are_refused_with_that_cause(new_cluster, tmp_path):
    rows = cold_rows(new_cluster, tmp_path, reads_per_second=20)

    def errors_of_a_flood(client):
        pipe = client.pipeline(transaction=False)
        for key in rows:
            pipe.exists(key)
        return {str(reply) for reply in pipe.execute(raise_on_error=False) if reply != 1}

    def refused():
        with ThreadPoolExecutor(8) as pool:
            errors = set().union(*pool.map(errors_of_a_flood,
                                           [new_cluster.redis() for _ in range(8)]))
        assert all(error.startswith("BUSY") for error in errors)
        skip_without_asynchronous_reads(new_cluster)
        return "BUSY too many reads wait for the disk" in errors

    assert wait_until(refused, timeout=300)
