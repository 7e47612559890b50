"""The change feed on real nodes. The simulator follows it through all faults."""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
import redis

from admin import differences, everything, write
from waiting import wait_until

FAR_MS = 4_000_000_000_000


def open_feed(client, *words):
    return client.execute_command("FEED", "OPEN", *words)


def catch_up(client, cursor, limit=1000):
    changes = []
    while True:
        cursor, page = client.execute_command("FEED", "READ", cursor, "LIMIT", limit)
        if not page:
            return cursor, changes
        changes += page


def random_rows(prefixes, count, size=1000):
    return {b"%c%d" % (prefix, i): os.urandom(size) for prefix in prefixes for i in range(count)}


def log_files(cluster):
    return [file for node in cluster.nodes("memory")
            for file in cluster.dir.joinpath(node["data_dir"]).rglob("feed1-*")]


def test_every_kind_of_change_comes_in_order_on_any_node(shared_cluster):
    client, other = shared_cluster.patient(0), shared_cluster.patient(1)
    client.execute_command("DELRANGE", "k", "l")
    client.set("k-before", "0")
    first = open_feed(client, "k", "l")
    client.set("k1", b"\r\n\0")
    client.set("l-outside", "0")
    client.set("k1", "refused", nx=True)
    client.mset({"k{g}a": "", "k{g}b": "2"})
    client.incr("k{g}b")
    client.delete("k1")
    client.execute_command("SET", "k2", "v", "PXAT", FAR_MS)
    client.execute_command("DELRANGE", "a", "k3")
    expected = [[b"set", b"k1", b"\r\n\0", None, 1],
                [b"set", b"k{g}a", b"", None, 0], [b"set", b"k{g}b", b"2", None, 1],
                [b"set", b"k{g}b", b"3", None, 1], [b"del", b"k1", None, None, 1],
                [b"set", b"k2", b"v", FAR_MS, 1], [b"delrange", b"k", b"k3", None, 1]]
    for limit in (1, 2, 1000):
        cursor, changes = catch_up(other, first, limit)
        assert changes == expected

    client.set("k4", "v", px=200)
    cursor, [[_, _, _, deadline, _]] = other.execute_command("FEED", "READ", cursor, "LIMIT", 1)
    _, [[kind, start, end, time, _]] = other.execute_command("FEED", "READ", cursor, "BLOCK", 0)
    assert (kind, start, end) == (b"expire", b"k", b"l") and time >= deadline


def test_a_change_has_the_time_of_its_write(shared_cluster):
    client, spans = shared_cluster.patient(), []
    cursor = open_feed(client, "timed/", "timed0")
    for words in (["MSET", "timed/{a}1", 1, "timed/{a}2", 2], ["INCR", "timed/b"],
                  ["DELRANGE", "timed/b", "timed/c"]):
        began = int(time.time() * 1000)
        client.execute_command(*words)
        spans.append(range(began, int(time.time() * 1000) + 1))
    changes = client.execute_command("FEED", "READ", cursor, "WITHTIMES", "LIMIT", 9)[1]
    assert len(changes) == 4 and changes[0][5] == changes[1][5]
    assert all(change[5] in span for change, span in zip(changes[1:], spans))


@pytest.mark.long_lease
def test_a_blocked_read_ends_with_a_change_or_its_time(new_cluster):
    cluster = new_cluster
    cluster.up(compute=1, compute_lanes=1)
    client = cluster.patient()
    cursor = open_feed(client, "b", "c")
    assert client.execute_command("FEED", "READ", cursor, "BLOCK", 20)[1] == []
    with ThreadPoolExecutor() as pool:
        blocked = pool.submit(client.execute_command, "FEED", "READ", cursor, "BLOCK", 0)
        assert client.execute_command("FEED", "READ", cursor, "BLOCK", 1100)[1] == []
        client.set("b1", "v")
        assert blocked.result()[1] == [[b"set", b"b1", b"v", None, 1]]
    cursor, _ = catch_up(client, cursor)
    client.set("outside", "v")
    moved, changes = client.execute_command("FEED", "READ", cursor, "BLOCK", 0)
    assert changes == [] and moved != cursor
    # Large reads wait for room on their lane, which the blocked ones must have left as it was.
    client.set("large", bytes(100_000))
    assert [len(client.get("large")) for _ in range(2)] == [100_000] * 2


def test_bad_requests_are_refused(shared_cluster):
    client = shared_cluster.patient()
    cursor = open_feed(client, "x", "y")
    snapshot = client.execute_command("SNAPSHOT", "OPEN", "x", "y")
    mistyped = cursor[:20] + (b"B" if cursor[20:21] == b"A" else b"A") + cursor[21:]
    for words, complaint in [
            (["READ", ""], "not a feed's cursor"), (["READ", snapshot], "not a feed's cursor"),
            (["READ", cursor[:-4]], "not a feed's cursor"), (["READ", mistyped], "not a feed's"),
            (["READ", b"f4" + cursor[2:]], "newer release"),
            (["READ", cursor, "LIMIT", 0], "LIMIT must"), (["READ", cursor, "BLOCK", -1], "BLOCK"),
            (["READ", cursor, "COUNT", 1], "COUNT"), (["OPEN", "y", "x"], "below its end"),
            (["OPEN", "w", "y", "AT", snapshot], "inside the snapshot"),
            (["OPEN", "x", "y", "AT", cursor], "not a snapshot"), (["CLOSE", cursor], "CLOSE")]:
        with pytest.raises(redis.ResponseError, match=complaint):
            client.execute_command("FEED", *words)
    client.execute_command("SNAPSHOT", "CLOSE", snapshot)
    with pytest.raises(redis.ResponseError, match="^EXPIRED"):
        open_feed(client, "x", "y", "AT", snapshot)


def test_a_feed_from_a_snapshot_outlasts_every_node_that_wrote_it(cluster):
    client = cluster.patient()
    write(client, rows := random_rows(b"az", 300))
    assert not log_files(cluster)
    snapshot = client.execute_command("SNAPSHOT", "OPEN", "", "", "TTL", 3600)
    write(client, random_rows(b"an", 300))
    cluster.run("split", "m")
    cursor = open_feed(client, "", "", "AT", snapshot)
    client.execute_command("SNAPSHOT", "CLOSE", snapshot)
    write(client, random_rows(b"bn", 300))

    for old in ("memory-0", "memory-1", "memory-2"):
        cluster.run("local", "add", "memory")
        cluster.run("node", "drain", old)
        cluster.kill(old, signal.SIGTERM)
        cluster.run("node", "lost", old)
    cluster.kill("compute-0")
    cluster.kill("memory-3")
    _, changes = catch_up(cluster.patient(1), cursor)
    assert len(changes) == 1200
    rows.update((key, value) for _, key, value, _, _ in changes)
    assert not differences(everything(cluster.patient(1)), rows)


@pytest.mark.long_lease
def test_an_abandoned_feed_expires_and_frees_its_files(new_cluster):
    cluster = new_cluster
    cluster.up(compute=1, compute_args="--feed-retention=1s")
    client = cluster.patient()
    # It keeps the stream going, however slow the writes are.
    snapshot = client.execute_command("SNAPSHOT", "OPEN", "", "", "TTL", 3600)
    cursor = open_feed(client, "", "")
    write(client, random_rows(b"a", 1000))
    wait_until(lambda: cluster.metrics("memory-0").get("weir_feed_log_written_bytes_total"))
    wait_until(lambda: cluster.metrics("compute-0").get("weir_feed_ranges"))
    client.execute_command("SNAPSHOT", "CLOSE", snapshot)
    wait_until(lambda: cluster.metrics("compute-0")["weir_feed_ranges"] == 0)
    wait_until(lambda: not log_files(cluster))
    open_feed(client, "", "")
    with pytest.raises(redis.ResponseError, match="^EXPIRED"):
        catch_up(client, cursor)
