"""Loads that, like `redis-cli --pipe`, send nothing again."""

import os
import subprocess
from concurrent.futures import ThreadPoolExecutor, wait
from random import Random
from threading import Event
from unittest import mock

import pytest

from background import in_background
from continuous import Backup
from greedy import MIB, command
from preload import preload
from waiting import wait_until


def test_two_loads_at_once_arrive_whole_on_disks_that_cannot_keep_up(new_cluster, tmp_path):
    cluster, count, value = new_cluster, 3000, Random(1).randbytes(4000)
    letters = bytes(32 + number % 90 for number in range(count))
    with mock.patch.dict(os.environ, WEIR_TEST_DISK_RATE=str(8 * MIB)):
        preload("slow_disk", tmp_path)
        # A fence refuses writes, so no stall of this machine may cause one.
        cluster.up(compute=1, compute_lanes=1, memory_lanes=1, pool_size="16MiB", ack="memory",
                   compute_args="--lease-timeout=60s")
    host, port = cluster.node("compute-0")["resp"].split(":")

    def load(name):
        commands = b"".join(
            command("SET", f"{name}/{number}", value) + command("APPEND", name, chr(letter))
            for number, letter in enumerate(letters))
        return subprocess.run(["redis-cli", "-h", host, "-p", port, "--pipe"], input=commands,
                              stdout=subprocess.PIPE, stderr=subprocess.STDOUT, timeout=300)

    with ThreadPoolExecutor() as pool:
        for done in pool.map(load, "ab"):
            assert done.returncode == 0, set(done.stdout.splitlines())
    client = cluster.patient()
    for name in "ab":
        assert client.get(name) == letters
        assert len(list(client.scan_iter(f"{name}/*", 100))) == count


@pytest.mark.parametrize("scanned", ["other", "row"])
def test_a_load_that_waits_for_longer_than_a_lease_arrives_whole_beside_scans_and_a_backup(
        new_cluster, tmp_path, scanned):
    """A load whose own keys are scanned must say that it is one."""
    cluster, count, value, stop = new_cluster, 4000, Random(1).randbytes(4000), Event()
    with mock.patch.dict(os.environ, WEIR_TEST_DISK_RATE=str(4 * MIB)):
        preload("slow_disk", tmp_path)
        cluster.up(compute=1, compute_lanes=1, memory_lanes=1, ack="disk",
                   compute_args="--lease-timeout=2s")
    host, port = cluster.node("compute-0")["resp"].split(":")
    client = cluster.patient()

    def scan():
        while not stop.wait(0.005):
            client.execute_command("RANGE", f"{scanned}/", f"{scanned}0", "LIMIT", 1)

    commands = b"".join(command("SET", f"row/{number}", value) for number in range(count))
    if scanned == "row":
        commands = command("CLIENT", "BULK", "ON") + commands
    with Backup(cluster, tmp_path / "backup").running(may_lag=True), in_background([scan], stop):
        done = subprocess.run(["redis-cli", "-h", host, "-p", port, "--pipe"], input=commands,
                              stdout=subprocess.PIPE, stderr=subprocess.STDOUT, timeout=300)
    assert done.returncode == 0, set(done.stdout.splitlines())
    assert len(list(client.scan_iter("row/*", 100))) == count


def errors_of(client, commands):
    pipe = client.pipeline(transaction=False)
    for words in commands:
        pipe.execute_command(*words)
    return [reply for reply in pipe.execute(raise_on_error=False) if isinstance(reply, Exception)]


def test_deletes_go_on_beside_a_load_that_waits_for_full_disks(new_cluster):
    new_cluster.up(compute=1, compute_lanes=1, disk_limit="24MiB",
                   compute_args="--lease-timeout=60s")
    client = new_cluster.redis()
    wait_until(lambda: "full" in str(errors_of(client, [("SET", os.urandom(8).hex(),
                                                         os.urandom(100_000))]))
               and new_cluster.status()["ranges"][0]["full"], pause=0)
    errors = []
    with ThreadPoolExecutor(1) as pool:
        load = pool.submit(errors_of, new_cluster.redis(),
                           [("SET", f"{{g}}{key}", os.urandom(100_000)) for key in range(100)])
        while not wait([load], timeout=0.05).done:
            errors += errors_of(client, [("DEL", "{g}other")])
    assert load.result()
    assert not errors
