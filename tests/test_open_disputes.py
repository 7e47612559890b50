"""Known issues of keys on which copies differ."""

import signal
import time

import redis

from admin import write
from journal_folders import freeze
from open_bugs import open_bug, promise
from test_differing_copies import RIGHT, flip_bits
from waiting import wait_until


@open_bug("a DEL must say whether its key was there, which is what the copies dispute", race=True)
def test_a_key_that_only_one_of_two_copies_has_can_be_deleted(new_cluster):
    cluster = new_cluster
    cluster.up(compute=1, memory_args="--scrub-period=4s")
    cluster.kill("memory-2", signal.SIGTERM)
    cluster.patient().set(RIGHT, "value")
    freeze(cluster, "memory-0")
    flip_bits(cluster.node("memory-0")["pid"])
    cluster.kill("memory-0", signal.SIGCONT)
    end = time.monotonic() + 20  # A flush may have taken the row out of memory before that.
    wait_until(lambda: "differ" in str(cluster.status()["problems"]) or time.monotonic() > end)
    try:
        cluster.patient().delete(RIGHT)
    except redis.ResponseError as error:
        promise("could not be read" not in str(error), error)
        raise


@open_bug("a lookup asks one copy, and rows in memory have no checksums", race=True)
def test_a_copy_with_flipped_bits_answers_no_lookup_before_the_scrub(new_cluster):
    cluster = new_cluster
    cluster.up(compute=1)
    for name in "memory-0", "memory-1", "memory-2":  # An owner may prefer any of them.
        rows = {f"{name}/{number}".encode(): RIGHT for number in range(200)}
        write(cluster.patient(), rows)
        freeze(cluster, name)
        flip_bits(cluster.node(name)["pid"])
        cluster.kill(name, signal.SIGCONT)
        client = cluster.patient()
        values = {client.get(key) for _ in range(10) for key in rows}
        promise(values == {RIGHT}, values)
