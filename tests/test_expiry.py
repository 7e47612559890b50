"""Expiry and range deletes on real nodes. The simulator has exact times and wrong clocks."""

import subprocess
import time

import pytest
import redis

from cluster import wait_until
from conftest import managed_cluster

# A fence refuses a part of a pipeline, and ends a DELRANGE across ranges as UNKNOWN.
pytestmark = pytest.mark.long_lease

FAR = 4_000_000_000  # In 2096.

# Each line is a command and the reply that Valkey gives too.
DIALOGUE = f"""
TTL k -> -2
EXPIRE k 100 -> 0
PERSIST k -> 0
GETEX k EX 100 -> None
SET k 1 -> b'OK'
PTTL k -> -1
EXPIRETIME k -> -1
PERSIST k -> 0
EXPIRE k 100 XX -> 0
EXPIRE k 100 GT -> 0
EXPIRE k 100 XX LT -> 0
EXPIREAT k {FAR} LT -> 1
EXPIREAT k {FAR + 1} NX -> 0
EXPIREAT k {FAR} GT -> 0
PEXPIREAT k {FAR}600 xx gt -> 1
EXPIRETIME k -> {FAR + 1}
INCR k -> 2
INCRBYFLOAT k 1 -> b'3'
APPEND k 0 -> 2
SETRANGE k 0 4 -> 2
SET k 5 KEEPTTL GET -> b'40'
PEXPIRETIME k -> {FAR}600
SET k 6 NX EX 1 -> None
GETEX k -> b'5'
GETEX k EXAT {FAR} -> b'5'
EXPIRETIME k -> {FAR}
GETEX k PERSIST -> b'5'
TTL k -> -1
SETEX k 1000 7 -> b'OK'
GETSET k 8 -> b'7'
TTL k -> -1
PSETEX k 1000000 9 -> b'OK'
PERSIST k -> 1
EXPIRE k 0 -> 1
EXISTS k -> 0
SET k 1 PXAT 1 -> b'OK'
GET k -> None
SET k 1 EXAT 1 -> b'OK'
INCR k -> 1
GETEX k PXAT 1 -> b'1'
DEL k -> 0
MULTI -> b'OK'
INCR k -> b'QUEUED'
EXPIRE k 1000 NX -> b'QUEUED'
TTL k -> b'QUEUED'
PEXPIRE k -1 -> b'QUEUED'
APPEND k new -> b'QUEUED'
TTL k -> b'QUEUED'
EXEC -> [1, 1, 1000, 1, 3, -1]
SET k v EX 0 -> invalid expire time in 'set' command
SET k v PX x -> value is not an integer or out of range
SET k v EX 10000000000000000 -> invalid expire time in 'set' command
SETEX k -1 v -> invalid expire time in 'setex' command
GETEX k EX 0 -> invalid expire time in 'getex' command
GETEX k EX x -> value is not an integer or out of range
GETEX missing PXAT -1 -> None
GETEX missing EX x -> None
EXPIRE k 9223370399119966 -> invalid expire time in 'expire' command
EXPIRE k -9999999999999999 -> invalid expire time in 'expire' command
PEXPIRE k 9223372036854770000 -> invalid expire time in 'pexpire' command
EXPIRE k 1 AB -> Unsupported option AB
EXPIRE k 1 NX XX -> NX and XX, GT or LT options at the same time are not compatible
EXPIRE k 1 GT LT -> GT and LT options at the same time are not compatible
PEXPIREAT k 9223372036854775807 -> 1
PEXPIRETIME k -> 9223372036854775807
GET k -> b'new'
""".strip().splitlines()


def converse(client):
    """In one pipeline, so that each command must also wait for those before it."""
    client.response_callbacks.clear()
    commands = [line.partition(" -> ")[0] for line in DIALOGUE]
    pipeline = client.pipeline(transaction=False)
    for command in commands:
        pipeline.execute_command(*command.split())
    replies = pipeline.execute(raise_on_error=False)
    return [f"{command} -> {reply}" for command, reply in zip(commands, replies)]


def keys_in(client, *words):
    return client.execute_command("RANGE", *words)[::2]


def test_the_replies_are_those_of_redis(shared_cluster):
    assert converse(shared_cluster.redis()) == DIALOGUE


def test_no_read_shows_an_expired_key_but_an_older_snapshot_does(shared_cluster):
    client = shared_cluster.patient()
    shared_cluster.run("split", "r/m")
    reads = [lambda: keys_in(client, "r/", "r/b"), lambda: keys_in(client, "r/", "r0"),
             lambda: client.mget("r/a", "r/b"), lambda: client.mget("r/a", "r/z")]
    for read in reads:
        for key in ("r/a", "r/z"):
            client.set(key, "v", px=1)
        time.sleep(0.3)  # Polling would itself make them expire.
        assert not any(read())
    client.set("r/a", "v")
    snapshot = client.execute_command("SNAPSHOT", "OPEN", "r/", "r0", "TTL", 600)
    client.pexpire("r/a", 20)
    wait_until(lambda: not client.exists("r/a"))
    assert keys_in(client, "r/", "r0", "AT", snapshot) == [b"r/a"]


def test_delrange_spans_ranges_and_keeps_its_place_in_a_pipeline(shared_cluster):
    for key in ("d/3", "d/5"):
        shared_cluster.run("split", key)
    pipeline = shared_cluster.redis().pipeline(transaction=False)
    for number in range(9):
        pipeline.set(f"d/{number}", 1)
    pipeline.execute_command("DELRANGE", "d/1", "d/8")
    pipeline.incr("d/6").get("d/7").execute_command("DELRANGE", "d/9", "d/0")
    pipeline.execute_command("RANGE", "d/", "d0")
    assert pipeline.execute()[9:] == [b"OK", 1, None, b"OK",
                                      [b"d/0", b"1", b"d/6", b"1", b"d/8", b"1"]]


def test_deadlines_and_range_deletes_outlast_a_restart_and_a_dump(cluster, tmp_path):
    client = cluster.patient()
    for key in ("cleared", "expired", "lasting"):
        client.set(key, "v")
    client.set("expiring", "v", exat=FAR)
    client.pexpire("expired", 20)
    client.execute_command("DELRANGE", "c", "d")
    wait_until(lambda: not client.exists("expired"))
    cluster.down()
    cluster.up()
    cluster.run("dump", tmp_path / "dump")
    with managed_cluster(tmp_path / "other") as other:
        other.up(compute=1)
        other.run("restore", tmp_path / "dump")
        for client in (cluster.patient(), other.patient()):
            assert keys_in(client, "", "") == [b"expiring", b"lasting"]
            assert client.execute_command("EXPIRETIME", "expiring") == FAR
            assert client.ttl("lasting") == -1


def test_flushall_needs_its_flag(cluster):
    cluster.run("split", "m")
    for key in ("", "z"):
        cluster.patient().set(key, "v")
    with pytest.raises(redis.ResponseError, match="--allow-flush"):
        cluster.redis().flushall()
    with pytest.raises(redis.ResponseError, match="--allow-flush"):
        cluster.redis().execute_command("DELRANGE", "", "")
    assert cluster.patient().dbsize() == 2

    def flushes():
        try:
            return cluster.patient().flushall()
        except redis.ConnectionError:
            return False

    cluster.kill("compute-0")
    with subprocess.Popen([*cluster.node("compute-0")["argv"], "--allow-flush"]) as node:
        try:
            wait_until(flushes)
            assert cluster.patient().dbsize() == 0
        finally:
            node.kill()


def test_keys_with_one_deadline_vanish_together_from_a_read_across_ranges(cluster):
    client, keys = cluster.patient(), "abcd"
    for index, key in enumerate(keys):
        cluster.run("split", key)
        cluster.run("move", key, f"compute-{index % len(cluster.nodes('compute'))}")
    for _ in range(100):
        deadline = int(1000 * time.time()) + 30
        for key in keys:
            client.set(key, "v", pxat=deadline)
        while rows := client.execute_command("RANGE", "", ""):
            assert len(rows) == 2 * len(keys), rows
