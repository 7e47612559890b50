"""Metrics, alert rules, `weir status --watch` and the log of stalls, with real processes."""

import contextlib
import fcntl
import json
import os
import pty
import re
import signal
import struct
import subprocess
import termios
import time
from pathlib import Path
from threading import Event

import redis

from background import in_background
from cluster import CRASH, WEIR, wait_until, weir
from continuous import Backup

ALERTS = Path(__file__).parents[1] / "monitoring/alerts.yml"


def promtool(*words, **options):
    done = subprocess.run(["promtool", *words], capture_output=True, text=True, **options)
    assert done.returncode == 0, done.stdout + done.stderr


def total(cluster, role, series):
    names = [node["name"] for node in cluster.nodes(role) if cluster.running(node["name"])]
    return sum(cluster.metrics(name).get(series, 0) for name in names)


@contextlib.contextmanager
def paused(cluster, *names):
    for name in names:
        cluster.kill(name, signal.SIGSTOP)
    try:
        yield
    finally:
        for name in names:
            cluster.kill(name, signal.SIGCONT)


@contextlib.contextmanager
def watching(*words, stdout=subprocess.PIPE):
    """A `weir status` that must end cleanly on Ctrl-C."""
    with subprocess.Popen([WEIR, "status", *map(str, words)], stdout=stdout,
                          stderr=subprocess.PIPE, text=True) as watch:
        try:
            yield watch
            watch.send_signal(signal.SIGINT)
            assert watch.communicate(timeout=60)[1] == "" and watch.returncode == 0
        finally:
            watch.kill()


def test_the_alerts_fire_when_they_should():
    promtool("check", "rules", ALERTS)
    promtool("test", "rules", ALERTS.with_name("alerts_test.yml"))
    tested = re.findall(r"- name: (Weir\w+)", ALERTS.with_name("alerts_test.yml").read_text())
    assert re.findall(r"- alert: (\w+)", ALERTS.read_text()) == tested


def test_the_pages_are_sound_and_hold_all_that_alerts_and_docs_name(shared_cluster, tmp_path):
    cluster = shared_cluster
    wait_until(lambda: total(cluster, "compute", "weir_owner_ranges"))
    names = [node["name"] for node in cluster.nodes("compute")] + ["memory-0"]
    with Backup(cluster, tmp_path).running("--metrics=127.0.0.1:0") as backup:
        series = {name for name in backup.metrics() if name.startswith("weir_backup_")}
    for name in names:
        promtool("check", "metrics", input=cluster.metrics_page(name))
        series |= set(cluster.metrics(name))
    text = ALERTS.read_text() + (ALERTS.parents[1] / "docs/monitoring.md").read_text()
    for name, labels in re.findall(r"\b(weir_\w+[a-z])\b(\{[^}]*=[^}]*\})?", text):
        wanted = re.findall(r'(\w+)!?(="[^"]*")', labels)
        assert any(one.partition("{")[0] in (name, f"{name}_count")
                   and all("".join(label) in one for label in wanted)
                   for one in series), name + labels
    assert "weir_journal_commits_total" not in cluster.metrics("compute-0")
    assert "weir_lease_fences_total" in cluster.metrics("compute-0")
    assert "weir_lease_fences_total" not in cluster.metrics("memory-0")
    assert "weir_owner_writes_total" not in cluster.metrics("memory-0")


def test_each_query_of_the_dashboard_finds_real_series_with_its_legend(shared_cluster, tmp_path):
    cluster, series = shared_cluster, []
    wait_until(lambda: total(cluster, "compute", "weir_owner_ranges"))
    pages = {name: cluster.metrics_page(name) for name in ("compute-0", "compute-1", "memory-0")}
    with Backup(cluster, tmp_path / "backup").running("--metrics=127.0.0.1:0") as backup:
        pages["backup"] = "".join(f"{name} 1\n" for name in backup.metrics())
    for instance, page in pages.items():
        for name, labels in re.findall(r"^(\w+)(?:\{(.*)\})? ", page, re.MULTILINE):
            series.append({"series": f'{name}{{job="weir",instance="{instance}",{labels}}}',
                           "values": "1+1x4"})
    tests = []
    for panel in json.loads(ALERTS.with_name("dashboard.json").read_text())["panels"]:
        for target in panel["targets"]:
            query = target["expr"].replace("$job", "weir").replace("$__rate_interval", "3m")
            for label in re.findall(r"\{\{(\w+)\}\}", target["legendFormat"]):
                # Leaves out all series that lack the label.
                query = f'label_replace({query}, "lacks", "it", "{label}", "")'
                query = f"{query} unless on (lacks) label_replace(vector(1), 'lacks', 'it', '', '')"
            tests.append({"expr": f"group({query})", "eval_time": "4m",
                          "exp_samples": [{"labels": "{}", "value": 1}]})
    (tmp_path / "test.yml").write_text(json.dumps(
        {"tests": [{"interval": "1m", "input_series": series, "promql_expr_test": tests}]}))
    promtool("test", "rules", tmp_path / "test.yml")


def test_a_loops_times_are_parts_of_its_life(shared_cluster):
    page = shared_cluster.metrics("memory-0")
    life = time.time() - page["process_start_time_seconds"] + 1
    cpu, asleep, sending = (page[f'weir_loop_{part}_seconds_total{{loop="leases"}}']
                            for part in ("cpu", "asleep", "send"))
    assert 0 < cpu < page["process_cpu_seconds_total"] + 0.1
    assert sending > 0 and asleep > 0 and sending + asleep < life


def test_each_request_is_timed_once_by_resp_and_by_its_owner(shared_cluster):
    cluster = shared_cluster

    def counts():
        return {(layer, kind): total(cluster, "compute",
                                     f'weir_{layer}_wait_seconds_count{{operation="{kind}"}}')
                for layer in ("resp", "owner") for kind in ("write", "lookup", "scan")}

    def failed():
        return (total(cluster, "compute", "weir_resp_refused_total")
                + total(cluster, "compute", "weir_client_unknown_writes_total"))

    before, failed_before, client = counts(), failed(), cluster.patient()
    for number in range(30):
        client.set(f"secret{number}", "x")
    for number in range(20):
        client.get(f"secret{number}")
    for _ in range(10):
        client.execute_command("RANGE", "secret1", "secret2")
        client.ping()
    grown = {key: count - before[key] for key, count in counts().items()}
    for kind, count in [("write", 30), ("lookup", 20), ("scan", 10)]:
        assert count <= grown["resp", kind] <= count + failed() - failed_before
        assert count <= grown["owner", kind]
    assert total(cluster, "memory", "weir_journal_commit_seconds_count") > 0
    assert "secret" not in cluster.metrics_page("compute-0")
    wait_until(lambda: total(cluster, "compute", "weir_resp_open_connections") == 1)
    client.connection_pool.disconnect()
    wait_until(lambda: total(cluster, "compute", "weir_resp_open_connections") == 0)


def test_pauses_and_kills_show_in_metrics_and_logs(cluster):
    def level(series):
        return total(cluster, "compute", series)

    client, lag = cluster.patient(), 'weir_owner_replica_lag_bytes{replica="memory-1"}'
    with paused(cluster, "memory-1"):
        wait_until(lambda: client.set("k", bytes(50_000)) and level(lag) >= 500_000)
        time.sleep(2)  # Longer than any loop with a timer sleeps.
    wait_until(lambda: level(lag) == 0)
    stall = r"event loop calls-\d stalled (again, )?for (up to )?\d{4,}\.\d ms"
    wait_until(lambda: re.search(stall, Path(cluster.node("memory-1")["log"]).read_text()))
    assert cluster.metrics("memory-1")["weir_loop_stalls_total"] > 0

    def late_count():
        return (level('weir_owner_wait_seconds_count{operation="write"}')
                - level('weir_owner_wait_seconds_bucket{operation="write",le="0.05"}'))

    def make_a_write_late():
        connection = cluster.redis().connection_pool.get_connection("SET")
        with paused(cluster, "memory-0", "memory-1"):
            connection.send_command("SET", "k", "late")
            time.sleep(0.2)
        with contextlib.suppress(redis.ResponseError):
            connection.read_response()
        return late_count()

    before = late_count()
    wait_until(lambda: make_a_write_late() > before)

    owner = wait_until(lambda: cluster.status()["ranges"][0]["owner"])
    heir = f"compute-{1 - int(owner[-1])}"
    cluster.kill(owner)
    wait_until(lambda: cluster.metrics(heir)["weir_owner_ranges"]
               == len(cluster.status()["ranges"]))
    page = cluster.metrics(heir)
    assert page["weir_owner_takeover_seconds_count"] >= page["weir_owner_ranges"] > 0
    assert page["weir_owner_takeover_seconds_sum"] > 0

    cluster.kill("memory-0")
    wait_until(lambda: level('weir_owner_replicas_behind{replica="memory-0"}'))
    cluster.kill("memory-2")
    wait_until(lambda: level("weir_owner_ranges_without_quorum"))


def test_a_log_that_nobody_reads_holds_nothing_up(cluster):
    cluster.kill("compute-1", signal.SIGTERM)
    unread, errors = os.pipe()
    os.write(errors, bytes(fcntl.fcntl(errors, fcntl.F_GETPIPE_SZ)))
    with open(unread, "rb") as log, subprocess.Popen(
            cluster.node("compute-1")["argv"], stderr=errors, cwd=cluster.dir) as node:
        try:
            os.close(errors)
            wait_until(lambda: cluster.status()["nodes"][1]["up"])
            stalls = cluster.metrics("compute-1")["weir_loop_stalls_total"]
            node.send_signal(signal.SIGSTOP)
            time.sleep(1)
            node.send_signal(signal.SIGCONT)
            wait_until(lambda: cluster.metrics("compute-1")["weir_loop_stalls_total"] > stalls)
            cluster.run("move", "k", "compute-1")
            assert cluster.patient(1).set("k", "v")
        finally:
            node.terminate()
            text = log.read().decode()
    assert "stalled" in text and text.endswith("stopped cleanly\n") and not CRASH.search(text)


def test_watch_appends_json_and_outlasts_etcd_and_nodes(cluster):
    endpoint = cluster.node("etcd-0")["address"]
    client = cluster.patient()
    with watching("--etcd-endpoints", endpoint, "--json", "--watch", "100ms") as watch:
        def see(condition):
            return wait_until(lambda: condition(json.loads(watch.stdout.readline())), pause=0)

        see(lambda status: client.set("k", "v")
            and sum(node.get("writes_per_s", 0) for node in status["nodes"]))
        with paused(cluster, "memory-1"):
            see(lambda status: not status["nodes"][3]["up"])
        see(lambda status: status["healthy"])
        cluster.kill("etcd-0")
        see(lambda status: status["healthy"] and "cannot reach etcd" in str(status["problems"]))
        cluster.kill("memory-1")
        see(lambda status: not status["healthy"])
        cluster.up()
        see(lambda status: status["healthy"] and not status["problems"])


def test_the_status_names_the_busiest_range_and_its_hot_key(shared_cluster):
    shared_cluster.run("split", "busy")
    client, stop = shared_cluster.patient(), Event()

    def read():
        while not stop.is_set():
            for number in range(60):
                client.get(["a quiet one", f"busy{number}", "busy\x1b", "busy\x1b"][number % 4])

    def hot_keys(line):
        return [[bytes.fromhex(key["key_hex"]) for key in part["hot_keys"] if key["share"] > 0.5]
                for part in json.loads(line).get("busiest", [])]

    with in_background([read], stop):
        with watching("--dir", shared_cluster.dir, "--json", "--watch=100ms") as watch:
            wait_until(lambda: hot_keys(watch.stdout.readline())[:1] == [[b"busy\x1b"]], pause=0)
        with watching("--dir", shared_cluster.dir, "--watch=100ms") as watch:
            wait_until(lambda: r'% for the key "busy\x1b"' in watch.stdout.readline(), pause=0)


def test_watch_redraws_a_terminal_and_appends_to_a_pipe(shared_cluster):
    screen, terminal = pty.openpty()
    fcntl.ioctl(terminal, termios.TIOCSWINSZ, struct.pack("4H", 8, 100, 0, 0))
    with open(screen, "rb", 0) as seen, open(terminal, "wb") as output, watching(
            "--watch", "--dir", shared_cluster.dir, stdout=output):
        frames = b""
        while frames.count(b"\x1b[H") < 2:
            frames += seen.read(4096)
    first = frames.split(b"\x1b[H")[1]
    assert b"5 nodes up" in first and first.count(b"\n") < 8 and first.endswith(b"...")

    with watching("--dir", shared_cluster.dir, "--watch=100ms") as watch:
        lines = [watch.stdout.readline() for _ in range(50)]
    assert sum("5 nodes up" in line for line in lines) > 1 and "\x1b" not in "".join(lines)


def test_watch_ends_with_its_reader_and_refuses_bad_flags(shared_cluster):
    with watching("--dir", shared_cluster.dir, "--watch=100ms") as watch:
        watch.stdout.readline()
        watch.stdout = watch.stdout.close()
        watch.wait(60)
    assert "100ms" in shared_cluster.run("status", "--watch=0", check=False).stderr
    assert "not a URL" in weir("status", "--watch", "--etcd-endpoints=etcd", check=False).stderr
