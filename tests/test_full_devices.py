"""Stopping and starting a memory node whose device another program has filled."""

import shutil
import signal
from contextlib import suppress
from itertools import count
from pathlib import Path
from threading import Event, Thread

import pytest

import test_space
from admin import everything, write
from patience import patiently
from test_clean_stops import NAMES

small_device = test_space.small_device


def fill(device):
    with (device / "filler").open("ab", buffering=0) as file:
        for size in (1 << 20, 4096):
            with suppress(OSError):
                while file.write(bytes(size)):
                    pass


@pytest.mark.parametrize("ack", ["disk", "memory"])
def test_a_node_restarts_on_a_full_device_without_its_reserve(small_device, new_cluster, ack):
    cluster = new_cluster
    cluster.up(ack=ack)
    rows = {b"key": b"value"}
    write(cluster.redis(), rows)
    cluster.down()
    folder = Path(cluster.node("memory-0")["data_dir"])
    folder.symlink_to(shutil.move(folder, small_device))
    cluster.start("etcd-0")
    cluster.start("memory-0")
    (folder / "node-reserve").unlink()
    fill(small_device)
    cluster.kill("memory-0", signal.SIGTERM)
    fill(small_device)
    cluster.start("memory-0")
    assert cluster.metrics("memory-0")["weir_replica_losses_noticed_total"] == 0
    (small_device / "filler").unlink()
    cluster.up()
    assert everything(cluster.patient()) == rows


@pytest.fixture
def device_with_few_inodes(tmp_path):
    with test_space.mounted(tmp_path, "-N128") as folder:
        yield folder


def use_up_inodes(device):
    (device / "others").mkdir(exist_ok=True)
    with suppress(OSError):
        for number in count():
            (device / "others" / str(number)).touch()


def move_to(device, cluster, names):
    for name in names:
        (cluster.dir / name).symlink_to(shutil.move(cluster.dir / name, device))


@pytest.mark.parametrize("ack", ["disk", "memory"])
def test_a_node_restarts_where_no_file_can_be_made(device_with_few_inodes, new_cluster, ack):
    cluster, device = new_cluster, device_with_few_inodes
    cluster.up(ack=ack)
    rows = {b"key": b"value"}
    write(cluster.redis(), rows)
    cluster.down()
    move_to(device, cluster, ["memory-0"])
    folder = cluster.dir / "memory-0"
    (folder / "node-reserve").unlink()
    (folder / "files/node-acks-from-memory").unlink(missing_ok=True)  # As before an upgrade.
    cluster.start("etcd-0")
    for _ in range(3):
        use_up_inodes(device)
        cluster.start("memory-0")
        assert cluster.metrics("memory-0")["weir_replica_losses_noticed_total"] == 0
        assert (folder / "files/node-acks-from-memory").exists() == (ack == "memory")
        use_up_inodes(device)
        cluster.kill("memory-0", signal.SIGTERM)
        assert "No space left" not in (cluster.dir / cluster.node("memory-0")["log"]).read_text()
    shutil.rmtree(device / "others")
    cluster.up()
    assert everything(cluster.patient()) == rows


def test_reads_go_on_after_restarts_on_full_devices(small_device, new_cluster):
    cluster = new_cluster
    cluster.up()
    write(cluster.redis(), {b"key": b"value"})
    cluster.down()
    move_to(small_device, cluster, NAMES)
    for _ in range(4):
        fill(small_device)
        for name in ("etcd-0", *NAMES, "compute-0"):
            cluster.start(name)
        assert patiently(lambda: cluster.redis().get("key")) == b"value"
        cluster.down()


def test_a_crashed_node_starts_on_a_device_that_is_still_being_filled(small_device, new_cluster):
    def keep_filling():
        while not done.is_set():
            fill(small_device)

    cluster, done = new_cluster, Event()
    cluster.up(ack="memory")
    cluster.kill("memory-0")
    move_to(small_device, cluster, ["memory-0"])
    (cluster.dir / "memory-0/node-reserve").unlink()  # As if the race for it were lost.
    fill(small_device)
    filler = Thread(target=keep_filling)
    filler.start()
    try:
        cluster.start("memory-0")
    finally:
        done.set()
        filler.join()
        (small_device / "filler").unlink()
    assert cluster.metrics("memory-0")["weir_replica_losses_noticed_total"] == 1
