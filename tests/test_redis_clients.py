"""Stock Redis clients and raw sockets against a real cluster."""

import os
import random
import socket
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest
import redis

MIB = 1 << 20


@pytest.fixture(scope="module")
def cluster(shared_cluster):
    """Keys below "m" belong to compute-0 and the rest to compute-1."""
    shared_cluster.run("split", "m")
    shared_cluster.run("move", "a", "compute-0")
    shared_cluster.run("move", "m", "compute-1")
    return shared_cluster


def address(cluster, index=0):
    host, port = cluster.node(f"compute-{index}")["resp"].split(":")
    return host, int(port)


def tool(cluster, program, *args, stdin=b""):
    host, port = address(cluster)
    done = subprocess.run([program, "-h", host, "-p", str(port), *args], input=stdin,
                          capture_output=True, timeout=300)
    assert (done.returncode, done.stderr) == (0, b""), done.stdout
    return done.stdout.decode()


def encode(*words):
    return b"*%d\r\n" % len(words) + b"".join(b"$%d\r\n%s\r\n" % (len(w), w) for w in words)


def converse(cluster, request):
    """Sends the bytes, and returns all that comes back until the server closes the connection."""
    with socket.create_connection(address(cluster), timeout=60) as connection:
        connection.sendall(request)
        return connection.makefile("rb").read()


def test_redis_cli_with_arguments_and_on_stdin(cluster):
    assert tool(cluster, "redis-cli", "SET", "cli", "two words") == "OK\n"
    assert tool(cluster, "redis-cli", "GET", "cli") == "two words\n"
    script = b"SET cli 1\nSET cli 2 IFEQ 1\nRANGE cli clj\nDEL cli\n"
    assert tool(cluster, "redis-cli", stdin=script).split() == ["OK", "OK", "cli", "2", "1"]
    assert tool(cluster, "redis-cli", "-3", "PING") == "PONG\n"


def test_redis_cli_loads_with_pipe_and_lists_with_scan(cluster):
    keys = [f"{prefix}/{i:04}" for prefix in ("load", "pipe") for i in range(1500)]
    load = b"".join(encode(b"SET", key.encode(), b"v") for key in keys[1:]) + b"SET load/0000 v\n"
    assert "errors: 0, replies: 3000" in tool(cluster, "redis-cli", "--pipe", stdin=load)
    assert tool(cluster, "redis-cli", "--scan", "--pattern", "pipe/*").split() == keys[1500:]
    assert tool(cluster, "redis-cli", "--scan", "--pattern", "[lp]???/*").split() == keys


@pytest.mark.parametrize("shape", [["-n", "2000"], ["-n", "20000", "-P", "16", "-r", "1000"]])
def test_redis_benchmark(cluster, shape):
    report = tool(cluster, "redis-benchmark", "-t", "set,get", "--csv", *shape)
    assert [line.split(",")[0] for line in report.splitlines()] == ['"test"', '"SET"', '"GET"']


@pytest.mark.parametrize("node", [0, 1])
@pytest.mark.parametrize("prefix", ["a", "z"])
def test_every_command_on_every_node(cluster, node, prefix):
    client = cluster.redis(node, decode_responses=True, client_name="ledger")
    run = client.execute_command
    group = f"{prefix}/{{every:{node}}}"
    fare, state, tip = group + "fare", group + "state", group + "tip"

    assert client.get(fare) is None
    assert client.set(fare, "1", xx=True) is None
    assert client.set(fare, "1", nx=True)
    assert client.set(fare, "2", nx=True) is None
    assert client.set(fare, "2", get=True) == "1"
    assert not run("SET", fare, "3", "IFEQ", "1")
    assert run("SET", fare, "3", "IFEQ", "2")
    assert client.mset({state: "paid", tip: ""})
    assert client.mget(fare, "absent", "missing", tip) == ["3", None, None, ""]
    assert client.exists(fare, tip, "absent") == 2
    assert client.set(fare + "large", bytes(1 << 20))
    assert client.exists(*[fare + "large"] * 100) == 100  # More than a reply's 64 MiB.
    assert client.delete(fare + "large") == 1
    assert run("RANGE", group, group + "~") == [fare, "3", state, "paid", tip, ""]
    assert run("RANGE", group, tip, "REV", "LIMIT", 1) == [state, "paid"]
    assert list(client.scan_iter(match=group + "*", count=2)) == [fare, state, tip]
    transaction = client.pipeline().set(fare, "4").get(fare).delete(tip).exists(tip)
    assert transaction.execute() == [True, "4", 1, 0]
    with pytest.raises(redis.ResponseError, match="equal up to"):
        client.delete(fare, "other")
    with pytest.raises(redis.ResponseError, match="EX"):
        client.set(fare, "5", ex=10)
    assert cluster.redis(1 - node).get(fare) == b"4"
    assert client.delete(fare, state, tip) == 2

    assert client.ping() and client.echo("hi") == "hi"
    assert client.client_getname() == "ledger"
    assert client.info()["node_name"] == f"compute-{node}"
    assert client.config_get("save") == {"save": ""}
    assert client.command()["mset"]["step_count"] == 2


def test_the_largest_key_and_value_and_one_byte_more(cluster):
    client = cluster.redis()
    key, value = b"y" + os.urandom(4095), os.urandom(MIB)
    assert client.set(key, value)
    for too_large in [(key + b"k", b""), (key, value + b"v"), (key, value * 20)]:
        with pytest.raises(redis.ResponseError, match="limited"):
            client.set(*too_large)
    assert client.get(key) == value
    assert client.delete(key) == 1


def test_pipelines_on_hot_keys_answer_as_if_run_one_at_a_time(cluster):
    def check(seed):
        draw = random.Random(seed)
        keys = [f"{prefix}/hot{seed}/{i}".encode() for prefix in "bx" for i in range(2)]
        pipeline = cluster.redis(seed % 2).pipeline(transaction=False)
        model, expected = {}, []
        for step in range(3000):
            key, kind = draw.choice(keys), draw.random()
            if kind < 0.45:
                model[key] = b"%d" % step
                pipeline.set(key, model[key])
                expected.append(True)
            elif kind < 0.9:
                pipeline.get(key)
                expected.append(model.get(key))
            elif kind < 0.94:
                pipeline.delete(key)
                expected.append(int(model.pop(key, None) is not None))
            elif kind < 0.97:
                pipeline.mget(keys)
                expected.append([model.get(each) for each in keys])
            else:
                pipeline.execute_command("RANGE", key, key + b"~")
                expected.append([key, model[key]] if key in model else [])
        assert pipeline.execute() == expected

    with ThreadPoolExecutor() as threads:
        list(threads.map(check, range(4)))


def test_a_pipeline_larger_than_the_socket_buffers_both_ways(cluster):
    pipeline = cluster.redis().pipeline(transaction=False)
    text = os.urandom(MIB // 2)
    for _ in range(120):
        pipeline.echo(text)
    assert all(reply == text for reply in pipeline.execute())


@pytest.mark.parametrize("count", [1, 30000])
def test_a_client_that_stops_sending_still_gets_its_replies(cluster, count):
    with socket.create_connection(address(cluster), timeout=60) as connection:
        connection.sendall(b"SET half open\r\n" + b"GET half\r\n" * count + b"GET unfinis")
        connection.shutdown(socket.SHUT_WR)
        assert connection.makefile("rb").read() == b"+OK\r\n" + b"$4\r\nopen\r\n" * count


def test_resp3(cluster):
    replies = converse(cluster, b"HELLO 3\r\nGET r3\r\nSET r3 v\r\nMGET r3 r4\r\nQUIT\r\n")
    assert replies.startswith(b"%7\r\n") and b"proto\r\n:3\r\n" in replies
    assert replies.endswith(b"_\r\n+OK\r\n*2\r\n$1\r\nv\r\n_\r\n+OK\r\n")


@pytest.mark.parametrize("garbage", [b"*1\r\n$9999999999\r\n", b"*99999999999\r\n", b"*-5\r\n",
                                     b"*1\r\n$1\r\nabc\r\n", b'GET "open\r\n', b"\xff" * 65536],
                         ids=range(6))
def test_malformed_input_closes_only_its_own_connection(cluster, garbage):
    bystander = cluster.redis(single_connection_client=True)
    identity = bystander.client_id()
    replies = converse(cluster, b"SET before 1\r\n" + garbage)
    assert replies.startswith(b"+OK\r\n-ERR Protocol error") and replies.count(b"\n") == 2
    assert bystander.delete("before") == 1
    assert bystander.client_id() == identity


def test_a_client_that_never_reads_and_then_vanishes_harms_no_one(cluster):
    client = cluster.redis()
    value = os.urandom(MIB // 4)
    client.set("unread", value)
    with socket.create_connection(address(cluster), timeout=60) as connection:
        connection.sendall(b"GET unread\r\n" * 1_000_000)
        assert client.get("unread") == value
        assert cluster.metrics("compute-0")["weir_resp_commands_total"] < 1_000_000
    assert client.delete("unread") == 1
