"""Damage to the files of real memory nodes, and its repair."""

import contextlib
import itertools
import os
import random
import shutil
import signal
import time
from pathlib import Path
from unittest import mock

import pytest
import redis

from cluster import wait_until
from patience import pipelined
from preload import preload
from recorded.damage import cut, flip
from test_storage import churn, everything

NODES = ["memory-0", "memory-1", "memory-2"]
REPAIRS = "weir_replica_repairs_total"
DAMAGED = "weir_store_damaged_files_total"
GAPS = "weir_replica_journal_gaps_total"


def scribble(path, share):
    with open(path, "r+b") as file:
        file.seek(int(path.stat().st_size * share))
        file.write(b"\xa5" * 8192)


def remove(path, _share):
    path.unlink()


def files(cluster, name, pattern):
    return sorted(Path(cluster.node(name)["data_dir"]).glob(pattern))


def holding(cluster, name, text):
    """The node's sorted files that hold the text, each with the share of it that comes before."""
    contents = {}
    for path in files(cluster, name, "files/sorted-*"):
        with contextlib.suppress(FileNotFoundError):  # A merge has just replaced it.
            contents[path] = path.read_bytes()
    return [(path, (data.index(text) + 0.5) / len(data))
            for path, data in contents.items() if text in data]


def value_of(number, size=1000):
    """It does not compress, so it can be found in a file."""
    return b"<value %05d>" % number + random.Random(number).randbytes(size)


def damage(cluster, name, number, harm):
    """Harms the node's sorted file at a value. Returns the place."""
    [place] = holding(cluster, name, value_of(number))
    harm(*place)
    return place


def settle(cluster):
    """Waits until no node flushes or merges any more."""
    def listing():
        return [files(cluster, name, "files/sorted-*") for name in NODES]

    def unchanged():
        before = listing()
        time.sleep(0.5)
        # On a busy machine, a merge may go that long without making a file.
        return listing() == before and all(before) and not any(
            node.get("debt_bytes") for node in cluster.status()["nodes"])

    wait_until(unchanged)


def load(cluster, **flags):
    """Starts a cluster, and writes ascending keys, of which the first 3000 are then in files."""
    # With one lane no range is split for load, so each value lies in exactly one file.
    cluster.up(compute=1, compute_lanes=1, **flags)
    model = {b"row/%05d" % number: value_of(number) for number in range(4000)}
    rows = list(model.items())
    for first in range(0, len(rows), 100):
        pipelined(cluster.redis(), [("SET", *row) for row in rows[first:first + 100]])
    wait_until(lambda: all(holding(cluster, name, value_of(3000)) for name in NODES))
    settle(cluster)
    return model


def check_alone(cluster, model, names):
    """Each of the nodes must hold all the data: the others' sorted files are taken away."""
    cluster.wait_healthy()
    settle(cluster)
    cluster.down()
    shutil.copytree(cluster.dir, backup := cluster.dir.with_name("backup"))
    for name in names:
        for other in set(NODES) - {name}:
            for path in files(cluster, other, "files/sorted-*"):
                path.unlink()
        cluster.up()
        assert everything(cluster.redis()) == model
        assert cluster.metrics(name)[DAMAGED] == 0
        cluster.down()
        shutil.rmtree(cluster.dir)
        shutil.copytree(backup, cluster.dir)
    shutil.rmtree(backup)


@pytest.mark.parametrize("harm", [flip, cut, remove])
def test_the_scrub_alone_repairs_a_running_node(new_cluster, harm):
    cluster = new_cluster
    model = load(cluster, memory_args="--poison --scrub-period=1s")
    path, _ = damage(cluster, "memory-1", 1500, harm)
    wait_until(lambda: cluster.metrics("memory-1")[REPAIRS] == 1 and not path.exists())
    page = cluster.metrics("memory-1")
    assert page[DAMAGED] == 1 and page["weir_store_scrubbed_bytes_total"] > 0
    assert page["weir_replica_lookups_total"] == 0
    check_alone(cluster, model, ["memory-1"])


@pytest.mark.parametrize("harm", [flip, cut, remove])
def test_every_copy_is_repaired_if_they_are_damaged_in_different_places(new_cluster, harm):
    cluster = new_cluster
    model = load(cluster, memory_args="--poison --scrub-period=1s")
    cluster.down()
    for index, name in enumerate(NODES):
        damage(cluster, name, 300 + 1200 * index, harm)
    cluster.up()
    churn(cluster.redis(), model, random.Random(1), rounds=5, value_size=500)
    assert cluster.patient().mget(list(model)) == list(model.values())
    wait_until(lambda: all(cluster.metrics(name)[REPAIRS] > 0 for name in NODES))
    check_alone(cluster, model, NODES)


def write_interleaved_files(cluster):
    """Starts a cluster, and gives each node three files whose keys alternate."""
    model = {}
    cluster.up(compute=1, compute_lanes=1, memory_args="--poison --scrub-period=1s")
    for first in range(3):
        rows = {b"{k}%02d" % number: value_of(number) for number in range(first, 60, 3)}
        cluster.patient().mset(rows)
        model |= rows
        wait_until(lambda: all(holding(cluster, name, value_of(first)) for name in NODES))
    return model


def test_copies_are_repaired_though_their_damaged_blocks_span_the_same_keys(new_cluster):
    cluster = new_cluster
    model = write_interleaved_files(cluster)
    cluster.down()
    for index, name in enumerate(NODES):
        damage(cluster, name, 30 + index, flip)
    cluster.up()
    wait_until(lambda: all(cluster.metrics(name)[REPAIRS] for name in NODES))
    check_alone(cluster, model, NODES)


def test_compressed_files_take_little_room_and_are_repaired(new_cluster):
    cluster = new_cluster
    cluster.up(compute=1, compute_lanes=1, memory_args="--poison --scrub-period=1s")
    model = {b"row/%05d" % number: value_of(number, 100) * 10 for number in range(4000)}
    pipelined(cluster.redis(), [("SET", *row) for row in model.items()])
    wait_until(lambda: all(
        cluster.metrics(name)["weir_store_compression_saved_bytes_total"] > 3e6 for name in NODES))
    settle(cluster)
    paths = sorted(files(cluster, "memory-1", "files/sorted-*"), key=os.path.getsize)
    assert sum(map(os.path.getsize, paths)) < sum(map(len, model.values())) / 3
    flip(paths[-1], 0.3)
    wait_until(lambda: cluster.metrics("memory-1")[REPAIRS] == 1 and not paths[-1].exists())
    check_alone(cluster, model, ["memory-1"])


def test_a_copy_is_repaired_under_an_open_snapshot_and_then_serves_it(new_cluster):
    cluster = new_cluster
    model = load(cluster, memory_args="--poison --scrub-period=1s")
    client = cluster.patient()
    snapshot = client.execute_command("SNAPSHOT", "OPEN", "", "", "TTL", 3600)
    client.delete("row/01499")
    client.set("row/01500", value_of(5000))
    wait_until(lambda: all(holding(cluster, name, value_of(5000)) for name in NODES))
    settle(cluster)
    path, _ = damage(cluster, "memory-1", 1500, flip)
    wait_until(lambda: cluster.metrics("memory-1")[REPAIRS] and not path.exists())
    cluster.down()
    for name in ("memory-0", "memory-2"):
        for path in files(cluster, name, "files/sorted-*"):
            path.unlink()
    cluster.up()
    read = ("RANGE", "row/01499", "row/01501")
    assert cluster.patient().execute_command(*read, "AT", snapshot) == [
        word for key in (b"row/01499", b"row/01500") for word in (key, model[key])]
    assert cluster.patient().execute_command(*read) == [b"row/01500", value_of(5000)]


def test_a_copy_is_repaired_while_its_range_keeps_moving(new_cluster):
    cluster = new_cluster
    load(cluster, memory_args="--scrub-period=1s")
    cluster.run("local", "add", "compute")
    owners = itertools.cycle(["compute-1", "compute-0"])

    def move_until(condition):
        wait_until(lambda: cluster.run("move", "row", next(owners)) and condition(), pause=0.2)

    move_until(lambda: cluster.patient().set("later", value_of(5000)))
    move_until(lambda: holding(cluster, "memory-1", value_of(5000)))
    settle(cluster)
    damage(cluster, "memory-1", 1500, flip)
    move_until(lambda: cluster.metrics("memory-1")[REPAIRS])


def test_a_read_finds_damage_and_another_replica_answers(new_cluster):
    cluster = new_cluster
    model = load(cluster)
    # One replica gets every lookup. A second may get those that are late.
    for _ in range(100):
        cluster.patient().get("row/01500")
    reader = max(NODES, key=lambda name: cluster.metrics(name)["weir_replica_lookups_total"])
    cluster.down()
    damage(cluster, reader, 1500, flip)
    # This holds up the repair. A refused read cannot wait that out.
    obstacles = {name: damage(cluster, name, 100, flip) for name in NODES}
    cluster.up()
    cluster.wait_healthy()

    def read_until(counter):
        assert cluster.patient().get("row/01500") == value_of(1500)
        return cluster.metrics(reader)[counter]

    wait_until(lambda: read_until(DAMAGED))
    assert not read_until(REPAIRS)
    flip(*obstacles[min(set(NODES) - {reader})])
    wait_until(lambda: read_until(REPAIRS))
    assert cluster.metrics(reader)["weir_replica_repair_fetched_bytes_total"] > 0
    check_alone(cluster, model, [reader])


def test_with_every_copy_damaged_the_answer_is_an_error_and_the_rest_goes_on(new_cluster):
    cluster = new_cluster
    model = load(cluster, memory_args="--poison --scrub-period=1s")
    cluster.down()
    places = {name: damage(cluster, name, 1500, flip) for name in NODES}
    cluster.up()
    client = cluster.patient()
    wait_until(lambda: all(cluster.metrics(name)[DAMAGED] for name in NODES))
    chance = random.Random(2)
    churn(client, model, chance, rounds=150)

    # A slow disk makes fewer and larger runs of the same writes.
    def churn_until_merged():
        churn(client, model, chance, rounds=1)
        return all(cluster.metrics(name)["weir_store_merges_total"] > 0 for name in NODES)

    wait_until(churn_until_merged, 180)

    for command in (["GET", "row/01500"], ["RANGE", "row/01400", "row/01600"]):
        with pytest.raises(redis.ResponseError, match="damaged"):
            client.execute_command(*command)
    others = [key for key in model if not b"row/01490" < key < b"row/01510"]
    assert client.mget(others) == [model[key] for key in others]
    client.set("row/01500", "anew")
    assert client.get("row/01500") == b"anew"

    cluster.kill("memory-2", signal.SIGTERM)
    flip(*places["memory-2"])
    cluster.start("memory-2")
    wait_until(lambda: all(cluster.metrics(name)[REPAIRS] for name in NODES[:2]))
    assert everything(client) == model | {b"row/01500": b"anew"}


def test_a_lost_copy_is_replaced_though_one_key_is_damaged_in_all(new_cluster):
    cluster = new_cluster
    model = load(cluster, memory_args="--poison --scrub-period=1s")
    cluster.down()
    for name in NODES:
        damage(cluster, name, 1500, flip)
    cluster.up()
    cluster.run("local", "add", "memory")
    cluster.kill("memory-2")
    cluster.run("node", "lost", "memory-2")
    cluster.kill("memory-0")

    client = cluster.patient()
    with pytest.raises(redis.ResponseError, match="damaged"):
        client.get("row/01500")
    others = [key for key in model if not b"row/01490" < key < b"row/01510"]
    assert client.mget(others) == [model[key] for key in others]
    assert client.set("row/01500", "anew") and client.get("row/01500") == b"anew"


@pytest.mark.parametrize("harm", [flip, cut, remove])
@pytest.mark.parametrize("pattern", ["files/range-?[!o]*", "journal/extent", "node-identity"])
def test_small_files_may_be_damaged_on_every_node(cluster, pattern, harm):
    model = {}
    churn(cluster.redis(), model, random.Random(3), rounds=10)
    cluster.down()
    for name in NODES:
        assert (paths := files(cluster, name, pattern))
        for path in paths:
            harm(path, 0.002)
    cluster.up()
    assert everything(cluster.redis()) == model


def test_the_scrub_writes_a_lost_checkpoint_again(new_cluster):
    load(new_cluster, memory_args="--poison --scrub-period=1s")
    paths = files(new_cluster, "memory-0", "files/range-*")
    for path in paths:
        path.unlink()
    wait_until(lambda: paths and all(path.exists() for path in paths))


def test_a_node_that_lost_both_copies_of_a_checkpoint_is_filled_again(new_cluster):
    model = load(new_cluster)
    new_cluster.kill("memory-0")
    old = files(new_cluster, "memory-0", "files/sorted-*")
    for path in files(new_cluster, "memory-0", "files/range-*"):
        flip(path, 0.01)
    new_cluster.start("memory-0")
    wait_until(lambda: not any(path.exists() for path in old))
    check_alone(new_cluster, model, ["memory-0"])


def without_tails(path):
    """A journal file's bytes, of which the last 8 in every 512 interrupt the entries."""
    data = path.read_bytes()
    return b"".join(data[at:at + 504] for at in range(0, len(data), 512))


def crash_with_unflushed_writes(cluster):
    """Returns the data, and the place in each journal of a write that no sorted file holds."""
    with mock.patch.dict(os.environ):
        preload("stalled_flushes", cluster.dir.parent)
        cluster.dir.mkdir()
        stall = cluster.dir / "stall-flushes"  # The scrub would flush ten seconds after the start.
        stall.touch()
        cluster.up(memtable_size="8MiB")
    model = {b"row/%05d" % number: value_of(number) for number in range(300)}
    middle, places = value_of(150), {}

    def journalled():
        for name in NODES:
            for path in files(cluster, name, "journal/journal-*"):
                if middle in (data := without_tails(path)):
                    places[name] = path, (data.index(middle) + 0.5) / len(data)
        return len(places) == len(NODES)

    try:
        for row in model.items():
            cluster.patient().set(*row)
        wait_until(journalled)
        for node in cluster.nodes():
            cluster.kill(node["name"])
    finally:
        stall.unlink()
    return model, places


def test_a_flipped_bit_in_every_journal_loses_nothing(new_cluster):
    model, places = crash_with_unflushed_writes(new_cluster)
    for path, share in places.values():
        flip(path, share)
    new_cluster.up()
    assert everything(new_cluster.redis()) == model
    assert all(new_cluster.metrics(name)["weir_journal_mended_frames_total"] for name in NODES)


@pytest.mark.parametrize("harm", [scribble, cut, remove])
def test_the_cluster_recovers_from_a_crash_that_damaged_one_journal(new_cluster, harm):
    model, places = crash_with_unflushed_writes(new_cluster)
    harm(*places["memory-0"])
    new_cluster.up()
    assert [new_cluster.metrics(name)[GAPS] for name in NODES] == [1, 0, 0]
    new_cluster.wait_healthy()
    for name in NODES[:2]:
        new_cluster.kill(name)
    new_cluster.up()
    assert new_cluster.metrics("memory-0")[GAPS] == 0
    assert everything(new_cluster.redis()) == model


def expect_closed(cluster, names):
    for node in cluster.nodes("etcd") + cluster.nodes("memory") + cluster.nodes("compute"):
        if not cluster.running(node["name"]):
            cluster.start(node["name"])
    assert all(cluster.metrics(name)[GAPS] == 1 for name in names)
    wait_until(lambda: "accept-loss" in cluster.run("status", check=False).stdout)
    with pytest.raises(Exception, match="^BUSY"):
        cluster.redis().get("row/00299")


def test_two_damaged_journals_close_the_range(new_cluster):
    _, places = crash_with_unflushed_writes(new_cluster)
    scribble(*places["memory-0"])
    cut(*places["memory-1"])
    expect_closed(new_cluster, NODES[:2])


def test_two_old_disks_close_the_range(cluster, tmp_path):
    cluster.down()
    for name in NODES[:2]:
        shutil.copytree(cluster.node(name)["data_dir"], tmp_path / name)
    cluster.up()
    cluster.wait_healthy()
    cluster.kill("memory-2")
    pipelined(cluster.redis(), [("SET", "row/00299", "only on the two")])
    for name in NODES[:2]:
        cluster.kill(name, signal.SIGTERM)
    cluster.down()
    for name in NODES[:2]:
        shutil.rmtree(cluster.node(name)["data_dir"])
        shutil.move(tmp_path / name, cluster.node(name)["data_dir"])
    expect_closed(cluster, NODES[:2])
