"""What the store keeps, and where, on real clusters."""

import contextlib
import random
import shutil
import time

import pytest
import redis

from cluster import WEIR, wait_until
from patience import patiently, pipelined
from sanitizers import LONG_TURNS, SANITIZED

MIB = 1 << 20
# A write that has been sent is retried for five seconds before it gets UNKNOWN.
RETRY_S = 4.9


def despite_sanitizers(call, never=None):
    """`patiently`, for records of several MiB. The call must be safe to repeat.

    A sanitizer can take longer over one than a write is retried. Only then is UNKNOWN excused.
    """
    def answered():
        began = time.monotonic()
        try:
            return [patiently(call, never)]
        except redis.ResponseError as error:
            if not (SANITIZED and str(error).startswith("UNKNOWN")
                    and time.monotonic() - began > RETRY_S):
                raise
            print(error)
            return []

    return wait_until(answered, 300)[0]


def total(cluster, role, *metrics):
    pages = [cluster.metrics(node["name"]) for node in cluster.nodes(role)]
    return sum(page[metric] for page in pages for metric in metrics)


def least_received(cluster):
    """The bytes that the slowest memory node has had from owners and peers."""
    pages = [cluster.metrics(node["name"]) for node in cluster.nodes("memory")]
    return min(page["weir_net_verbs_received_bytes_total"]
               + page["weir_replica_fetched_bytes_total"] for page in pages)


def everything(client):
    rows, start = {}, b""
    while page := patiently(lambda: client.execute_command("RANGE", start, "", "LIMIT", 2000)):
        rows.update(zip(page[::2], page[1::2]))
        start = page[-2] + b"\0"
    return rows


def churn(client, model, chance, rounds, key_count=3000, value_size=4000):
    for _ in range(rounds):
        commands = []
        for number in chance.sample(range(key_count), 100):
            key = b"key/%07d" % number
            if chance.random() < 0.25:
                model.pop(key, None)
                commands.append(("DEL", key))
            else:
                model[key] = chance.randbytes(chance.randrange(2 * value_size))
                commands.append(("SET", key, model[key]))
        pipelined(client, commands)


@pytest.mark.parametrize("ack", ["disk", "memory"])
def test_agrees_with_a_map_through_flushes_merges_splits_and_a_restart(new_cluster, ack):
    cluster, chance, model = new_cluster, random.Random(1), {}
    cluster.up(ack=ack, range_size="4MiB")
    clients = [cluster.patient(0), cluster.patient(1)]
    while total(cluster, "memory", "weir_store_flushes_total", "weir_store_merges_total") < 1000:
        churn(chance.choice(clients), model, chance, rounds=10)
        client = chance.choice(clients)
        keys = [b"key/%07d" % chance.randrange(3000) for _ in range(30)]
        assert [client.get(key) for key in keys] == [model.get(key) for key in keys]
        assert client.mget(keys) == [model.get(key) for key in keys]
        start, end = sorted(keys[:2])
        rows = sorted(row for row in model.items() if start <= row[0] < end)
        for order, flags in ((rows, []), (rows[::-1], ["REV"])):
            reply = client.execute_command("RANGE", start, end, "LIMIT", 200, *flags)
            assert list(zip(reply[::2], reply[1::2])) == order[:200]
    assert total(cluster, "memory", "weir_store_merges_total") > 30
    wait_until(lambda: len(cluster.status()["ranges"]) > 1)

    cluster.down()
    cluster.up()
    assert everything(cluster.redis(1)) == model


@pytest.mark.long_lease
def test_flushes_and_merges_move_no_data_through_compute_nodes(cluster):
    """It avoids take-overs, as each reads the last 64 KiB of the log from every replica."""
    client, chance = cluster.redis(), random.Random(2)

    def load(first, count):
        for batch in range(first, first + count, 100):
            pipelined(client, [("SET", b"%x" % chance.randrange(batch + 1), chance.randbytes(10000))
                               for _ in range(100)])
            time.sleep(0.06)  # From 2,000 writes a second, ranges are split and moved for load.
            # An owner would keep up to 32 MiB of log for a replica that the machine has slowed.
            if batch % 500 == 0:
                wait_until(lambda: least_received(cluster) > batch * 10000 - 4 * MIB)

    load(0, 3000)
    resident = total(cluster, "compute", "process_resident_memory_bytes")
    load(3000, 17000)
    user_bytes = 20000 * 10000

    assert total(cluster, "memory", "weir_store_flush_written_bytes_total") > 2 * user_bytes
    wait_until(lambda: total(cluster, "memory", "weir_store_merge_written_bytes_total")
               > user_bytes / 2)
    # Three copies of each write go out, and next to nothing comes back.
    sent = total(cluster, "compute", "weir_net_verbs_sent_bytes_total",
                 "weir_net_replica_sent_bytes_total")
    received = total(cluster, "compute", "weir_net_verbs_received_bytes_total",
                     "weir_net_replica_received_bytes_total")
    assert sent < 3.1 * user_bytes
    assert received < 0.02 * user_bytes
    assert total(cluster, "compute", "weir_disk_written_bytes_total") == 0
    if not SANITIZED:
        grown = total(cluster, "compute", "process_resident_memory_bytes") - resident
        assert grown < 0.25 * user_bytes


@pytest.mark.parametrize("disk", ["intact", "old", "empty"])
def test_a_memory_node_catches_up_and_then_stands_in_for_another(cluster, tmp_path, disk):
    client, chance, model = cluster.redis(), random.Random(3), {}
    folder = cluster.node("memory-0")["data_dir"]
    churn(client, model, chance, rounds=10)
    cluster.kill("memory-0")
    shutil.copytree(folder, tmp_path / "old")
    cluster.start("memory-0")
    cluster.wait_healthy()
    churn(client, model, chance, rounds=10)

    cluster.kill("memory-0")
    churn(client, model, chance, rounds=10)
    if disk != "intact":
        shutil.rmtree(folder)
    if disk == "old":
        shutil.move(tmp_path / "old", folder)
    cluster.start("memory-0")
    cluster.wait_healthy()

    cluster.kill("memory-1")
    churn(client, model, chance, rounds=3)
    assert everything(client) == model


def test_killing_every_node_loses_nothing_under_ack_disk(cluster):
    model = {}
    churn(cluster.redis(), model, random.Random(4), rounds=30)
    for node in cluster.nodes():
        cluster.kill(node["name"])
    cluster.up()
    assert everything(cluster.redis()) == model


def test_writes_are_refused_without_a_quorum_and_never_land(cluster):
    client = cluster.redis()
    patiently(lambda: client.set("kept", "yes"))
    cluster.wait_healthy()
    metric = "weir_owner_replica_detaches_total"
    detaches = total(cluster, "compute", metric)
    cluster.kill("memory-1")
    cluster.kill("memory-2")
    wait_until(lambda: total(cluster, "compute", metric) >= detaches + 2)
    with pytest.raises(Exception, match="^BUSY"):
        client.set("refused", "no")
    cluster.up()
    assert everything(client) == {b"kept": b"yes"}


def test_the_largest_keys_values_and_transactions_survive_a_restart(new_cluster):
    cluster = new_cluster
    cluster.up(**LONG_TURNS)
    chance = random.Random(5)
    model = {chance.randbytes(4096): chance.randbytes(MIB) for _ in range(12)}
    group = {b"{big}%d" % i: chance.randbytes(MIB) for i in range(7)}
    client = cluster.redis()
    despite_sanitizers(lambda: pipelined(client, [("SET", *row) for row in model.items()]))
    assert despite_sanitizers(lambda: client.mset(group))
    cluster.down()
    cluster.up()
    assert everything(cluster.redis()) == model | group


def test_the_largest_record_passes_through_the_smallest_pool(new_cluster):
    new_cluster.up(pool_size="16MiB", **LONG_TURNS)
    client = new_cluster.redis()
    chance = random.Random(6)
    # The log record holds both the new values and the answer, just under 8 MiB each.
    old = {b"{big}%d" % i: chance.randbytes(MIB - 5) for i in range(8)}
    new = {key: chance.randbytes(MIB - 512) for key in old}

    def swap():
        pipe = client.pipeline()
        for key, value in new.items():
            pipe.set(key, value, get=True)
        return pipe.execute()

    def store_and_swap():
        pipelined(client, [("SET", *row) for row in old.items()])
        return patiently(swap)

    assert despite_sanitizers(store_and_swap) == list(old.values())
    pipelined(client, [("SET", b"after", b"yes")])
    assert everything(client) == new | {b"after": b"yes"}


def test_a_split_on_full_disks_leaves_every_key_readable(new_cluster):
    new_cluster.up(disk_limit="16MiB", compute=1, compute_lanes=1, **LONG_TURNS)
    client = new_cluster.redis()
    chance = random.Random(7)
    new_cluster.run("split", "l")
    patiently(lambda: client.set("z", "upper"))

    def fill():
        try:
            client.set(b"k" + chance.randbytes(8), chance.randbytes(MIB))
        except redis.ResponseError as error:
            return "disks" in str(error)

    wait_until(fill)
    with contextlib.suppress(redis.ResponseError):
        client.set("y", bytes(MIB))
    new_cluster.run("split", "m")
    assert patiently(lambda: client.get("z")) == b"upper"


def test_large_answers_to_idle_clients_do_not_shut_out_other_writes(new_cluster):
    cluster = new_cluster
    cluster.up(**LONG_TURNS)
    # Megabytes into tiny memtables may cause other refusals. This one would pass in half a minute.
    shut_out = "remembers too many"
    assert shut_out.encode() in WEIR.read_bytes()

    def read_all_and_write(client):
        pipe = client.pipeline()
        for key in keys:
            pipe.get(key)
        return pipe.set("{big}", "x").execute()

    keys = [b"{big}%d" % i for i in range(7)]
    pipelined(cluster.redis(), [("SET", key, bytes(MIB)) for key in keys])
    # Connections go to a node's lanes in turn, and each lane is one client to the owner.
    for client in (cluster.redis(0), cluster.redis(1)):
        replies = despite_sanitizers(lambda: read_all_and_write(client), never=shut_out)
        assert replies == [bytes(MIB)] * 7 + [True]
    client = cluster.redis()
    assert patiently(lambda: client.set("a", "b"), never=shut_out)
