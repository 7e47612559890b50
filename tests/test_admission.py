"""What a real cluster refuses, and what it still does, when its pools or disks are full."""

import itertools
import os
import random
from concurrent.futures import ThreadPoolExecutor

import redis

from cluster import LONG_LEASE, wait_until
from patience import patiently
from preload import preload
from sanitizers import UNDER_TSAN
from test_storage import despite_sanitizers

MIB = 1 << 20


def send(client, *command):
    """The reply, or None for BUSY. Any other error, UNKNOWN above all, is raised."""
    try:
        return client.execute_command(*command)
    except redis.ResponseError as error:
        if not str(error).startswith("BUSY"):
            raise
        return None


def insist(client, *command):
    return patiently(lambda: client.execute_command(*command))


def fill(client, cause):
    """Writes values of all sizes until even a tiny one is refused for that cause."""
    chance, model = random.Random(1), {}
    for number in itertools.count():
        key = b"{%d}%d" % (number // 4, number)
        value = chance.randbytes([MIB, 100_000, 30_000, 10][number % 4])
        try:
            client.set(key, value)
            model[key] = value
        except redis.ResponseError as error:
            assert str(error).startswith("BUSY"), error
            if len(value) == 10 and cause in str(error):
                return model
        assert sum(map(len, model.values())) < 100 * MIB, "nothing holds the writes back"


def check_shows_as_full(cluster, client, cause):
    """In the status and the metrics. Puts may find a little more room before they do."""
    keys = []

    def full():
        while send(client, "SET", b"more%d" % len(keys), os.urandom(100_000)):
            keys.append(b"more%d" % len(keys))
            assert len(keys) < 1000, "nothing holds the writes back"
        status = cluster.status()
        return (status["healthy"] and any(part["full"] for part in status["ranges"])
                and f"because {cause}s are full" in status["problems"][0]["cause"])

    wait_until(full)
    pages = [cluster.metrics(node["name"]) for node in cluster.nodes("compute")]
    assert any(page[f'weir_owner_writes_refused_total{{reason="{cause}"}}'] for page in pages)
    assert pages[0]['weir_resp_refused_total{reason="store"}'] > 0
    for key in keys:
        insist(client, "DEL", key)


def highest(cluster, series):
    return max(cluster.metrics(node["name"])[series] for node in cluster.nodes("memory"))


def contents(client):
    rows = insist(client, "RANGE", "", "")
    return dict(zip(rows[::2], rows[1::2]))


def check_all_but_puts_work(cluster, model):
    client = cluster.redis(0)

    def delete(*keys):
        present = sum(model.pop(key, None) is not None for key in keys)
        wait_until(lambda: send(client, "DEL", *keys) == present)

    delete(b"{0}3")
    delete(b"{1}6", b"{1}7")
    for batch in range(20):  # More than the segments in hand can take.
        delete(*(b"{absent}%04000d" % i for i in range(4)))
    cluster.run("split", "{2}")
    cluster.run("move", "", "compute-0")
    cluster.run("move", "{2}", "compute-1")
    cluster.kill("compute-1")
    delete(b"{2}11")
    snapshot = insist(client, "SNAPSHOT", "OPEN", "", "")
    assert insist(client, "SNAPSHOT", "CLOSE", snapshot)
    assert contents(client) == model


def test_full_pools_refuse_only_puts_until_flushes_resume(new_cluster, tmp_path, monkeypatch):
    for variable in ("LD_PRELOAD", "ASAN_OPTIONS"):  # So that they are restored.
        monkeypatch.setenv(variable, os.environ.get(variable, ""))
    preload("stalled_flushes", tmp_path)
    new_cluster.up(pool_size="32MiB")
    client, stall = new_cluster.redis(), new_cluster.dir / "stall-flushes"
    stall.touch()
    try:
        model = fill(client, "pool")
        check_shows_as_full(new_cluster, client, "pool")
        wait_until(lambda: highest(new_cluster, "weir_store_memtables_waiting") > 0)
        wait_until(lambda: highest(new_cluster, 'weir_pool_used_bytes{use="log"}')
                   > 0.65 * highest(new_cluster, 'weir_pool_limit_bytes{use="log"}'))
        check_all_but_puts_work(new_cluster, model)
        assert send(client, "SET", "{0}refused", bytes(MIB)) is None
        assert send(client, "SET", "{2}refused", bytes(MIB), "NX") is None
    finally:
        stall.unlink()
    assert insist(client, "SET", "after", bytes(MIB))
    assert contents(client) == model | {b"after": bytes(MIB)}


def test_full_disks_refuse_only_puts_until_keys_are_deleted(new_cluster):
    new_cluster.up(disk_limit="32MiB")
    client = new_cluster.redis()
    model = fill(client, "disk")
    check_shows_as_full(new_cluster, client, "disk")
    wait_until(lambda: highest(new_cluster, "weir_replica_disk_used_bytes") > 4 * MIB)
    assert highest(new_cluster, "weir_replica_disk_limit_bytes") == 32 * MIB
    check_all_but_puts_work(new_cluster, model)
    for key in model:
        assert insist(client, "DEL", key) == 1
    for key in range(4):
        assert insist(client, "SET", key, bytes(MIB))


def test_writes_in_flight_during_moves_to_filling_disks_are_never_left_unknown(new_cluster):
    new_cluster.up(disk_limit="32MiB")

    def write(name):
        client, outcomes = new_cluster.redis(name % 2), {}
        while list(outcomes.values()).count(None) < 20:
            key = b"%d/%d" % (name, len(outcomes))
            outcomes[key] = send(client, "SET", key, os.urandom(20_000))
        return {key for key, outcome in outcomes.items() if outcome}

    with ThreadPoolExecutor(6) as threads:
        writers = [threads.submit(write, name) for name in range(6)]
        for node in itertools.cycle(["compute-0", "compute-1"]):
            if all(writer.done() for writer in writers):
                break
            new_cluster.run("move", "0", node, check=False)
    assert set(contents(new_cluster.redis())) == set().union(*(w.result() for w in writers))


def test_the_largest_transactions_of_several_ranges_share_the_smallest_pool(new_cluster):
    new_cluster.up(pool_size="16MiB", **(LONG_LEASE if UNDER_TSAN else {}))
    for key in "bcd":
        new_cluster.run("split", "{%s}" % key)

    def write(group):
        client = new_cluster.redis(ord(group) % 2)
        for letter in b"xy":
            value = bytes([letter]) * (MIB - 99)
            rows = {b"{%s}%d" % (group.encode(), i): value for i in range(8)}
            assert despite_sanitizers(lambda: client.mset(rows))
        return rows

    with ThreadPoolExecutor(4) as threads:
        model = {key: value for rows in threads.map(write, "abcd") for key, value in rows.items()}
    assert contents(new_cluster.redis()) == model
