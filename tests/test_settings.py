"""Flags, the settings file, and what a command says when it cannot start."""

import http.server
import os
import re
import socket
import subprocess
import threading
from contextlib import contextmanager
from pathlib import Path

import pytest

from cluster import WEIR, wait_until, weir
from conftest import managed_cluster

SECRET = "hunter-two"
ANY_PORTS = ["--listen=127.0.0.1:0", "--metrics=127.0.0.1:0"]
UNSHARE = ["unshare", "--mount", *([] if os.geteuid() == 0 else ["--map-root-user"])]


def refusal(*args, **options):
    done = weir(*args, check=False, **options)
    assert done.returncode == 1 and done.stdout == ""
    assert SECRET not in done.stderr
    return done.stderr


def etcd_of(cluster):
    return cluster.node("etcd-0")["address"]


def memory_flags(etcd, folder, name="extra"):
    return ["memory", f"--name={name}", f"--etcd-endpoints={etcd}", f"--data-dir={folder}",
            "--pool-size=16MiB", "--lanes=1", *ANY_PORTS]


@pytest.fixture(scope="module")
def spare_cluster(tmp_path_factory):
    """Nodes come and go here, so it may be unhealthy."""
    with managed_cluster(tmp_path_factory.mktemp("spare") / "cluster") as cluster:
        cluster.up()
        yield cluster


@pytest.fixture
def dead_port():
    """Bound, so nobody else gets it, but not listening."""
    with socket.socket() as holder:
        holder.bind(("127.0.0.1", 0))
        yield f"127.0.0.1:{holder.getsockname()[1]}"


@contextmanager
def running(command, log, **options):
    """Gives the line that a node logs once it serves."""
    with log.open("w") as file, subprocess.Popen(command, stderr=file, **options) as node:
        try:
            wait_until(lambda: "serves at" in log.read_text() or node.poll() is not None)
            assert node.poll() is None, log.read_text()
            yield next(line for line in log.read_text().splitlines() if "serves at" in line)
        finally:
            node.terminate()
    assert node.returncode == 0, log.read_text()


def in_own_mounts(script, *args):
    if subprocess.run([*UNSHARE, "true"]).returncode != 0:
        pytest.skip("this machine gives no mount namespace")
    return [*UNSHARE, "sh", "-ec", script, "sh", *args]


def test_a_node_starts_from_a_file_as_people_write_it(spare_cluster, tmp_path, dead_port):
    lines = [
        "\ufeff# A memory node", "", "name: 'from-file'   # It's the only one",
        "; the second answers", "etcd-endpoints = [", f'  "http://{dead_port}",',
        f"  {etcd_of(spare_cluster)},", "]", "--listen 127.0.0.1:0", "\tmetrics=127.0.0.1:0",
        'data_dir = "my #1 data"', "POOL_SIZE = 96 MiB", 'memtable-size = "1 mib"',
        "journal-dir = './my #1 data/'",
        "journal-size = 8m", "disk-limit = none", "scrub-period = 1h 30m", "poison = off"]
    config = tmp_path / "memory.conf"
    config.write_bytes("\r\n".join(lines).encode())
    command = [WEIR, "memory", "--journal-size", "12", "MiB", "--config", config]
    one_cpu = ["taskset", "--cpu-list", str(min(os.sched_getaffinity(0)))]
    with running([*one_cpu, *command], tmp_path / "log", cwd="/") as line:
        assert "memory node from-file" in line and "; 1 lanes, pool 96 MiB" in line
        assert "memtables 1 MiB, journal 12 MiB" in line
        assert (tmp_path / "my #1 data/node-identity").exists()
        assert "from-file" in weir("status", "--json", "--config", config, check=False).stdout


def test_other_commands_take_what_applies(shared_cluster, tmp_path, dead_port):
    config = tmp_path / "compute.conf"
    config.write_text(f"name = c\nresp = {dead_port}\netcd-endpoints = {etcd_of(shared_cluster)}\n")
    assert "owns the range" in weir("split", "--config", config, "--", "--key").stdout
    weir("bench", "--config", config, "--keys=1k", "--rate=0.1k", "--duration", "0.2", "s")

    config.write_text(f"etcd-endpoints = {dead_port}\njson = yes\n")
    assert shared_cluster.run("status", "--config", config).stdout.startswith("{")
    assert not shared_cluster.run("status", "--config", config, "--json=no").stdout.startswith("{")

    config.write_text(f"dir = {shared_cluster.dir}\npool-size = 64 MiB\nmemory = 3\n")
    assert "Weir is up" in weir("local", "up", "--config", config).stdout
    assert "already running" in weir("local", "start", "etcd-0", "--config", config).stdout


@pytest.mark.parametrize("line, cause", [
    ("pool-sise = 1G", '"pool-sise" is not a setting of `weir memory`; did you mean pool-size?'),
    ("resp = 127.0.0.1:1", "but of `weir compute`"),
    ("name = n", "name is set already, at my.conf:2"),
    ("pool-size = 64 MiBs", '"MiBs" is no unit'),
    ("pool-size = -1G", "negative"),
    ("pool-size = 99999999999T", "too large"),
    ("scrub-period = 24", "unit is missing"),
    ("lanes = many", "must be a whole number"),
    ("lanes = 0", "1 to 256"),
    ("ack = always", "must be disk or memory"),
    ("poison = perhaps", "must be true or false"),
    ("listen = localhost", "not an address like HOST:PORT"),
    ("zone =", "the value is missing"),
    ("zone", "zone needs a value"),
    ('zone = "a', "a quote is not closed"),
    ("zone = “a”", "curly"),
    ("etcd-endpoints = [a:1,", "lacks its ]"),
    ("etcd-endpoints = localhost", "http://HOST:PORT"),
    ("data-dir = $HOME/weir", "without variables"),
    ("config = other.conf", "only on the command line"),
    ("[memory]", "no [sections]"),
    (f"password = {SECRET}", "password-file"),
    (f"requirepass {SECRET}", "password-file"),
    (f"cluster_secret: {SECRET}", "secret-file"),
    (f"pasword = {SECRET}", "not a setting"),
    (SECRET, "name = value"),
    (f"{SECRET}==", "name = value"),
])
def test_a_bad_line_gets_file_line_and_cause(tmp_path, line, cause):
    (tmp_path / "my.conf").write_text(f"# Settings\nname = m\n{line}\n")
    message = refusal("memory", "--config", "my.conf", cwd=tmp_path)
    assert message.startswith("weir: my.conf:3: ") and cause in message


def test_a_value_that_the_node_refuses_is_traced_to_its_line(tmp_path, dead_port):
    (tmp_path / "my.conf").write_text("\nmemtable-size = 64\n")
    message = refusal(*memory_flags(dead_port, "data"), "--config=my.conf", cwd=tmp_path)
    assert "is 64 B, but must be at least" in message and "is set at my.conf:2" in message


def test_files_that_hold_no_settings_are_named(tmp_path):
    (tmp_path / "wide").write_text("name = m", encoding="utf-16")
    (tmp_path / "long").write_text("# more\n" * 100_000)
    for path, cause in [("gone", "No such file"), (".", "Is a directory"), (WEIR, "no text file"),
                        ("wide", "UTF-8"), ("long", "at most")]:
        message = refusal("status", "--config", path, cwd=tmp_path)
        assert f"{path}: " in message and cause in message


@pytest.mark.parametrize("words, cause", [
    ("stauts", "did you mean `weir status`?"),
    ("up", "did you mean `weir local up`?"),
    ("local dwon", "did you mean `weir local down`?"),
    ("memory --nmae m", "did you mean --name?"),
    ("compute --etcd x", "--etcd-endpoints"),
    ("status json", "did you mean --json?"),
    ("--dir d status", "must come after the command"),
    ("memory", "needs --name, --etcd-endpoints, --data-dir"),
    ("move key", "needs NODE"),
    ("memory --name --lanes 1", "--name needs a value"),
    ("memory --lanes 1 --lanes 2", "--lanes is given twice"),
    ("memory --lanes 1.5", "whole number"),
    ("memory --pool-size 64 XB", '"XB" is no unit'),
    ("bench --rate -5", "from 0 up"),
    ("local up --dir d --compute 9G", "too large"),
    ("local add --dir d etcd", "must be compute or memory"),
    (f"status --password {SECRET}", "--password-file"),
    (f"compute --secret={SECRET}", "--secret-file"),
    (f"--password={SECRET} status", "--password-file"),
    (f"status password={SECRET}", "--password-file"),
    (f"status --pasword={SECRET}", "not a flag"),
    (f"local up --dir d --compute-args --password={SECRET}", "--password-file"),
    ("local up --dir d --pool-size 900TiB", "this machine gives Weir only"),
    ("memory --name m --etcd-endpoints 127.0.0.1:0 --data-dir d --pool-size 900TiB", "of memory"),
    ("bench --resp 6380", "mean 127.0.0.1:6380?"),
])
def test_a_bad_command_line_gets_its_cause_and_makes_nothing(tmp_path, words, cause):
    assert cause in refusal(*words.split(), cwd=tmp_path)
    assert list(tmp_path.iterdir()) == []


def test_a_port_in_use_is_named(shared_cluster, dead_port):
    taken = shared_cluster.node("compute-0")["resp"]
    message = refusal("compute", "--name=c", "--etcd-endpoints", dead_port, "--resp", taken,
                      *ANY_PORTS)
    assert taken in message and "in use" in message


def test_an_etcd_that_is_absent_silent_or_something_else_is_named(dead_port, tmp_path):
    with (socket.create_server(("127.0.0.1", 0)) as silent,
          http.server.HTTPServer(("127.0.0.1", 0), http.server.BaseHTTPRequestHandler) as web):
        threading.Thread(target=web.serve_forever, daemon=True).start()
        addresses = [dead_port, *(f"127.0.0.1:{s.getsockname()[1]}" for s in (silent, web.socket))]
        message = refusal(*memory_flags(",".join(addresses), tmp_path), "--etcd-timeout=0")
        web.shutdown()
    causes = [re.search(rf"{address} \(([^)]+)", message)[1] for address in addresses]
    assert "cannot reach etcd" in message and len(set(causes)) == 3


def test_a_node_that_waits_for_etcd_says_so_and_can_be_stopped(dead_port, tmp_path):
    command = [WEIR, *memory_flags(dead_port, tmp_path), "--etcd-timeout=1h"]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as node:
        try:
            assert f"cannot reach etcd at http://{dead_port}" in node.stderr.readline()
            node.terminate()
            node.wait(timeout=120)
        finally:
            node.kill()


def test_the_folder_of_another_node_or_cluster_is_refused(shared_cluster, spare_cluster):
    cluster = spare_cluster
    folder = Path(cluster.node("memory-0")["data_dir"])
    assert "in use by another process" in refusal(*memory_flags(etcd_of(cluster), folder))
    cluster.kill("memory-0")
    assert 'data of the node "memory-0"' in refusal(*memory_flags(etcd_of(cluster), folder))
    before = {path: path.stat().st_mtime_ns for path in folder.rglob("*")}
    assert "another cluster" in refusal(*memory_flags(etcd_of(shared_cluster), folder, "memory-0"))
    assert {path: path.stat().st_mtime_ns for path in folder.rglob("*")} == before


@pytest.mark.parametrize("mount, cause", [
    ("-t ramfs", "without direct I/O"),
    ("-t tmpfs -o ro", "Read-only file system"),
])
def test_a_useless_folder_is_named_before_etcd_is_asked(tmp_path, dead_port, mount, cause):
    command = in_own_mounts(f'mount {mount} none "$PWD"; exec "$@"', WEIR,
                            *memory_flags(dead_port, tmp_path))
    done = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True)
    assert done.returncode == 1 and f"weir: {tmp_path} is " in done.stderr and cause in done.stderr


def test_a_full_device_stops_only_a_new_node(spare_cluster, tmp_path):
    (tmp_path / "device").mkdir()
    script = """
        mount -t tmpfs -o size=32m none device
        dd if=/dev/zero of=device/probe count=0 oflag=direct 2>/dev/null || exit 77
        for log in with-room.log without.log; do
            "$@" 2>$log &
            until grep -q 'serves at' $log; do kill -0 $!; sleep 0.1; done
            kill -KILL $!
            wait $! || cat /dev/zero >>device/filler || true
        done
        rm -r device/data
        cat /dev/zero >>device/filler || exec "$@"
    """
    flags = memory_flags(etcd_of(spare_cluster), "device/data", "full")
    flags[flags.index(ANY_PORTS[0])] = f"--listen=127.0.0.1:{spare_cluster.base_port + 350}"
    done = subprocess.run(in_own_mounts(script, WEIR, *flags), cwd=tmp_path, capture_output=True,
                          text=True, timeout=300)
    if done.returncode == 77:
        pytest.skip("this kernel's tmpfs has no direct I/O")
    assert "serves at" in (tmp_path / "without.log").read_text()
    assert done.returncode == 1 and "Free a few MiB" in done.stderr


def flags_by_command(*path):
    text = weir(*path, "--help").stdout
    if "\nSubcommands:" not in text:
        return {" ".join(path): set(re.findall(r"^  (--[\w-]+)", text, re.MULTILINE))}
    names = re.findall(r"^  (\w[\w-]*)", text.split("\nSubcommands:")[1], re.MULTILINE)
    return {key: flags for name in names for key, flags in flags_by_command(*path, name).items()}


def test_the_page_on_settings_lists_exactly_the_flags_of_the_help():
    """A table's first heading names its commands, and its first column their flags."""
    docs = Path(__file__).parents[1] / "docs"
    page = (docs / "settings.md").read_text()
    page += (docs / "benchmark.md").read_text().replace("| Flag |", "| `weir bench` |")
    expected = flags_by_command()
    listed = {command: {"--config"} for command in expected}
    for table in re.findall(r"^\| `weir .*\n(?:\|.*\n)+", page, re.MULTILINE):
        heading, *rows = (re.split(r"(?<!\\)\|", row)[1] for row in table.splitlines())
        for command in re.findall(r"`(?:weir )?([^`]+)`", heading):
            listed[command].update(re.findall(r"`(--[\w-]+)", " ".join(rows)))
    assert listed == expected


def test_redis_clients_can_have_lanes_that_own_no_ranges(new_cluster):
    new_cluster.up(compute=2, compute_lanes=1, compute_args="--resp-lanes=2")
    clients = [new_cluster.patient(index) for index in (0, 0, 1, 1)]
    for number, client in enumerate(clients):
        client.set(f"key{number}", number)
    assert [client.get("key3") for client in clients] == [b"3"] * 4
    tasks = f"/proc/{new_cluster.node('compute-0')['pid']}/task"
    names = {(task / "comm").read_text() for task in Path(tasks).iterdir()}
    assert {name for name in names if "lane" in name} == {"lane-0\n", "lane-1\n", "lane-2\n"}
    assert {part["lane"] for part in new_cluster.status()["ranges"]} == {0}
