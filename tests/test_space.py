"""Space returns after deletes, and a disk that fills up does no lasting harm."""

import random
import re
import shutil
import subprocess
import threading
from contextlib import contextmanager, suppress
from pathlib import Path

import pytest
import redis

from cluster import wait_until
from sanitizers import LONG_TURNS
from test_admission import contents, insist, send

KIB = 1 << 10
MIB = 1 << 20


def disk_use(cluster):
    """Of the fullest memory node, by its files' sizes."""
    def size(path):
        with suppress(FileNotFoundError):
            return path.stat().st_size
        return 0

    return max(sum(map(size, Path(node["data_dir"]).glob("*/*")))
               for node in cluster.nodes("memory"))


def stored_bytes(cluster):
    return sum(one["bytes"] for one in cluster.status()["ranges"])


def sorted_files_are_under(cluster, size):
    """On each node. A file that vanishes meanwhile may have a successor that the listing lacks."""
    with suppress(FileNotFoundError):
        return all(
            sum(path.stat().st_size for path in Path(node["data_dir"]).glob("files/sorted-*"))
            < size for node in cluster.nodes("memory"))


@contextmanager
def watch_disk_use(cluster):
    samples, done = [], threading.Event()

    def watch():
        while not done.wait(0.02):
            samples.append(disk_use(cluster))

    watcher = threading.Thread(target=watch)
    watcher.start()
    try:
        yield samples
    finally:
        done.set()
        watcher.join()


def fill(cluster, chance):
    """Writes until the disks are full, and returns what was written."""
    client, model = cluster.redis(), {}
    for _ in range(5000):
        key, value = chance.randbytes(4).hex().encode(), chance.randbytes(40 * KIB)
        try:
            client.set(key, value)
            model[key] = value
        except redis.ResponseError as error:
            assert str(error).startswith("BUSY"), error
            if "disk" in str(error):
                return model
    raise AssertionError("nothing holds the writes back")


def delete(client, model, keys):
    for key in keys:
        wait_until(lambda: send(client, "DEL", key) == 1)
        del model[key]


def test_deleted_keys_give_their_space_back_once_no_snapshot_needs_them(cluster):
    client, chance = cluster.redis(), random.Random(1)
    model = {b"%04d" % number: chance.randbytes(20 * KIB) for number in range(400)}
    for key, value in model.items():
        insist(client, "SET", key, value)
    # Both halves then share files.
    cluster.run("split", "0200")
    snapshot = insist(client, "SNAPSHOT", "OPEN", "", "", "TTL", 600)
    before = dict(model)
    delete(client, model, sorted(model)[10:])
    wait_until(lambda: not any(node.get("memtables") for node in cluster.status()["nodes"]))
    rows = insist(client, "RANGE", "", "", "AT", snapshot)
    assert dict(zip(rows[::2], rows[1::2])) == before

    # The last pin ends by itself.
    insist(client, "SNAPSHOT", "OPEN", "", "", "TTL", 1)
    insist(client, "SNAPSHOT", "CLOSE", snapshot)
    wait_until(lambda: stored_bytes(cluster) < 300 * KIB)
    wait_until(lambda: sorted_files_are_under(cluster, MIB))
    assert contents(client) == model


def test_use_stays_within_the_limit_and_some_deletes_bring_writes_back(new_cluster):
    limit = 48 * MIB
    new_cluster.up(disk_limit=limit, range_size="4MiB")
    client, chance = new_cluster.redis(), random.Random(2)
    with watch_disk_use(new_cluster) as samples:
        model = fill(new_cluster, chance)
        assert len(model) * 40 * KIB > limit / 4
        for turn in range(2):
            delete(client, model, chance.sample(sorted(model), len(model) // 3))
            # More than any segment that was granted earlier.
            for key in (b"%d-%d" % (turn, number) for number in range(30)):
                model[key] = value = chance.randbytes(40 * KIB)
                insist(client, "SET", key, value)
            model |= fill(new_cluster, chance)
    assert limit / 3 < max(samples) <= limit
    assert contents(client) == model


def test_a_block_that_many_ranges_share_takes_its_room_only_once(new_cluster):
    new_cluster.up(compute=1, memory=3, pool_size="64MiB", disk_limit="32MiB",
                   memtable_size="256KiB", **LONG_TURNS)
    client, chance = new_cluster.redis(), random.Random(3)
    for key in ("c1", "c2", "c3"):
        insist(client, "SET", "z", "1")
        insist(client, "SET", key, chance.randbytes(1000 * KIB))
    wait_until(lambda: all(new_cluster.metrics(node["name"])["weir_store_flush_written_bytes_total"]
                           > 3000 * KIB for node in new_cluster.nodes("memory")))
    # All these lie between the first key of the last large block and that of the next.
    for number in range(10, 40):
        new_cluster.run("split", f"k{number}")
    wait_until(lambda: all(node["disk_bytes_room"] > 10 * MIB
                           for node in new_cluster.status()["nodes"] if node["role"] == "memory"))
    wait_until(lambda: sorted_files_are_under(new_cluster, 4 * MIB))
    # The status shows each range's largest copy, and nodes share their files out differently.
    for name in ("memory-1", "memory-2"):
        new_cluster.kill(name)
    wait_until(lambda: 3000 * KIB < stored_bytes(new_cluster) < 4 * MIB)


def test_the_status_tells_how_to_close_a_snapshot_that_keeps_the_disks_full(new_cluster):
    new_cluster.up(disk_limit=24 * MIB, range_size="4MiB")
    client, chance = new_cluster.redis(), random.Random(4)
    snapshot = insist(client, "SNAPSHOT", "OPEN", "0", "g", "TTL", 3600)

    def advice():
        fill(new_cluster, chance)
        return re.search(r"SNAPSHOT\s+CLOSE\s+(\S+)", new_cluster.run("status", check=False).stdout)

    insist(client, "SNAPSHOT", "CLOSE", wait_until(advice)[1])
    with pytest.raises(redis.ResponseError, match="EXPIRED"):
        insist(client, "RANGE", "0", "g", "AT", snapshot)


def test_a_disk_limit_of_zero_is_refused(new_cluster):
    assert "--disk-limit" in new_cluster.up(disk_limit=0, check=False).stderr


@contextmanager
def mounted(tmp_path, *options):
    image, folder = tmp_path / "image", tmp_path / "device"
    folder.mkdir()
    with image.open("wb") as file:
        file.truncate(112 * MIB)
    for command in (["mkfs.ext4", "-q", "-m0", "-b4096", *options, image],
                    ["mount", "-o", "loop", image, folder]):
        try:
            subprocess.run(command, check=True, capture_output=True)
        except (OSError, subprocess.CalledProcessError):
            pytest.skip("this machine does not allow mounting a file system")
    yield folder
    subprocess.run(["umount", "--lazy", folder], check=True)


@pytest.fixture
def small_device(tmp_path):
    with mounted(tmp_path) as folder:
        yield folder


def test_a_device_that_fills_up_needs_no_restart(small_device, new_cluster):
    """Three nodes share it, so each counts on room that the others take."""
    new_cluster.up(range_size="4MiB")
    new_cluster.down()
    for node in new_cluster.nodes("memory"):
        Path(node["data_dir"]).symlink_to(shutil.move(node["data_dir"], small_device))
    new_cluster.up()
    client, chance = new_cluster.redis(), random.Random(3)
    model = fill(new_cluster, chance)
    delete(client, model, chance.sample(sorted(model), len(model) * 3 // 4))
    model[b"room"] = bytes(MIB)
    insist(client, "SET", "room", model[b"room"])

    # Another program takes all that is left, and goes on taking what is freed.
    filler, unknown = small_device / "filler", set()
    with filler.open("wb", buffering=0) as file:
        def crowded_out():
            with suppress(OSError):
                while file.write(bytes(4 * KIB)):
                    pass
            key, value = b"late%s" % chance.randbytes(4).hex().encode(), chance.randbytes(300 * KIB)
            try:
                client.set(key, value)
                model[key] = value
            except redis.ResponseError as error:
                if str(error).startswith("UNKNOWN"):
                    unknown.add(key)
                return str(error).startswith("BUSY")

        wait_until(crowded_out)
        assert insist(client, "GET", "room") == model[b"room"]
    filler.unlink()

    model[b"again"] = bytes(MIB)
    insist(client, "SET", "again", model[b"again"])
    new_cluster.wait_healthy()
    assert {key: value for key, value in contents(client).items() if key not in unknown} == model
