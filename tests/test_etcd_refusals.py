"""etcd that fills up, refuses, or has a frozen member, with real processes."""

import base64
import contextlib
import http.server
import json
import shutil
import signal
import subprocess
import threading
import time
import urllib.error
from pathlib import Path

import pytest

from admin import call_etcd, fill_four_ranges, owners, post_to_etcd
from cluster import reserve_ports, weir
from waiting import wait_until

QUOTA = 4 << 20
COMPUTE_LEASE_SECONDS = 3


@pytest.fixture
def small_quota(monkeypatch, tmp_path):
    (tmp_path / "etcd").write_text(
        f'#!/bin/bash\nETCD_QUOTA_BACKEND_BYTES={QUOTA} exec -a "$0" {shutil.which("etcd")} "$@"')
    (tmp_path / "etcd").chmod(0o755)
    monkeypatch.setenv("PATH", str(tmp_path), prepend=":")


def encode(text):
    return base64.b64encode(text.encode()).decode()


def put(cluster, key, size):
    post_to_etcd(cluster, "kv/put", {"key": encode(key), "value": encode("x" * size)})


def fill(cluster, key_of):
    with pytest.raises(urllib.error.HTTPError, match="429"):
        for number in range(2 * QUOTA // 100_000):
            put(cluster, key_of(number), 100_000)


def usage(cluster, member="etcd-0"):
    return post_to_etcd(cluster, "maintenance/status", {}, member)


def log(cluster, name):
    return (cluster.dir / cluster.node(name)["log"]).read_text()


def troubles(cluster, name):
    return [series.split('"')[1] for series, level in cluster.metrics(name).items()
            if series.startswith("weir_etcd_trouble{") and level]


def expect_report(cluster, reason, cause, remedy):
    """In the status, and in the metrics and the log of a node of each kind."""
    problem = wait_until(lambda: [problem for problem in cluster.status()["problems"]
                                  if cause in problem["cause"]])[0]
    assert remedy in problem["remedy"]
    for name in ("compute-0", "memory-0"):
        wait_until(lambda: troubles(cluster, name) == [reason] and cause in log(cluster, name))


def expect_no_report(cluster):
    wait_until(lambda: not cluster.status()["problems"] and not troubles(cluster, "memory-0"))


@pytest.mark.usefixtures("small_quota")
def test_history_stays_bounded_whichever_nodes_run_and_watches_go_on(cluster):
    def write_a_quota_of_history():
        for _ in range(4):
            for _ in range(128):
                put(cluster, "/weir/journals/many", QUOTA // 4 // 128)
            # A put makes etcd count the pages that it has freed.
            wait_until(lambda: put(cluster, "/weir/journals/many", 1)
                       or int(usage(cluster)["dbSizeInUse"]) < QUOTA / 2)

    fill_four_ranges(cluster)
    put(cluster, "/another-program/key", 10)
    for name in ("compute-0", "compute-1"):
        cluster.kill(name, signal.SIGSTOP)
    write_a_quota_of_history()
    write_a_quota_of_history()
    for name in ("compute-0", "compute-1"):
        cluster.kill(name, signal.SIGCONT)
    assert "errors" not in usage(cluster) and "NOSPACE" not in log(cluster, "etcd-0")
    assert post_to_etcd(cluster, "kv/range", {"key": encode("/another-program/key")})["kvs"]
    cluster.wait_healthy()
    cluster.run("node", "drain", "compute-0")  # The planner hears of this only from etcd.
    assert owners(cluster) == {"compute-1": 4}


@pytest.mark.usefixtures("small_quota")
def test_a_node_starts_on_an_etcd_that_history_has_filled(new_cluster):
    cluster = new_cluster
    cluster.up(etcd=3, compute=1)
    cluster.patient().set("key", "value")
    for node in cluster.nodes("compute") + cluster.nodes("memory"):
        cluster.kill(node["name"], signal.SIGTERM)
    fill(cluster, lambda _: "/weir/journals/many")
    wait_until(lambda: "NOSPACE" in str(usage(cluster)))
    cluster.up()
    assert cluster.patient().get("key") == b"value"
    expect_no_report(cluster)
    for member in cluster.nodes("etcd"):
        assert int(usage(cluster, member["name"])["dbSize"]) < QUOTA / 2


@pytest.mark.usefixtures("small_quota")
def test_an_etcd_that_other_keys_have_filled_is_reported(cluster):
    fill(cluster, lambda number: f"/another-program/{number}")
    expect_report(cluster, "full", "etcd is full", "alarm disarm")
    meanwhile = cluster.status()
    assert meanwhile["healthy"] and not meanwhile["complete"]
    assert cluster.run("status").stdout.startswith("DEGRADED")
    keys = {"key": encode("/another-program/"), "range_end": encode("/another-program0")}
    assert int(post_to_etcd(cluster, "kv/deleterange", keys)["deleted"]) > QUOTA / 100_000 / 2
    expect_no_report(cluster)
    cluster.run("local", "add", "compute")


def test_an_etcd_that_demands_a_user_is_reported(cluster):
    post_to_etcd(cluster, "auth/user/add", {"name": "root", "password": "word"})
    post_to_etcd(cluster, "auth/role/add", {"name": "root"})
    post_to_etcd(cluster, "auth/user/grant", {"user": "root", "role": "root"})
    post_to_etcd(cluster, "auth/enable", {})
    expect_report(cluster, "permission", "user name is empty", "auth disable")


def test_an_etcd_without_a_leader_is_reported(new_cluster):
    cluster = new_cluster
    cluster.up(etcd=3, compute=1)
    cluster.kill("etcd-1")
    cluster.kill("etcd-2")
    expect_report(cluster, "no_leader", "no leader", "weir local up")
    told = weir("status", "--etcd-endpoints", cluster.node("etcd-0")["address"], check=False)
    assert "bring back a majority" in told.stderr


def test_an_etcd_without_its_gateway_is_explained(tmp_path):
    port, reservation = reserve_ports()
    url = f"http://127.0.0.1:{port}"
    (tmp_path / "etcd.yml").write_text(json.dumps({
        "data-dir": str(tmp_path / "data"), "listen-client-urls": url, "advertise-client-urls": url,
        "listen-peer-urls": f"http://127.0.0.1:{port + 1}", "enable-grpc-gateway": False}))
    with reservation, subprocess.Popen(["etcd", "--config-file", tmp_path / "etcd.yml"]) as etcd:
        try:
            wait_until(lambda: "enable-grpc-gateway: true" in weir(
                "status", "--etcd-endpoints", url, check=False).stderr, timeout=30)
        finally:
            etcd.kill()


def test_an_etcd_whose_certificate_cannot_call_its_gateway_is_explained(tmp_path):
    port, reservation = reserve_ports()
    url = f"https://127.0.0.1:{port}"
    for name, usage in ("etcd", "serverAuth"), ("weir", "clientAuth"):
        subprocess.run(["openssl", "req", "-x509", "-newkey", "rsa:2048", "-noenc", "-subj",
                        f"/CN={name}", "-keyout", f"{name}.key", "-out", f"{name}.crt", "-addext",
                        f"extendedKeyUsage={usage}", "-addext", "subjectAltName=IP:127.0.0.1"],
                       cwd=tmp_path, check=True)
    (tmp_path / "both.crt").write_text("".join(map(Path.read_text, tmp_path.glob("*.crt"))))
    words = ["etcd", f"--listen-client-urls={url}", f"--advertise-client-urls={url}",
             f"--listen-peer-urls=http://127.0.0.1:{port + 1}", "--cert-file=etcd.crt",
             "--key-file=etcd.key", "--trusted-ca-file=both.crt", "--client-cert-auth"]
    with reservation, subprocess.Popen(words, cwd=tmp_path) as etcd:
        try:
            wait_until(lambda: "etcd's own certificate allow clientAuth" in weir(
                "status", "--etcd-endpoints", url, "--etcd-ca-file=etcd.crt",
                "--etcd-cert-file=weir.crt", "--etcd-key-file=weir.key", check=False,
                cwd=tmp_path).stderr)
        finally:
            etcd.kill()


@contextlib.contextmanager
def refusing_endpoint(status, body):
    class Handler(http.server.BaseHTTPRequestHandler):
        def do_POST(self):
            self.rfile.read(int(self.headers["Content-Length"]))
            self.send_response(status)
            self.end_headers()
            self.wfile.write(json.dumps(body).encode())

    with http.server.HTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, args=(0.05,)).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}"
        finally:
            server.shutdown()


@pytest.mark.parametrize("status, body, words", [
    (400, {"code": 9, "message": "etcdserver: rpc not supported for learner"}, "voting members"),
    (400, {"error": {"code": 9, "message": "rpc not supported for learner"}}, "voting members"),
    (429, {"code": 8, "message": "etcdserver: too many requests"}, "too many requests"),
], ids=["learner", "learner in a stream", "busy"])
def test_a_refusing_endpoint_is_passed_over(shared_cluster, status, body, words):
    with refusing_endpoint(status, body) as url:
        both = f"{url},{shared_cluster.node('etcd-0')['address']}"
        assert json.loads(weir("status", "--json", "--etcd-endpoints", both).stdout)["cluster_id"]
        assert words in weir("status", "--etcd-endpoints", url, check=False).stderr


def births(cluster):
    """When each key that hangs on a lease was made. One that ran out would be made again."""
    entries = call_etcd(cluster, "range", "live")["kvs"]
    entries += post_to_etcd(cluster, "kv/range", {"key": encode("/weir/planner")})["kvs"]
    return {base64.b64decode(entry["key"]): entry["create_revision"] for entry in entries}


@pytest.mark.parametrize("frozen", ["follower", "leader"])
def test_a_frozen_member_ends_no_lease(new_cluster, frozen):
    cluster = new_cluster
    cluster.up(etcd=3)
    # The nodes turn to the first member.
    ids = [usage(cluster, f"etcd-{index}")["header"]["member_id"] for index in range(3)]
    leader = ids[0 if frozen == "leader" else 1]
    post_to_etcd(cluster, "maintenance/transfer-leadership", {"targetID": leader},
                 f"etcd-{ids.index(usage(cluster)['leader'])}")
    before = births(cluster)
    time.sleep(COMPUTE_LEASE_SECONDS + 1)  # A new leader prolongs every lease once.
    cluster.kill("etcd-0", signal.SIGSTOP)
    time.sleep(2 * COMPUTE_LEASE_SECONDS)
    cluster.kill("etcd-0", signal.SIGCONT)
    time.sleep(2)  # In which a former leader revokes the leases that it thinks are over.
    assert births(cluster) == before


def test_a_drain_outlasts_the_lease_and_ends_with_the_process(cluster):
    def draining():
        return [node["name"] for node in cluster.status()["nodes"] if node["draining"]]

    def live():
        return {json.loads(base64.b64decode(entry["value"]))["node"]: entry["lease"]
                for entry in call_etcd(cluster, "range", "live")["kvs"]}

    cluster.run("node", "drain", "compute-0")
    post_to_etcd(cluster, "lease/revoke", {"ID": live()["compute-0"]})
    wait_until(lambda: "compute-0" in live())
    assert draining() == ["compute-0"]

    cluster.kill("compute-0")
    cluster.start("compute-0")
    assert draining() == []
    cluster.run("node", "drain", "compute-0")
    cluster.kill("compute-0", signal.SIGTERM)
    assert draining() == []
