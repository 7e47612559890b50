"""On a cluster with TLS, every port serves the right credentials and no others."""

import contextlib
import hmac
import json
import os
import re
import shutil
import signal
import socket
import ssl
import struct
import subprocess
from pathlib import Path

import pytest
import redis

from cluster import WEIR, weir
from conftest import managed_cluster
from waiting import wait_until

OWNER, VERBS, REPLICA, LEASE = 1, 2, 3, 4
SERVICES = {"compute": [OWNER], "memory": [VERBS, REPLICA, LEASE]}
REFUSALS_OF_CREDENTIALS = range(2, 7)
PAGE = b"process_cpu_seconds_total"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """Its memory nodes demand a certificate of every caller; its compute nodes do not."""
    with managed_cluster(tmp_path_factory.mktemp("tls") / "cluster") as made:
        made.welcome = made.up(tls=True, memory_args="--poison --tls-require-client-cert").stdout
        assert made.patient().set("fare", "12")
        yield made


@pytest.fixture
def wrong_file(tmp_path):
    path = tmp_path / "wrong"
    path.write_text("wrong\n")
    path.chmod(0o600)
    return path


def weir_nodes(cluster):
    return cluster.nodes("compute") + cluster.nodes("memory")


def connect(cluster, address, cert=None, ca="ca", version=ssl.TLSVersion.MAXIMUM_SUPPORTED):
    """`cert` and `ca` name files of the cluster. Without `ca` it is plain TCP."""
    host, port = address.removeprefix("https://").split(":")
    plain = socket.create_connection((host, int(port)), timeout=60)
    if ca is None:
        return plain
    context = ssl.create_default_context(cafile=cluster.tls / f"{ca}.crt")
    context.maximum_version = version
    if cert:
        context.load_cert_chain(cluster.tls / f"{cert}.crt", cluster.tls / f"{cert}.key")
    return context.wrap_socket(plain, server_hostname=host)


def ask(cluster, address, request, **options):
    """What the port says before it closes."""
    answer = b""
    with contextlib.suppress(ssl.SSLError, ConnectionError):
        with connect(cluster, address, **options) as peer:
            peer.sendall(request)
            while part := peer.recv(65536):
                answer += part
    return answer


def get(cluster, address, path="/metrics", token="", **options):
    request = f"GET {path} HTTP/1.0\r\nAuthorization: Bearer {token}\r\n\r\n".encode()
    return ask(cluster, address, request, **options)


@pytest.mark.parametrize("version", [ssl.TLSVersion.TLSv1_2, ssl.TLSVersion.TLSv1_3])
@pytest.mark.long_lease
def test_the_redis_port(cluster, version):
    def fare(password, **options):
        request = (f"AUTH {password}\r\n" if password else "") + "GET fare\r\nQUIT\r\n"
        return ask(cluster, cluster.node("compute-0")["resp"], request.encode(), version=version,
                   **options)

    password = cluster.credential("password")
    wait_until(lambda: b"$2\r\n12" in fare(password))
    wait_until(lambda: b"$2\r\n12" in fare(password, cert="client"))
    for wrong in ("", "wrong", cluster.credential("secret"), cluster.credential("metrics-token")):
        answer = fare(wrong, cert="node")
        assert b"NOAUTH" in answer and b"12" not in answer
    assert fare(password, cert="etcd-client") == b""
    assert re.fullmatch(rb"-ERR this port needs TLS.*\r\n", fare(password, ca=None))


@pytest.mark.long_lease
def test_stock_clients(cluster):
    line = re.search(r"Try it: +(.*)", cluster.welcome)[1]
    assert subprocess.check_output(line + " PING", shell=True, timeout=60) == b"PONG\n"
    value = os.urandom(1 << 20)
    assert cluster.patient(0).set("large", value)
    assert cluster.patient(1).mget(["large"] * 20) == [value] * 20
    with pytest.raises(redis.ConnectionError, match="certificate verify failed"):
        cluster.redis(ssl_ca_certs=str(cluster.tls / "etcd-ca.crt")).ping()


def test_the_metrics_ports(cluster):
    token = cluster.run("metrics-token").stdout.strip()
    assert token == cluster.credential("metrics-token")
    for node in weir_nodes(cluster):
        address = node["metrics"]
        assert PAGE in get(cluster, address, token=token, cert="client")
        assert (PAGE in get(cluster, address, token=token)) == (node["role"] == "compute")
        assert get(cluster, address, token=token, cert="etcd-client") == b""
        assert b"needs TLS" in get(cluster, address, token=token, ca=None)
        for wrong in ("", "wrong", token[:-1], cluster.credential("secret")):
            answer = get(cluster, address, token=wrong, cert="node")
            assert answer.startswith(b"HTTP/1.1 401") and PAGE not in answer


def test_the_ports_of_etcd(cluster):
    for address in (f"127.0.0.1:{cluster.base_port + offset}" for offset in (90, 190)):
        assert b"etcdserver" in get(cluster, address, "/version", ca="etcd-ca", cert="etcd-client")
        for cert in (None, "client", "node"):
            assert get(cluster, address, "/version", ca="etcd-ca", cert=cert) == b""
        assert b"etcdserver" not in get(cluster, address, "/version", ca=None)


def test_the_node_ports_take_no_proof_from_outside_the_session(cluster):
    """Python cannot see TLS's channel binding, which puts it in the place of a relay."""
    secret = cluster.credential("secret").encode()
    for node in weir_nodes(cluster):
        for service in SERVICES[node["role"]]:
            for proves in (True, False):
                with connect(cluster, node["address"], cert="node") as peer:
                    replies = peer.makefile("rb")
                    opening = replies.read(244)
                    versions_and_names = opening[48:]
                    greeting = os.urandom(32) + struct.pack("<II", service, 0) + versions_and_names
                    claim = bytes(129)
                    proved = b"weir caller" + greeting + opening[8:] + claim
                    proof = hmac.digest(secret, proved, "sha256")
                    proofs = (proof if proves else b"").ljust(64, b"\0") + claim
                    peer.sendall(opening[:8] + greeting + proofs)
                    verdict = replies.read()
                assert verdict[0] in REFUSALS_OF_CREDENTIALS and verdict[1:] == bytes(32) + claim
        hello = b"WEIR" + bytes(200)
        assert ask(cluster, node["address"], hello, ca=None) == opening[:8]
        assert ask(cluster, node["address"], hello, cert="etcd-client") == b""
        assert ask(cluster, node["address"], hello, cert="node",
                   version=ssl.TLSVersion.TLSv1_2) == b""


def test_commands_with_wrong_credentials_reach_no_node(cluster, wrong_file):
    tls = cluster.tls
    etcd = ["--etcd-endpoints", cluster.node("etcd-0")["address"],
            f"--etcd-ca-file={tls}/etcd-ca.crt", f"--etcd-cert-file={tls}/etcd-client.crt",
            f"--etcd-key-file={tls}/etcd-client.key"]
    secret, ca = f"--secret-file={tls}/secret", f"--tls-ca-file={tls}/ca.crt"

    def shows(name):
        return [f"--tls-cert-file={tls}/{name}.crt", f"--tls-key-file={tls}/{name}.key"]

    def status(*flags):
        return weir("status", "--json", *etcd, *flags, check=False).stdout

    def refused(*flags):
        report = status(*flags)
        assert not any(node["up"] for node in json.loads(report)["nodes"])
        return report

    wait_until(lambda: json.loads(status(secret, ca, *shows("client")))["healthy"])
    for cause, flags in {
        "wrong cluster secret": [f"--secret-file={wrong_file}", ca, *shows("node")],
        "demands the cluster secret": [f"--password-file={tls}/password", ca, *shows("node")],
        "demands a certificate": [secret, ca],
        "does not trust the authority": [secret, ca, *shows("etcd-client")],
        "no authority in the CA file": [secret, f"--tls-ca-file={tls}/etcd-ca.crt", *shows("node")],
        "demands TLS": [secret],
    }.items():
        wait_until(lambda: cause in refused(*flags))


def test_mistakes_with_etcd_name_their_cause(cluster):
    def refusal(url, *flags):
        done = weir("split", "m", "--etcd-endpoints", url, *flags, check=False)
        assert done.returncode == 1
        return done.stderr

    tls, url = cluster.tls, cluster.node("etcd-0")["address"]
    ca = f"--etcd-ca-file={tls}/etcd-ca.crt"
    assert "needs --etcd-ca-file" in refusal(url)
    assert "write https://" in refusal(url.replace("https", "http"), ca)
    assert "need https://" in refusal(url.replace("https", "http"))
    assert "this side's certificate" in refusal(url, ca)
    assert "no authority in the CA file" in refusal(url, f"--etcd-ca-file={tls}/ca.crt")
    assert "must not hold" in refusal(url.replace("//", "//user:word@"), ca)
    for password in ("hunter2", "hunter,2"):
        assert "hunter" not in refusal(url.replace("//", f"//user:{password}@"), ca)
        done = weir("bench", f"--resp=rediss://:{password}@127.0.0.1:1", check=False)
        assert "not a URL" in done.stderr and "hunter" not in done.stderr
    assert "hunter" not in refusal(url, "https://user:hunter2@127.0.0.1:1")


def test_etcd_is_shown_a_renewed_certificate_of_another_kind(tmp_path):
    cert, key, ca = tmp_path / "cert", tmp_path / "key", tmp_path / "ca"

    def certify(name, *kind):
        subprocess.run(["openssl", "req", "-x509", "-newkey", *kind, "-noenc", f"-subj=/CN={name}",
                        "-addext=subjectAltName=IP:127.0.0.1", "-keyout", key, "-out", cert],
                       check=True, capture_output=True)
        etcd.load_verify_locations(cert)

    def shown():
        with contextlib.suppress(OSError), etcd.wrap_socket(door.accept()[0], True) as caller:
            return caller.getpeercert()["subject"][0][0][1]

    etcd = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    etcd.verify_mode = ssl.CERT_REQUIRED
    certify("old", "ec", "-pkeyopt=ec_paramgen_curve:P-256")
    etcd.load_cert_chain(cert, key)
    ca.write_text(cert.read_text())
    with socket.create_server(("127.0.0.1", 0)) as door, subprocess.Popen(
        [WEIR, "status", "--watch=100ms", f"--etcd-endpoints=127.0.0.1:{door.getsockname()[1]}",
         f"--etcd-ca-file={ca}", f"--etcd-cert-file={cert}", f"--etcd-key-file={key}"],
        stdout=subprocess.DEVNULL,
    ) as watcher:
        try:
            door.settimeout(10)
            wait_until(lambda: shown() == "old")
            certify("new", "rsa:2048")
            wait_until(lambda: shown() == "new")
        finally:
            watcher.kill()


def test_the_expiry_of_every_file_is_a_metric(cluster):
    levels = cluster.metrics("compute-0")
    for flag, name in {"tls-ca": "ca", "tls-cert": "node", "etcd-ca": "etcd-ca",
                       "etcd-cert": "etcd-client"}.items():
        end = subprocess.check_output(["openssl", "x509", "-noout", "-enddate", "-in",
                                       cluster.tls / f"{name}.crt"], text=True)
        series = f'weir_tls_certificate_expiry_timestamp_seconds{{flag="--{flag}-file"}}'
        assert levels[series] == ssl.cert_time_to_seconds(end.strip().removeprefix("notAfter="))


def test_a_node_whose_certificate_etcd_rejects_is_named(new_cluster):
    cluster = new_cluster
    cluster.up(tls=True)
    cluster.kill("compute-1", signal.SIGTERM)
    log = cluster.dir / "own.log"

    def give(name):
        for kind in ("crt", "key"):
            shutil.copy(cluster.tls / f"{name}.{kind}", cluster.tls / f"own.{kind}")

    def named():
        return [problem["cause"].split(": ")[-1] for problem in cluster.status()["problems"]
                if problem["cause"].startswith("not in touch with etcd")]

    give("etcd-client")
    words = [word.replace("/etcd-client.", "/own.") for word in cluster.node("compute-1")["argv"]]
    with log.open("w") as output, subprocess.Popen(words, cwd=cluster.dir, stderr=output) as node:
        try:
            wait_until(lambda: all(one["up"] for one in cluster.status()["nodes"]))
            give("node")
            wait_until(lambda: "read the renewed TLS files" in log.read_text())
            cluster.kill("etcd-0")
            cluster.start("etcd-0")
            wait_until(lambda: named() == ["compute-1"])
            give("etcd-client")
            wait_until(lambda: not cluster.status()["problems"])
        finally:
            node.kill()


def test_the_documented_certificates_and_mistakes_with_them(tmp_path, wrong_file):
    page = (Path(__file__).parents[1] / "docs/security.md").read_text()
    script = re.search(r"```sh\n(umask 077\nkey=.*?)```", page, re.DOTALL)[1] + """
        certify weir-ca node IP:127.0.0.1
        openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:secp256k1 -noenc -subj /CN=odd \\
            -keyout odd.key -out odd.crt
        openssl pkey -in node.key -aes128 -passout pass:word -out locked.key
        install -m 644 node.key open.key"""
    subprocess.run(["sh", "-ec", script], cwd=tmp_path, check=True, capture_output=True)

    def refusal(cert="node.crt", key="node.key", secret=f"--secret-file={wrong_file}"):
        done = weir("compute", "--name=c", "--etcd-endpoints", nowhere, "--etcd-timeout=0", secret,
                    *(f"--{port}=127.0.0.1:0" for port in ("listen", "resp", "metrics")),
                    f"--password-file={wrong_file}",
                    "--tls-ca-file=weir-ca.crt", f"--tls-cert-file={cert}", f"--tls-key-file={key}",
                    check=False, cwd=tmp_path)
        assert done.returncode == 1
        return done.stderr

    with socket.socket() as unused:
        unused.bind(("127.0.0.1", 0))
        nowhere = f"127.0.0.1:{unused.getsockname()[1]}"
        assert "cannot reach etcd" in refusal()
        assert "needs --secret-file" in refusal(secret="--lanes=1")
        assert "does not name 127.0.0.1" in refusal("compute-0.crt", "compute-0.key")
        assert "is not the key of" in refusal(key="operator.key")
        assert "kind of key" in refusal("odd.crt", "odd.key")
        assert "is encrypted" in refusal(key="locked.key")
        assert "No such file" in refusal(key="missing.key")
        assert "chmod o-rw open.key" in refusal(key="open.key")
        assert "chmod o-rw open.key" in refusal(secret="--secret-file=open.key")


@pytest.mark.parametrize("interface", ["client", "resp"])
@pytest.mark.long_lease
def test_the_benchmark(cluster, wrong_file, interface):
    words = ["bench", f"--interface={interface}", "--keys=500", "--rate=500", "--duration=500ms",
             "--warm-up=0", "--settle=0", "--json"]

    def reads_every_node():
        result = json.loads(cluster.run(*words, "--read-back").stdout.splitlines()[-1])
        return result["keys_read_back"] > 0 and not result["unread_nodes"]

    wait_until(reads_every_node)
    done = cluster.run(*words, f"--password-file={wrong_file}", check=False)
    assert done.returncode == 1 and re.search("password|NOAUTH", done.stderr)


def test_a_fail_over_and_a_catch_up(cluster):
    cluster.wait_healthy()
    victim = wait_until(lambda: cluster.status()["ranges"][0]["owner"])
    client = cluster.patient(1 if victim == "compute-0" else 0)
    for name in (victim, "memory-0"):
        cluster.kill(name)
    assert client.get("fare") == b"12"
    assert client.set("after", "1")
    for name in (victim, "memory-0"):
        cluster.start(name)
    cluster.wait_healthy()
    cluster.kill("memory-1")
    assert client.set("later", "2") and client.get("after") == b"1"
    cluster.start("memory-1")


def test_no_secret_is_in_a_command_line_a_log_or_an_open_file(cluster):
    private = [path for path in cluster.tls.iterdir() if path.suffix != ".crt"]
    assert len(private) == 7 and all(path.stat().st_mode & 0o77 == 0 for path in private)
    lines = [line for path in private for line in path.read_bytes().split(b"\n")
             if len(line) > 20 and not line.startswith(b"-")]
    texts = [cluster.welcome.encode(), cluster.run("status", check=False).stdout.encode()]
    texts += [Path(f"/proc/{node['pid']}/cmdline").read_bytes() for node in cluster.nodes()]
    cluster.down()
    texts += [path.read_bytes() for path in cluster.dir.rglob("*")
              if path.is_file() and path not in private]
    assert not any(line in text for line in lines for text in texts)
    cluster.up()
    assert cluster.patient().get("fare") == b"12"


def test_the_secret_and_the_password_change_without_a_stop(tmp_path):
    with managed_cluster(tmp_path / "cluster") as cluster:
        cluster.up(tls=True)
        old = {name: cluster.credential(name) for name in ("secret", "password")}
        client = cluster.patient()
        assert client.set("fare", "12")

        def admits(password):
            with connect(cluster, cluster.node("compute-0")["resp"]) as peer:
                peer.sendall(f"AUTH {password}\r\n".encode())
                return peer.recv(100) == b"+OK\r\n"

        def changes_read():
            return min((cluster.dir / f"logs/{node['name']}.log").read_text()
                       .count("read the changed --secret-file") for node in weir_nodes(cluster))

        for step, form in enumerate(["{old}\nalso: {new}", "{new}\nalso: {old}", "{new}"], 1):
            for name, text in old.items():
                (cluster.tls / name).write_text(form.format(old=text, new=f"new-{name}"))
            wait_until(lambda: changes_read() == step)
            wait_until(lambda: admits("new-password") and admits(old["password"]) == (step < 3))
            cluster.wait_healthy()
        cluster.kill("compute-1")
        cluster.start("compute-1")
        assert cluster.patient(1).get("fare") == client.get("fare") == b"12"
        with pytest.raises(OSError, match="401"):
            cluster.metrics("memory-0")
        (cluster.tls / "metrics-token").write_text(cluster.run("metrics-token").stdout)
        assert cluster.metrics("memory-0")
