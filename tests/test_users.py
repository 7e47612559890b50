"""A user's keys bind it at a compute node's Redis port, at a proxy, and at the owners."""

import contextlib
import hashlib
import json
import os
import select
import subprocess
from unittest import mock

import pytest
import redis

import cpp_program
from cluster import WEIR, weir
from conftest import managed_cluster
from patience import Patient, patiently, pipelined
from preload import preload
from waiting import wait_until

USERS = f"""
user trips on >of-trips ~trip:* %R~rate:* %W~audit:* +@all
user reader on #{hashlib.sha256(b"of-reader").hexdigest()} allkeys +@read
"""


def save(path, text):
    draft = path.with_suffix(".new")
    draft.touch(0o600)
    draft.write_text(text)
    draft.rename(path)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    folder = tmp_path_factory.mktemp("users")
    with managed_cluster(folder / "cluster") as made:
        made.users = folder / "users"
        save(made.users, USERS)
        flag = f"--users-file={made.users}"
        made.up(tls=True, proxies=1, compute_args=flag, proxy_args=flag)
        made.run("split", "rate:5", "--and", "trip:5", "--and", "s")
        for key in ("rate:1", "rate:9", "secret", "trip:1", "trip:9"):
            assert made.patient().set(key, "1")
        yield made


@contextlib.contextmanager
def proxy_as(cluster, user, ca=None):
    """It knows no rules itself, so only the owners stand in its way."""
    save(password := cluster.users.with_name(user), f"of-{user}")
    port = cluster.base_port + 50
    words = [WEIR, "proxy", f"--nodes={cluster.node('compute-0')['address']}", "--lanes=1",
             f"--cluster-id={cluster.status()['cluster_id']}", f"--resp=127.0.0.1:{port}",
             "--metrics=127.0.0.1:0", f"--user={user}", f"--password-file={password}",
             f"--tls-ca-file={ca or cluster.tls / 'ca.crt'}"]
    with subprocess.Popen(words, stderr=subprocess.PIPE, text=True) as proxy:
        try:
            assert any("serves RESP" in line for line in proxy.stderr)
            with Patient("127.0.0.1", port, password=f"of-{user}") as client:
                client.log = proxy.stderr
                yield client
        finally:
            proxy.terminate()
        assert "stopped cleanly" in proxy.stderr.read()


def connect(cluster, way, user):
    if way == "owners":
        return proxy_as(cluster, user)
    host, port = cluster.node(way)["resp"].split(":")
    return Patient(host, int(port), ssl=True, ssl_ca_certs=str(cluster.tls / "ca.crt"),
                   username=user, password=f"of-{user}")


def replace(cluster, text, news):
    logs = [cluster.dir / f"logs/compute-{index}.log" for index in range(2)]
    counts = [log.read_text().count(news) for log in logs]
    save(cluster.users, text)
    wait_until(lambda: all(log.read_text().count(news) > n for log, n in zip(logs, counts)))


def is_denied(client, line):
    try:
        client.execute_command(*line.split())
    except redis.exceptions.NoPermissionError:
        return True
    return False


@pytest.mark.parametrize("way", ["compute-0", "proxy-0", "owners"])
def test_a_user_reaches_only_its_keys(cluster, way):
    others = cluster.patient().execute_command("SNAPSHOT", "OPEN", "s", "t").decode()
    feeds = [cluster.patient().execute_command("FEED", "OPEN", "rate:", end).decode()
             for end in ("rate;", "t")]
    with connect(cluster, way, "trips") as client:
        own = client.execute_command("SNAPSHOT", "OPEN", "trip:", "trip;").decode()
        allowed = ["SET trip:1 2 GET", "MGET rate:1 trip:9", "SET audit:1 x", "DEL audit:1",
                   "EXISTS audit:1 rate:9", "MSET trip:{7}a 1 trip:{7}b 2", "TTL rate:1",
                   "MSET audit:{7}a 1 audit:{7}b 2", "RANGE rate: rate;", "RANGE trip: trip; REV",
                   "SCAN 0 MATCH trip:*", "KEYS rate:*", f"RANGE trip: trip; AT {own}",
                   f"SNAPSHOT CLOSE {own}", "DELRANGE trip:2 trip:8", "FEED OPEN trip: trip;",
                   f"FEED READ {feeds[0]}", f"FEED READ {feeds[0]} UNTIL {feeds[1]}"]
        denied = ["GET secret", "EXISTS secret", "MGET trip:1 secret", "SET secret 2", "DEL rate:1",
                  "MSET rate:{7}a 1 rate:{7}b 2", "EXPIRE rate:1 1", "GET audit:1", "INCR audit:1",
                  "SET audit:1 x GET", "RANGE rate: trip;", "SCAN 0", "KEYS *", "DBSIZE",
                  "SNAPSHOT OPEN s t", f"RANGE s t AT {others}", f"SNAPSHOT CLOSE {others}",
                  "DELRANGE rate: rate;", "DELRANGE trip: u", "FEED OPEN audit: audit;",
                  f"FEED READ {feeds[1]}", f"FEED READ {feeds[1]} UNTIL {feeds[1]}"]
        assert [line for line in allowed + denied if is_denied(client, line)] == denied
    assert cluster.patient().mget("rate:1", "secret", "trip:9") == [b"1"] * 3
    assert cluster.patient().execute_command("RANGE", "s", "t", "AT", others) == [b"secret", b"1"]


@pytest.mark.parametrize("way", ["compute-0", "proxy-0", "owners"])
def test_a_range_delete_is_logged_with_its_user_unless_it_is_denied(cluster, way):
    with connect(cluster, way, "trips") as client:
        assert is_denied(client, f"DELRANGE trip:{way} u")
        assert not is_denied(client, f"DELRANGE trip:{way} trip:{way}~")

    def lines():
        return [line for log in cluster.dir.glob("logs/*.log")
                for line in log.read_text().splitlines() if f"trip:{way}" in line]

    origin = "the native port" if way == "owners" else "127.0.0.1"
    for line in wait_until(lines):
        assert f"user trips asks, from {origin}" in line and f"trip:{way}~" in line


@pytest.mark.parametrize("way", ["compute-0", "owners"])
def test_open_connections_follow_the_file(cluster, way):
    with connect(cluster, way, "reader") as client:
        assert is_denied(client, "SET secret 2")
        replace(cluster, "user reader on hunter2", "keeping the old --users-file: line 1: word 4")
        assert client.get("secret") == b"1"
        replace(cluster, "", "read the changed --users-file")
        assert is_denied(client, "GET secret")
        replace(cluster, USERS, "read the changed --users-file")
        assert client.get("secret") == b"1"
    assert "hunter2" not in (cluster.dir / "logs/compute-0.log").read_text()


@pytest.mark.parametrize("way", ["compute-0", "owners"])
def test_a_writer_learns_sizes_but_compares_no_deadline(cluster, way):
    with connect(cluster, way, "trips") as client:
        assert client.set("audit:{8}a", "hello", ex=3600)
        assert client.strlen("audit:{8}a") == 5
        assert patiently(lambda: client.pipeline().strlen("audit:{8}a").strlen("audit:{8}b")
                         .execute()) == [5, 0]
        assert is_denied(client, "EXPIRE audit:{8}a 7200 GT")
        assert is_denied(client, "EXPIRE audit:{8}a 7200 LT")
        assert is_denied(client, "GETRANGE audit:{8}a 0 1")
        assert client.persist("audit:{8}a")


@pytest.mark.parametrize("way", ["compute-0", "owners"])
def test_another_users_cursor_shows_no_key(cluster, way):
    cursor, keys = cluster.patient().scan(0, "s*", 1)
    assert cursor and keys == [b"secret"]
    with connect(cluster, way, "trips") as client:
        with pytest.raises(redis.exceptions.NoPermissionError) as refusal:
            client.scan(cursor)
        assert "secret" not in str(refusal.value)
        assert client.scan(cursor, "rate:*") == (0, [])
        cursor, _ = cluster.patient().scan(0, "rate:*", 1)
        assert client.scan(cursor, "rate:*") == (0, [b"rate:9"])


@pytest.mark.parametrize("way", ["compute-0", "owners"])
def test_a_feed_cursor_beyond_the_users_keys_gives_no_page(cluster, way):
    for key in ("trip:6", "trip:7"):
        cluster.run("split", key)
    cursor = cluster.patient().execute_command("FEED", "OPEN", "trip:6", "z")
    assert cluster.patient().set("trip:6", "1") and cluster.patient().delete("trip:6")
    with connect(cluster, way, "trips") as client:
        assert is_denied(client, f"FEED READ {cursor.decode()} LIMIT 1")


def test_nor_does_it_with_until(cluster, tmp_path):
    words = [cpp_program.build("user_feed", tmp_path), cluster.status()["cluster_id"],
             cluster.node("compute-0")["address"], cluster.tls / "ca.crt", "trips", "of-trips"]
    for key in ("trip:6", "trip:7"):
        cluster.run("split", key)
    client = cluster.patient()

    def read(end):
        cursor = client.execute_command("FEED", "OPEN", "trip:6", end)
        assert client.set("trip:6", "1") and client.delete("trip:6")
        until = client.execute_command("FEED", "OPEN", "trip:6", end)
        return subprocess.check_output([*words, cursor, until], text=True, timeout=60)

    assert wait_until(lambda: (outcome := read("z")) in ("ok", "denied") and outcome) == "denied"
    wait_until(lambda: read("trip:8") == "ok")


def test_a_long_mget_needs_no_right_to_the_keys_between(cluster):
    with proxy_as(cluster, "trips") as client:
        assert client.mget(["rate:1", *(f"trip:x{n}" for n in range(4096))])[0] == b"1"


def test_a_proxy_without_a_certificate_reports_a_broken_ca_file(cluster, tmp_path):
    save(ca := tmp_path / "ca.crt", (cluster.tls / "ca.crt").read_text())
    with proxy_as(cluster, "trips", ca) as client:
        assert client.get("trip:1")
        save(ca, "broken")
        assert select.select([client.log], [], [], 60)[0]
        assert any("keeping the old TLS files" in line for line in client.log)


def test_a_writer_does_not_read_back_its_pipelined_write(cluster):
    with connect(cluster, "owners", "trips") as client:
        with pytest.raises(redis.exceptions.NoPermissionError):
            pipelined(client, [("SET", "audit:9", "v"), ("GET", "audit:9")])


def test_a_proxy_whose_login_has_lapsed_logs_in_again(cluster):
    def is_served():
        with contextlib.suppress(redis.RedisError), \
                redis.Redis("127.0.0.1", cluster.base_port + 50, password="changed") as later:
            return later.get("rate:1") == b"1"

    with connect(cluster, "owners", "trips") as client:
        assert client.get("rate:1") == b"1"
        try:
            replace(cluster, "", "read the changed --users-file")
            save(cluster.users.with_name("trips"), "changed")
            replace(cluster, USERS.replace("of-trips", "changed"), "read the changed --users-file")
            wait_until(is_served)
        finally:
            replace(cluster, USERS, "read the changed --users-file")


def test_a_denied_close_leaves_the_part_that_its_user_may_read(cluster):
    snapshot = cluster.patient().execute_command("SNAPSHOT", "OPEN", "rate:", "t").decode()
    with connect(cluster, "owners", "trips") as client:
        assert client.get("rate:1") == b"1"
        assert is_denied(client, f"SNAPSHOT CLOSE {snapshot}")
        assert is_denied(client, "SNAPSHOT OPEN rate: t")
    rows = cluster.patient().execute_command("RANGE", "rate:", "rate:5", "AT", snapshot)
    assert rows == [b"rate:1", b"1"]


def test_the_status_names_each_node_that_refuses_a_changed_file(cluster):
    def named(fault):
        status = json.loads(weir("status", "--json", "--dir", cluster.dir, "--secret-file", copy,
                                 check=False).stdout)
        names = {one["cause"].split()[0] for one in status["problems"] if fault in one["cause"]}
        assert not (names and status["complete"])
        return names

    computes, memories = ({node["name"] for node in cluster.nodes(role)}
                          for role in ("compute", "memory"))
    secret = cluster.credential("secret")
    save(copy := cluster.users.with_name("secret"), secret)
    save(cluster.tls / "secret", f"{secret}\n# also: old")
    save(cluster.users, "user trips on >of-trips -@admin")
    try:
        wait_until(lambda: named("--users-file (line 1: word 5") == computes)
        wait_until(lambda: named("secret: line 2") == computes | memories)
        wait_until(lambda: cluster.metrics("proxy-0")["weir_refused_files"] == 1)
    finally:
        save(cluster.tls / "secret", secret)
        replace(cluster, USERS, "read the changed --users-file")
    wait_until(lambda: not named("has refused"))


def test_a_waiting_feed_read_ends_with_its_users_rights(cluster):
    with connect(cluster, "compute-0", "reader") as client:
        cursor = client.execute_command("FEED", "OPEN", "quiet", "quieter")
        connection = client.connection_pool.get_connection("FEED")
        commands = [("PING",), ("FEED", "READ", cursor, "BLOCK", 30_000)]
        connection.send_packed_command(connection.pack_commands(commands))
        assert connection.read_response() == b"PONG"
        replace(cluster, "", "read the changed --users-file")
        try:
            with pytest.raises(redis.exceptions.NoPermissionError):
                connection.read_response()
        finally:
            replace(cluster, USERS, "read the changed --users-file")


def test_the_cpp_client_names_its_user(cluster, tmp_path):
    words = [cpp_program.build("user_client", tmp_path), cluster.status()["cluster_id"],
             cluster.node("compute-0")["address"], cluster.tls / "ca.crt"]

    def put(*rest):
        return subprocess.check_output([*words, *rest], text=True, timeout=60)

    assert put("trips", "of-trips", "trip:3", "secret") == "ok\ndenied\n"
    assert "wrong user or password" in put("trips", cluster.credential("password"), "trip:3")
    assert "wrong password" in put("", "of-trips", "trip:3")


def test_the_cpp_client_secures_its_connections_at_its_limit_of_threads(cluster, tmp_path):
    words = [cpp_program.build("user_client", tmp_path), cluster.status()["cluster_id"],
             cluster.node("compute-0")["address"], cluster.tls / "ca.crt", "trips", "of-trips",
             "trip:4"]
    with mock.patch.dict(os.environ):
        preload("few_threads", tmp_path)
        for room in "01":
            os.environ["THREAD_ROOM"] = room
            wait_until(lambda: subprocess.check_output(words, text=True, timeout=60) == "ok\n")


def test_users_need_a_password_for_the_default_user(tmp_path):
    save(users := tmp_path / "users", USERS)
    done = weir("proxy", "--nodes=127.0.0.1:0", "--cluster-id=none", f"--users-file={users}",
                check=False)
    assert "--users-file needs --password-file" in done.stderr
