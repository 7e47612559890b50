"""Changes of the feed that stay short of copies. See docs/known-issues.md."""

import os

from admin import write
from cluster import LONG_LEASE
from open_bugs import open_bug, promise
from recorded.damage import flip
from test_feed_copies import OLD_NODES, covers, replace_disk, stored_changes, stored_positions
from waiting import wait_until


def feed_files(cluster, name):
    """Those of one stream are in its order."""
    return sorted((cluster.dir / cluster.node(name)["data_dir"]).rglob("feed1-*"))


def comes_true(condition):
    try:
        return wait_until(condition, timeout=10)
    except AssertionError:
        return False


@open_bug("nothing copies the log that a replica has skipped", race=True)
def test_a_replica_that_was_far_behind_gets_the_log_that_it_skipped(new_cluster):
    cluster = new_cluster
    cluster.up(compute=1, **LONG_LEASE)
    stored_changes(cluster)
    cluster.run("status", "--wait")
    cluster.kill("memory-2")
    for _ in range(20):
        write(cluster.patient(), {b"z%d" % index: os.urandom(500_000) for index in range(10)})
    files = stored_positions(cluster, "memory-0")
    cluster.start("memory-2")
    cluster.run("status", "--wait")
    promise(comes_true(lambda: covers(stored_positions(cluster, "memory-2"), files[0][0],
                                      files[len(files) // 2][1])),
            "those changes have two copies")


@open_bug("the scrub does not read the feed's files")
def test_the_scrub_finds_damage_in_the_feeds_files(new_cluster):
    cluster = new_cluster
    cluster.up(compute=1, memory_args="--scrub-period=1s", **LONG_LEASE)
    stored_changes(cluster)
    file = feed_files(cluster, "memory-0")[0]
    flip(file, 0)
    damaged = file.read_bytes()

    def passes():
        return cluster.metrics("memory-0")["weir_store_scrub_passes_total"]

    before = passes()
    wait_until(lambda: passes() >= before + 3)
    promise(not file.exists() or file.read_bytes() != damaged, "the damage stays")


@open_bug("the status does not name the feed's files whose repair gave up", race=True)
def test_the_status_names_files_of_the_feed_that_have_too_few_copies(new_cluster):
    cluster = new_cluster
    cluster.up(compute=1, **LONG_LEASE)
    stored_changes(cluster)
    first_file = stored_positions(cluster, "memory-1")[0]
    for name in OLD_NODES[1:]:
        flip(feed_files(cluster, name)[0], 0)
    replace_disk(cluster, "memory-0")
    cluster.run("status", "--wait")
    promise(covers(stored_positions(cluster, "memory-0"), *first_file)
            or "feed" in str(cluster.status()["problems"]), "the status is silent")
