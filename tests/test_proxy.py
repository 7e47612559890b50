"""`weir proxy`: the Redis port as a process of its own."""

import json
import signal
import subprocess
import time

import pytest
import redis

from cluster import WEIR, weir
from patience import Patient
from recorded.history import FENCE_S
from recorded.recorder import encode
from test_fencing import ask, connect, frozen, reply_to, write
from waiting import wait_until


def test_a_connection_outlasts_frozen_and_killed_compute_nodes(new_cluster):
    cluster = new_cluster
    cluster.up(compute=3, proxies=1)
    assert [sorted(node) for node in cluster.nodes("proxy")] == [
        ["argv", "log", "metrics", "name", "pid", "resp", "role"]]
    with connect(cluster, "proxy-0") as client:
        cluster.run("move", "trip", "compute-0")
        write(client, b"trip", b"requested")
        with frozen(cluster, "compute-0"):
            write(client, b"trip", b"started")
        # In the end it has only a node that it was not told of.
        cluster.run("local", "add", "compute")
        cluster.run("move", "trip", "compute-3")
        wait_until(lambda: cluster.metrics("proxy-0")["weir_proxy_known_nodes"] == 4)
        for number in range(3):
            cluster.kill(f"compute-{number}")
            write(client, b"trip", b"%d" % number)
    assert cluster.patient(3).get("trip") == b"2"


def test_a_frozen_proxy_is_fenced(new_cluster):
    cluster = new_cluster
    cluster.up(proxies=1)
    with connect(cluster, "proxy-0") as client:
        write(client, b"trip", b"requested")
        with frozen(cluster, "proxy-0"):
            client.sendall(encode((b"SET", b"trip", b"started")))
            time.sleep(FENCE_S)
            assert cluster.patient().set("trip", "completed")
        assert reply_to(client).startswith("-BUSY")
        write(client, b"next", b"requested")
    assert cluster.patient().get("trip") == b"completed"
    assert cluster.metrics("proxy-0")["weir_lease_fences_total"] > 0


def test_a_stop_answers_exactly_the_commands_that_it_carried_out(new_cluster):
    cluster = new_cluster
    cluster.up(proxies=1, proxy_args="--lease-timeout=60s")
    with connect(cluster, "proxy-0") as client, client.makefile("rb") as replies:
        assert ask(client, b"INCR", b"count") == ":1"
        client.sendall(encode((b"INCR", b"count")) * 2000)
        first = replies.readline()
        cluster.kill("proxy-0", signal.SIGINT)
        counts = [int(reply[1:]) for reply in [first, *replies] if reply.startswith(b":")]
    assert int(cluster.patient().get("count")) == counts[-1] == len(counts) + 1
    wait_until(lambda: "stopped cleanly" in (cluster.dir / "logs/proxy-0.log").read_text())
    cluster.start("proxy-0")
    with connect(cluster, "proxy-0") as client:
        assert ask(client, b"EXISTS", b"count") == ":1"


def test_it_needs_only_the_clients_credentials(new_cluster, tmp_path):
    cluster = new_cluster
    cluster.up(proxies=2, tls=True)
    assert not [word for word in cluster.node("proxy-0")["argv"] if word.endswith("secret")]
    report = json.loads(cluster.run("bench", "--interface=proxy", "--keys=2000", "--rate=500",
                                    "--duration=1s", "--settle=0", "--read-back",
                                    "--json").stdout.splitlines()[-1])
    assert report["node_totals"]["proxy"]["weir_resp_commands_total"] > 0
    assert report["node_totals"]["compute"]["weir_resp_commands_total"] == 0
    assert "weir_owner_" not in cluster.metrics_page("proxy-1")

    # Without a certificate its own port is plain, and so must stay on this machine.
    port = cluster.base_port + 50
    flags = {"nodes": cluster.node("compute-0")["address"], "metrics": "127.0.0.1:0",
             "cluster-id": cluster.status()["cluster_id"].upper(), "resp": f"127.0.0.1:{port}",
             "password-file": cluster.tls / "password", "tls-ca-file": cluster.tls / "ca.crt"}

    def words(changes):
        return ["proxy", *(f"--{k}={v}" for k, v in {**flags, **changes}.items() if v)]

    (wrong := tmp_path / "wrong").touch(0o600)
    wrong.write_text("another password")
    for changes, complaint in [
            ({"password-file": wrong}, "wrong password"),
            ({"cluster-id": "0" * 32, "connect-timeout": "3s"}, "another cluster"),
            ({"cluster-id": "hunter2"}, "32 characters"),
            ({"resp": f"0.0.0.0:{port}"}, "needs --tls-cert-file"),
            ({"resp": f"0.0.0.0:{port}", "password-file": None}, "needs --password-file"),
            ({"resp": cluster.node("proxy-0")["resp"]}, "give --resp another address")]:
        assert complaint in weir(*words(changes), check=False).stderr

    with subprocess.Popen([WEIR, *words({})], stderr=subprocess.PIPE, text=True) as proxy:
        try:
            assert any("serves RESP" in line for line in proxy.stderr)
            with pytest.raises(redis.AuthenticationError):
                redis.Redis("127.0.0.1", port).get("trip")
            assert Patient("127.0.0.1", port, password=cluster.credential("password")).set("k", "v")
        finally:
            proxy.terminate()
        assert "stopped cleanly" in proxy.stderr.read()
    assert proxy.returncode == 0


def test_a_scan_goes_on_at_any_port_and_outlasts_a_node(new_cluster):
    cluster = new_cluster
    cluster.up(compute=3, proxies=1)
    wait_until(lambda: cluster.metrics("proxy-0")["weir_proxy_known_nodes"] == 3)
    host, port = cluster.node("proxy-0")["resp"].split(":")
    clients = [Patient(host, int(port)), *(cluster.patient(number) for number in range(3))]
    keys = [b"{trip}%02d" % number for number in range(40)]
    assert clients[0].mset(dict.fromkeys(keys, "v"))
    cursor, found = 0, []
    for page in range(14):
        cursor, more = clients[page % len(clients)].scan(cursor, count=3)
        found += more
        if page == 7:
            cluster.kill("compute-2")  # It has just issued the cursor.
            clients.pop()
    assert (cursor, found) == (0, keys)
    with pytest.raises(redis.ResponseError, match="invalid cursor"):
        clients[0].scan(12345)


def test_an_operator_lists_and_kills_the_clients_of_every_lane(new_cluster):
    cluster = new_cluster
    cluster.up(proxies=1, proxy_lanes=2)
    host, port = cluster.nodes("proxy")[0]["resp"].split(":")
    operator = redis.Redis(host, int(port))
    assert operator.config_set("slowlog-log-slower-than", 0)
    with connect(cluster, "proxy-0") as first, connect(cluster, "proxy-0") as second:
        for client in first, second:
            write(client, b"trip", b"secret")
            address = "%s:%d" % client.getsockname()
            assert [row["cmd"] for row in operator.client_list()
                    if row["addr"] == address] == ["set"]
            assert operator.slowlog_get(1)[0]["command"] == b"set trip"
            assert operator.client_kill(address)
            assert client.recv(1) == b""
    assert len(operator.client_list()) == 1
