"""Emptied ranges are joined to their neighbours, and nothing is lost or comes back."""

import os

from admin import call_etcd, everything, fill_four_ranges, starts, write, writer
from patience import pipelined
from waiting import wait_until


def erase(client, rows, keys):
    pipelined(client, [("DEL", key) for key in keys])
    for key in keys:
        del rows[key]


def wait_for_starts(cluster, *wanted):
    wait_until(lambda: starts(cluster.status()) == list(wanted), timeout=120)
    cluster.wait_healthy()


def test_ranges_that_split_by_size_are_joined_once_nearly_empty(new_cluster):
    cluster = new_cluster
    cluster.up(range_size="4MiB")
    client = cluster.redis()
    rows = {b"m%04d" % i: os.urandom(8000) for i in range(2000)}
    write(client, rows)
    wait_until(lambda: len(cluster.status()["ranges"]) >= 4)
    erase(client, rows, [key for key in rows if not key.endswith(b"00")])
    with writer(cluster.redis(1)) as acknowledged:
        wait_for_starts(cluster, b"")
    rows |= acknowledged
    assert everything(client) == rows
    wait_until(lambda: sum(node["ranges"] for node in cluster.status()["nodes"]
                           if node["role"] == "memory") == 3)
    wait_until(lambda: len(call_etcd(cluster, "range", "ranges")["kvs"]) == 1)

    cluster.down()
    cluster.up()
    assert everything(cluster.redis()) == rows
    assert starts(cluster.status()) == [b""]


def test_an_operators_split_stays_until_all_keys_above_it_are_erased(cluster):
    """The range below still has the erased keys, in the memtable that the split left shared."""
    client = cluster.patient()
    rows = fill_four_ranges(cluster)
    cluster.run("split", "e")
    erase(client, rows, [b"d0"])
    erase(client, rows, [key for key in rows if key.startswith(b"b")])
    wait_for_starts(cluster, b"", b"c", b"d", b"e")
    assert everything(client) == rows
    assert client.get("b1") is None

    rows[b"b2"] = b"new"
    client.set("b2", "new")
    cluster.run("split", "b")
    for node in cluster.nodes():
        if node["role"] != "etcd":
            cluster.kill(node["name"])
    cluster.up()
    wait_for_starts(cluster, b"", b"b", b"c", b"d", b"e")
    assert everything(cluster.redis()) == rows
