"""Nodes refuse unsafe or mistaken settings, and strangers get nothing from their ports."""

import contextlib
import json
import random
import shutil
import socket
import subprocess

import pytest
import redis

from cluster import CRASH, WEIR, reserve_ports, wait_until, weir
from patience import Patient

SECRET, PASSWORD = "the-secret-4f1c", "the-password-9b2e"


class HandMade:
    """Nodes started as an operator would, all on one block of loopback ports."""

    def __init__(self, folder):
        self.dir = folder
        self.next_port, self.reservation = reserve_ports()
        self.etcd = "http://" + self.address()
        self.processes = []

    def address(self, host="127.0.0.1"):
        self.next_port += 1
        return f"{host}:{self.next_port}"

    def file(self, text):
        path = self.dir / f"credential-{len(text)}"
        path.write_text(text + "\n")
        path.chmod(0o600)
        return path

    def node_words(self, role, name, **flags):
        own = {"resp": self.address()} if role == "compute" else {
            "data_dir": self.dir / name, "pool_size": "32MiB"}
        flags = {"name": name, "etcd_endpoints": self.etcd, "lanes": 1, "listen": self.address(),
                 "metrics": self.address(), **own, **flags}
        return [role, *(f"--{flag.replace('_', '-')}={value}" for flag, value in flags.items())]

    def refusal(self, role, name, **flags):
        done = weir(*self.node_words(role, name, **flags), check=False)
        assert done.returncode == 1
        return done.stderr

    def spawn(self, *words):
        with open(self.dir / "log", "ab") as log:
            self.processes.append(subprocess.Popen(words, stdout=log, stderr=log))

    def admin(self, *args):
        return weir(*args, "--etcd-endpoints", self.etcd, check=False)

    def close(self):
        codes = []
        for process in reversed(self.processes):
            process.terminate()
            codes.append(process.wait(60))
        self.reservation.close()
        for data_dir in self.dir.glob("*/"):
            shutil.rmtree(data_dir, ignore_errors=True)
        return codes[:-1]  # etcd ends by the signal.


@pytest.fixture(scope="module")
def secured(tmp_path_factory):
    made = HandMade(tmp_path_factory.mktemp("secured"))
    try:
        made.spawn("etcd", f"--data-dir={made.dir}/etcd", f"--listen-client-urls={made.etcd}",
                   f"--advertise-client-urls={made.etcd}",
                   f"--listen-peer-urls=http://{made.address()}")
        credentials = {"secret_file": made.file(SECRET), "password_file": made.file(PASSWORD)}
        for role, name in [("compute", "c"), *(("memory", f"m{i}") for i in range(3))]:
            made.spawn(WEIR, *made.node_words(role, name, etcd_timeout="60s", **credentials))
        wait_until(lambda: made.admin("init").returncode == 0)
        status = ("status", "--json", "--secret-file", made.file(SECRET))
        wait_until(lambda: '"healthy":true' in made.admin(*status).stdout)
        made.nodes = json.loads(made.admin(*status).stdout)["nodes"]
        yield made
    finally:
        codes = made.close()
    log = (made.dir / "log").read_text(errors="replace")
    assert codes == [0] * 4 and not CRASH.search(log), log
    assert SECRET not in log and PASSWORD not in log


def client_of(made, password):
    host, port = made.nodes[0]["resp"].split(":")
    return Patient(host, int(port), password=password, socket_timeout=60)


@pytest.mark.parametrize("role, flag", [("compute", "listen"), ("compute", "resp"),
                                        ("compute", "metrics"), ("memory", "listen")])
def test_no_port_leaves_loopback_without_credentials(secured, role, flag):
    exposed = {flag: secured.address("0.0.0.0")}
    assert "--secret-file" in secured.refusal(role, "exposed", **exposed)
    if role == "compute":
        assert "--password-file" in secured.refusal(
            role, "exposed", secret_file=secured.file(SECRET), **exposed)


def test_mistakes_name_their_cause(secured):
    refusal = secured.refusal
    assert "cluster runs with --ack disk" in refusal("compute", "new", ack="memory")
    assert "name c is in use" in refusal("compute", "c")
    assert "in use by another process" in refusal("memory", "m0")
    assert "--pool-size" in refusal("memory", "new", pool_size="1MiB")
    assert "must hold" in refusal("compute", "new", secret_file=secured.file(""))
    assert "cannot read --secret-file" in refusal("compute", "new", secret_file=secured.dir / "no")
    for flag, field in [("listen", "address"), ("resp", "resp"), ("metrics", "metrics")]:
        taken = secured.nodes[0][field]
        message = refusal("compute", "new", **{flag: taken})
        assert taken in message and "already in use" in message
    nowhere = "http://" + secured.address()
    assert f"cannot reach etcd at {nowhere}" in refusal(
        "compute", "new", etcd_endpoints=nowhere, etcd_timeout="0")
    assert len(json.loads(secured.admin("status", "--json").stdout)["nodes"]) == 4


def test_a_folder_serves_only_its_own_node_and_cluster(secured, cluster):
    cluster.down()
    data_dir = cluster.node("memory-0")["data_dir"]
    assert 'node "memory-0"' in secured.refusal("memory", "other", data_dir=data_dir)
    assert "another cluster" in secured.refusal("memory", "memory-0", data_dir=data_dir)
    cluster.up()


def test_a_wrong_password_gets_nothing(secured):
    assert client_of(secured, PASSWORD).set("fare", "12")
    for password in (None, "wrong", SECRET):
        for command in (("GET", "fare"), ("SET", "fare", "0"), ("RANGE", "", "")):
            with pytest.raises(redis.RedisError, match="(?i)authentication|password"):
                client_of(secured, password).execute_command(*command)
    assert client_of(secured, PASSWORD).get("fare") == b"12"


def test_a_wrong_secret_gets_nothing(secured):
    for flags in ((), ("--secret-file", secured.file("wrong")),
                  ("--password-file", secured.file(PASSWORD))):
        status = json.loads(secured.admin("status", "--json", *flags).stdout)
        assert not status["healthy"] and not any(node["up"] for node in status["nodes"])
        assert secured.admin("move", "k", "c", *flags).returncode == 1
    assert secured.admin("move", "k", "c", "--secret-file", secured.file(SECRET)).returncode == 0


def test_garbage_on_every_port_harms_no_one(cluster):
    rng = random.Random(1)
    payloads = [b"", b"\0" * 5000, b"\xff" * 5000, b"*999999999999\r\n", b"*1\r\n$-7\r\n",
                b"POST /metrics HTTP/1.1\r\nContent-Length: 99999999999\r\n\r\n",
                b"GET /metrics HTTP/1.1\r\nRange: bytes=99999999-5,-0\r\n\r\n",
                b"GET /" + b"a" * 100_000 + b" HTTP/1.1\r\n\r\n",
                *(rng.randbytes(size) for size in (1, 7, 64, 1000, 1 << 20))]
    bystander = cluster.patient()
    bystander.set("before", "1")
    nodes = cluster.nodes("compute") + cluster.nodes("memory")
    addresses = [node[port] for node in nodes for port in ("address", "resp", "metrics")
                 if port in node]
    with contextlib.ExitStack() as left_open:
        for address in addresses:
            host, port = address.split(":")
            left_open.enter_context(socket.create_connection((host, int(port)))).sendall(b"*")
            for payload in payloads:
                with socket.create_connection((host, int(port)), timeout=30) as stranger:
                    with contextlib.suppress(ConnectionError):
                        stranger.sendall(payload)
        assert bystander.set("after", "2")
        assert cluster.patient(1).mget("before", "after") == [b"1", b"2"]
        cluster.wait_healthy()
        assert all(cluster.metrics(node["name"]) for node in nodes)
