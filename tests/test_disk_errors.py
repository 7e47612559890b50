"""What real memory nodes make of each error that the operating system gives for a file."""

import errno
import os
import signal
from unittest import mock

import pytest
import redis

from patience import pipelined
from preload import preload
from test_damage import (DAMAGED, GAPS, NODES, REPAIRS, crash_with_unflushed_writes, damage, files,
                         holding, load, value_of)
from test_storage import everything
from waiting import wait_until

SECTOR_SIZE = 4096
POSTPONED = "weir_replica_jobs_postponed_total"


@pytest.fixture
def cluster(new_cluster, tmp_path):
    """Not started yet."""
    with mock.patch.dict(os.environ):
        preload("failing_disk", tmp_path)
        yield new_cluster


def bad_sector(error):
    def harm(path, share):
        with open(path, "r+b") as file:
            file.seek(int(path.stat().st_size * share) // SECTOR_SIZE * SECTOR_SIZE)
            file.write(b"BAD SECTOR %d " % error)
    return harm


def fail_opens(cluster, error, text):
    (cluster.dir / "fail-opens").write_text(f"{error} {text}")
    return cluster.dir / "fail-opens"


def log(cluster, name):
    return (cluster.dir / cluster.node(name)["log"]).read_text()


def expect_repair(cluster, name, path, error):
    wait_until(lambda: cluster.metrics(name)[REPAIRS] and not path.exists())
    assert f"{path.name} is damaged" in log(cluster, name)
    assert os.strerror(error) in log(cluster, name)
    assert cluster.metrics(name)[POSTPONED] == 0


def test_the_scrub_repairs_bad_sectors(cluster):
    model = load(cluster, memory_args="--poison --scrub-period=1s")
    errors = dict(zip(NODES, [errno.ENODATA, errno.EILSEQ, errno.EUCLEAN]))
    paths = {name: damage(cluster, name, 300 + 1200 * index, bad_sector(errors[name]))[0]
             for index, name in enumerate(NODES)}
    for name in NODES:
        expect_repair(cluster, name, paths[name], errors[name])
    assert everything(cluster.redis()) == model


@pytest.mark.parametrize("read", ["lookup", "scan"])
def test_a_read_finds_bad_sectors(cluster, read):
    model = load(cluster)
    cluster.down()
    paths = {name: damage(cluster, name, 300 + 1200 * index, bad_sector(errno.ENODATA))[0]
             for index, name in enumerate(NODES)}
    cluster.up()

    # A replica that is late or still rejoining passes reads on, so one round may miss all three.
    def read_all():
        if read == "lookup":
            assert cluster.patient().mget(list(model)) == list(model.values())
        else:
            assert everything(cluster.redis()) == model
        return [name for name in NODES if cluster.metrics(name)[DAMAGED]]

    name = wait_until(read_all)[0]
    expect_repair(cluster, name, paths[name], errno.ENODATA)


def test_a_scan_passes_bad_sectors_of_all_copies_within_one_page(cluster):
    model = load(cluster)
    cluster.down()
    for index, name in enumerate(NODES):
        damage(cluster, name, 300 + 100 * index, bad_sector(errno.ENODATA))
    cluster.up()
    assert everything(cluster.redis()) == model


def test_a_merge_finds_a_bad_sector(cluster):
    model = load(cluster)
    cluster.down()
    path, _ = damage(cluster, "memory-1", 1500, bad_sector(errno.EILSEQ))
    cluster.up()

    # All of them. A file that is only half dead may never be the best one to merge.
    def overwrite_its_neighbours():
        pipelined(cluster.redis(), [("SET", key, value) for key, value in model.items()
                                    if value != value_of(1500)])
        return cluster.metrics("memory-1")[DAMAGED] or cluster.metrics("memory-1")[POSTPONED]

    wait_until(overwrite_its_neighbours)
    assert cluster.metrics("memory-1")[POSTPONED] == 0
    expect_repair(cluster, "memory-1", path, errno.EILSEQ)


def test_a_copy_finds_a_bad_sector_in_its_source(cluster):
    model = load(cluster)
    cluster.down()
    for index, name in enumerate(NODES[:2]):
        damage(cluster, name, 300 + 1200 * index, bad_sector(errno.EBADMSG))
    for path in files(cluster, "memory-2", "*/*"):
        path.unlink()
    cluster.up()
    cluster.wait_healthy()
    assert any(cluster.metrics(name)[REPAIRS] for name in NODES[:2])
    assert holding(cluster, "memory-2", value_of(300)) and everything(cluster.redis()) == model


def test_a_node_starts_with_bad_sectors_in_its_small_files_and_an_index(cluster):
    model = load(cluster)
    cluster.kill("memory-1", signal.SIGTERM)
    for pattern in ["files/range-?[!o]*", "journal/extent", "node-identity"]:
        bad_sector(errno.ENODATA)(files(cluster, "memory-1", pattern)[0], 0)
    [(path, _)] = holding(cluster, "memory-1", value_of(1500))
    bad_sector(errno.ENODATA)(path, 0.9999)
    cluster.start("memory-1")
    expect_repair(cluster, "memory-1", path, errno.ENODATA)
    assert everything(cluster.redis()) == model


@pytest.mark.parametrize("place", ["sector", "inode"])
def test_an_unreadable_journal_is_a_gap(cluster, place):
    model, places = crash_with_unflushed_writes(cluster)
    if place == "sector":
        bad_sector(errno.ENODATA)(*places["memory-0"])
    else:
        fail_opens(cluster, errno.EUCLEAN, f"memory-0/journal/{places['memory-0'][0].name}")
    cluster.up()
    assert [cluster.metrics(name)[GAPS] for name in NODES] == [1, 0, 0]
    assert everything(cluster.redis()) == model


def test_a_file_that_is_too_damaged_to_open_is_repaired(cluster):
    load(cluster, memory_args="--poison --scrub-period=1s")
    [(path, _)] = holding(cluster, "memory-1", value_of(1500))
    fail_opens(cluster, errno.EBADMSG, f"memory-1/files/{path.name}")
    expect_repair(cluster, "memory-1", path, errno.EBADMSG)


@pytest.mark.parametrize("error", [errno.EMFILE, errno.ENOMEM], ids=errno.errorcode.get)
def test_a_shortage_is_neither_damage_nor_a_full_disk(cluster, error):
    model = load(cluster, memory_args="--poison --scrub-period=1s")
    failing = fail_opens(cluster, error, "memory-1/")
    later = {b"row/%05d" % number: value_of(number) for number in range(4000, 5000)}
    pipelined(cluster.redis(), [("SET", *row) for row in later.items()])
    wait_until(lambda: "will try again" in log(cluster, "memory-1"))
    assert cluster.metrics("memory-1")[POSTPONED] == 0
    failing.unlink()
    wait_until(lambda: holding(cluster, "memory-1", value_of(4200)))
    cluster.wait_healthy()
    assert cluster.metrics("memory-1")[DAMAGED] == 0
    assert everything(cluster.redis()) == model | later

    cluster.kill("memory-1", signal.SIGTERM)
    fail_opens(cluster, error, "memory-1/files/")
    told = cluster.run("local", "start", "memory-1", check=False).stderr
    assert os.strerror(error) in told and "Free a few" not in told


def test_a_stop_under_ack_memory_waits_until_the_journal_has_room(cluster):
    def stalled():
        cluster.patient().set("key", bytes(100_000))
        return cluster.metrics("memory-0")["weir_journal_stalls_total"] > 0

    cluster.up(compute=1, ack="memory")
    # If its extent could not be saved either, the node would refuse the writes that fill its files.
    failing = fail_opens(cluster, errno.ENOSPC, "memory-0/journal/journal-")
    try:
        wait_until(stalled, pause=0)
        os.kill(cluster.node("memory-0")["pid"], signal.SIGTERM)
        wait_until(lambda: "waits for room" in log(cluster, "memory-0")
                   or not cluster.running("memory-0"))
    finally:
        failing.unlink()
    wait_until(lambda: not cluster.running("memory-0"))
    cluster.start("memory-0")
    assert cluster.metrics("memory-0")["weir_replica_losses_noticed_total"] == 0


def test_a_read_that_every_node_lacks_the_memory_for_is_refused_as_busy(cluster):
    load(cluster)
    cluster.down()
    for name in NODES:
        damage(cluster, name, 1500, bad_sector(errno.ENOMEM))
    cluster.up()
    cluster.wait_healthy()
    with pytest.raises(redis.ResponseError, match="^BUSY"):
        cluster.redis().get("row/01500")
    assert not any(cluster.metrics(name)[DAMAGED] for name in NODES)
