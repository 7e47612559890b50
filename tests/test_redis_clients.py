"""Stock Redis clients and raw sockets against a real cluster."""

import itertools
import os
import pty
import random
import re
import select
import signal
import socket
import ssl
import subprocess
import termios
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
import redis

from cluster import wait_until
from conftest import managed_cluster
from greedy import MIB, command
from patience import Patient, patiently
from sanitizers import SANITIZED

# Many connections share keys here, so in a slow build their writes would overtake each other.
pytestmark = [pytest.mark.long_lease] if SANITIZED else []

PASSWORD = "the-password-9b2e"
NODE_CLIENTS = pytest.mark.parametrize("script", [
    Path(__file__).parent / "node" / name for name in ("ioredis.js", "node-redis.js")
], ids=lambda path: path.stem)


def divided(cluster):
    """Keys below "m" belong to compute-0 and the rest to compute-1."""
    cluster.run("split", "m")
    cluster.run("move", "a", "compute-0")
    cluster.run("move", "m", "compute-1")
    return cluster


@pytest.fixture(scope="module")
def cluster(shared_cluster):
    return divided(shared_cluster)


class Guarded:
    """A cluster with one compute node, run by hand so that it has a password and no TLS."""

    def __init__(self, cluster):
        cluster.up(compute=1)
        self._names = ["compute-0", *(node["name"] for node in cluster.nodes("memory"))]
        for name in self._names:
            cluster.kill(name, signal.SIGTERM)
        for name, text in ("password", PASSWORD), ("secret", "the-secret"):
            (path := cluster.dir / name).touch(0o600)
            path.write_text(text)
        self.node, self._dir = cluster.node, cluster.dir
        self.url = f"redis://:{PASSWORD}@{self.node('compute-0')['resp']}"
        self._processes = {name: self._start(name) for name in self._names}

    def _start(self, name):
        node = self.node(name)
        with open(node["log"], "ab") as log:
            return subprocess.Popen(
                [*node["argv"], "--password-file=password", "--secret-file=secret"],
                stdout=log, stderr=log, cwd=self._dir)

    def wait(self):
        wait_until(lambda: subprocess.run(words_of(self, "redis-cli", "-a", PASSWORD, "-e", "GET",
                                                   "k"), capture_output=True).returncode == 0)

    def stop(self, names=None):
        for name in names or self._names:
            self._processes[name].kill()
            self._processes[name].wait()

    def restart(self):
        self.stop(["compute-0"])
        self._processes["compute-0"] = self._start("compute-0")
        self.wait()


@pytest.fixture(scope="module")
def guarded(tmp_path_factory):
    with managed_cluster(tmp_path_factory.mktemp("guarded") / "cluster") as cluster:
        node = Guarded(cluster)
        try:
            node.wait()
            yield node
        finally:
            node.stop()


def address(cluster):
    host, port = cluster.node("compute-0")["resp"].split(":")
    return host, int(port)


def words_of(cluster, program, *args):
    host, port = address(cluster)
    return [program, "-h", host, "-p", str(port), *args]


def unless_refused(output):
    """Raises what `patiently` understands."""
    if refusal := re.search(r"(BUSY|UNKNOWN) .*", output):
        raise redis.ResponseError(refusal[0])
    return output


def run(words, stdin=b""):
    """Returns the output of the first run in which nothing was refused."""
    def attempt():
        done = subprocess.run(words, input=stdin, capture_output=True, timeout=300)
        output = unless_refused((done.stdout + done.stderr).decode(errors="replace"))
        assert (done.returncode, done.stderr) == (0, b""), output
        return output

    return patiently(attempt)


def tool(cluster, program, *args, stdin=b""):
    return run(words_of(cluster, program, *args), stdin)


def converse(cluster, request, then_stop=False):
    """Sends the bytes, and returns all that comes back until the server closes the connection."""
    def attempt():
        with socket.create_connection(address(cluster), timeout=60) as connection:
            connection.sendall(request)
            if then_stop:
                connection.shutdown(socket.SHUT_WR)
            replies = connection.makefile("rb").read()
        unless_refused(replies.decode(errors="replace"))
        return replies

    return patiently(attempt)


def test_redis_cli_with_arguments_and_on_stdin(cluster):
    assert tool(cluster, "redis-cli", "SET", "cli", "two words") == "OK\n"
    assert tool(cluster, "redis-cli", "GET", "cli") == "two words\n"
    script = b"SET cli 1\nSET cli 2 IFEQ 1\nRANGE cli clj\nDEL cli\n"
    assert tool(cluster, "redis-cli", stdin=script).split() == ["OK", "OK", "cli", "2", "1"]
    assert tool(cluster, "redis-cli", "-3", "PING") == "PONG\n"


@pytest.mark.parametrize("flags", [[], ["-3"]], ids=["resp2", "resp3"])
def test_redis_cli_at_a_terminal(cluster, flags):
    ours, theirs = pty.openpty()
    termios.tcsetwinsize(theirs, (24, 200))

    def screen_until(pattern):
        screen = b""
        while not re.search(pattern, text := re.sub(rb"\x1b\[[\d;]*\w|\r", b"", screen), re.S):
            assert select.select([ours], [], [], 60)[0], screen
            screen += os.read(ours, 65536)
        return text.decode()

    def enter(line):
        os.write(ours, line.encode() + b"\r")
        screen = unless_refused(screen_until(rb"\n.*\d(\(TX\))?> $"))
        return screen.splitlines()[1:-1]

    settings = {**os.environ, "TERM": "xterm", "REDISCLI_HISTFILE": os.devnull}
    with subprocess.Popen(words_of(cluster, "redis-cli", *flags), env=settings,
                          stdin=theirs, stdout=theirs, stderr=theirs) as cli:
        try:
            screen_until(rb"\d> $")
            for line, reply in [(r'set tty "\x00\xff"', "OK"), ("get tty", r'"\x00\xff"'),
                                ("get ttz", "(nil)"), ("keys tty*", '1) "tty"'),
                                ("range tty ttz", '1) "tty"'), ("type tty", "string"),
                                ("lpop tty", '(error) ERR unknown command "lpop"')]:
                assert patiently(lambda: enter(line))[0] == reply
            assert "RANGE start end [LIMIT count] [REV] [AT id]" in enter("help range")[1]
            os.write(ours, b"quit\r")
            assert cli.wait(60) == 0
        finally:
            cli.kill()
            os.close(ours)
            os.close(theirs)


def test_redis_cli_loads_with_pipe_and_lists_with_scan(cluster):
    keys = [f"{prefix}/{i:04}" for prefix in ("load", "pipe") for i in range(1500)]
    load = b"".join(command("SET", key, "v") for key in keys[1:]) + b"SET load/0000 v\n"
    assert "errors: 0, replies: 3000" in tool(cluster, "redis-cli", "--pipe", stdin=load)
    assert tool(cluster, "redis-cli", "--scan", "--pattern", "pipe/*").split() == keys[1500:]
    assert tool(cluster, "redis-cli", "--scan", "--pattern", "[lp]???/*").split() == keys
    assert tool(cluster, "redis-cli", "KEYS", "[lp]???/*").split() == keys


def test_redis_cli_with_a_password_finds_the_biggest_key(guarded):
    def cli(*args, stdin=b""):
        return tool(guarded, "redis-cli", "--no-auth-warning", "-a", PASSWORD, *args, stdin=stdin)

    assert tool(guarded, "redis-cli", "GET", "big").startswith("NOAUTH")
    assert cli("-x", "SET", "big", stdin=bytes(5000)) == "OK\n"
    report = cli("-3", "--bigkeys")
    assert """Biggest string found '"big"' has 5000 bytes""" in report
    assert f"Sampled {int(cli('DBSIZE'))} keys" in report


@pytest.mark.parametrize("shape", ["-n 2000", "-n 20000 -P 16 -r 1000", "-n 500 -d 4096 -r 100"])
def test_redis_benchmark(cluster, shape):
    report = tool(cluster, "redis-benchmark", "-t", "set,get", "--csv", *shape.split())
    assert [line.split(",")[0] for line in report.splitlines()] == ['"test"', '"SET"', '"GET"']


@NODE_CLIENTS
@pytest.mark.parametrize("case", ["values", "batches", "ranges"])
def test_node_clients(cluster, script, case):
    run(["node", script, case, f"redis://{cluster.node('compute-0')['resp']}"])


@NODE_CLIENTS
def test_node_clients_give_their_password_again_after_a_restart(guarded, script):
    def attempt():
        with subprocess.Popen(["node", script, "restart", guarded.url], text=True,
                              stdout=subprocess.PIPE, stderr=subprocess.PIPE) as client:
            try:
                if client.stdout.readline():
                    guarded.restart()
                errors = unless_refused(client.communicate(timeout=120)[1])
            finally:
                client.kill()
        assert client.returncode == 0, errors

    patiently(attempt)


def test_redis_py_gives_its_password_again_after_a_restart(guarded):
    client = Patient.from_url(guarded.url)
    assert client.set("python", "kept")
    guarded.restart()
    assert client.get("python") == b"kept"


def test_a_tls_client_is_not_left_waiting_on_a_plain_port(cluster):
    with socket.create_connection(address(cluster), timeout=60) as connection:
        with pytest.raises(ssl.SSLError):
            ssl.create_default_context().wrap_socket(connection, server_hostname="localhost")


@pytest.mark.parametrize("node", [0, 1])
@pytest.mark.parametrize("prefix", ["a", "z"])
def test_every_command_on_every_node(cluster, node, prefix):
    client = cluster.patient(node, decode_responses=True, client_name="ledger")
    call = client.execute_command
    group = f"{prefix}/{{every:{node}}}"
    fare, state, tip = group + "fare", group + "state", group + "tip"

    assert client.get(fare) is None
    assert client.set(fare, "1", xx=True) is None
    assert client.set(fare, "1", nx=True)
    assert client.set(fare, "2", nx=True) is None
    assert client.set(fare, "2", get=True) == "1"
    assert not call("SET", fare, "3", "IFEQ", "1")
    assert call("SET", fare, "3", "IFEQ", "2")
    assert client.mset({state: "paid", tip: ""})
    assert client.mget(fare, "absent", "missing", tip) == ["3", None, None, ""]
    assert client.exists(fare, tip, "absent") == 2
    assert client.set(fare + "large", bytes(1 << 20))
    assert client.exists(*[fare + "large"] * 100) == 100  # More than a reply's 64 MiB.
    assert client.delete(fare + "large") == 1
    assert call("RANGE", group, group + "~") == [fare, "3", state, "paid", tip, ""]
    assert call("RANGE", group, tip, "REV", "LIMIT", 1) == [state, "paid"]
    assert list(client.scan_iter(match=group + "*", count=2)) == [fare, state, tip]
    assert client.keys(group + "*e") == [fare, state]
    assert (client.type(fare), client.strlen(state)) == ("string", 4)
    snapshot = call("SNAPSHOT", "OPEN", group, group + "~", "TTL", 600)
    assert patiently(lambda: client.pipeline().set(fare, "4").get(fare).delete(tip).exists(tip)
                     .execute()) == [True, "4", 1, 0]
    assert call("RANGE", group, state, "AT", snapshot) == [fare, "3"]
    assert call("SNAPSHOT", "CLOSE", snapshot) == "OK"
    with pytest.raises(redis.ResponseError, match="CROSSSLOT .* 256 groups"):
        client.delete(fare, *range(256))
    with pytest.raises(redis.ResponseError, match="invalid expire time"):
        client.set(fare, "5", ex=-1)
    assert cluster.patient(1 - node).get(fare) == b"4"
    assert client.delete(fare, state, tip) == 2

    assert client.ping() and client.echo("hi") == "hi"
    assert client.client_getname() == "ledger"
    assert client.info()["node_name"] == f"compute-{node}"
    assert all(client.info()[field] > 0 for field in (
        "used_memory", "connected_clients", "total_commands_processed"))
    assert client.config_get("save") == {"save": ""}
    assert client.command()["mset"]["step_count"] == 2


def test_the_largest_key_and_value_and_one_byte_more(cluster):
    client = cluster.patient()
    key, value = b"y" + os.urandom(4095), os.urandom(MIB)
    assert client.set(key, value)
    for too_large in [(key + b"k", b""), (key, value + b"v"), (key, value * 20)]:
        with pytest.raises(redis.ResponseError, match="limited"):
            client.set(*too_large)
    assert client.get(key) == value
    assert client.delete(key) == 1


def test_pipelines_on_hot_keys_answer_as_if_run_one_at_a_time(new_cluster):
    new_cluster.up()
    cluster = divided(new_cluster)
    attempts = itertools.count()

    def check(seed):
        draw, attempt = random.Random(seed), next(attempts)
        keys = [f"{prefix}/hot{attempt:03}/{i}".encode() for prefix in "bx" for i in range(2)]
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
        replies = pipeline.execute(raise_on_error=False)
        for error in (reply for reply in replies if isinstance(reply, Exception)):
            raise error
        assert replies == expected

    with ThreadPoolExecutor() as threads:
        list(threads.map(lambda seed: patiently(lambda: check(seed)), range(4)))


def test_a_pipeline_larger_than_the_socket_buffers_both_ways(cluster):
    pipeline = cluster.redis().pipeline(transaction=False)
    text = os.urandom(MIB // 2)
    for _ in range(120):
        pipeline.echo(text)
    assert all(reply == text for reply in pipeline.execute())


@pytest.mark.parametrize("count", [1, 30000])
def test_a_client_that_stops_sending_still_gets_its_replies(cluster, count):
    request = b"SET half open\r\n" + b"GET half\r\n" * count + b"GET unfinis"
    assert converse(cluster, request, then_stop=True) == b"+OK\r\n" + b"$4\r\nopen\r\n" * count


def test_resp3(cluster):
    replies = converse(cluster, b"HELLO 3\r\nGET r4\r\nSET r3 v\r\nMGET r3 r4\r\nQUIT\r\n")
    assert replies.startswith(b"%7\r\n") and b"proto\r\n:3\r\n" in replies
    assert replies.endswith(b"_\r\n+OK\r\n*2\r\n$1\r\nv\r\n_\r\n+OK\r\n")


@pytest.mark.parametrize("garbage", [b"*1\r\n$9999999999\r\n", b"*99999999999\r\n",
                                     b"*1\r\n$-5\r\n", b"*1\r\n$1\r\nabc\r\n", b'GET "open\r\n',
                                     b"\xff" * 65536],
                         ids=range(6))
def test_malformed_input_closes_only_its_own_connection(cluster, garbage):
    bystander = cluster.patient()
    identity = bystander.client_id()
    replies = converse(cluster, b"SET before 1\r\n" + garbage)
    assert replies.startswith(b"+OK\r\n-ERR Protocol error") and replies.count(b"\n") == 2
    assert bystander.delete("before") == 1
    assert bystander.client_id() == identity


def test_a_client_that_never_reads_and_then_vanishes_harms_no_one(cluster):
    client = cluster.patient()
    value = os.urandom(MIB // 4)
    client.set("unread", value)
    with socket.create_connection(address(cluster), timeout=60) as connection:
        connection.sendall(b"GET unread\r\n" * 1_000_000)
        assert client.get("unread") == value
        assert cluster.metrics("compute-0")["weir_resp_commands_total"] < 1_000_000
    assert client.delete("unread") == 1
