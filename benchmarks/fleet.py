"""The processes of many_nodes.py: starting and stopping them, and measuring what they cost."""

import argparse
import json
import os
import re
import signal
import socket
import subprocess
import sys
import time
import urllib.request
from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from typing import Any

ETCD = "http://127.0.0.1:2379"
CORES = os.sched_getaffinity(0)
DEEDS = {"copies_freed": "replica_discards", "searches": "owner_searches",
         "takeovers": "owner_takeovers", "failovers": "owner_failovers", "alarms": "lease_alarms",
         "marks": "journal_asked_marks"}
now = time.monotonic

Row = dict[str, Any]
Figures = Any  # A Counter of floats, by name.


def page(url: str) -> Figures:
    values: Figures = Counter()
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url, timeout=10) as got:
        for line in got.read().decode().splitlines():
            if line and line[0] != "#" and "_bucket{" not in line:
                series, value = line.rsplit(" ", 1)
                if "operation=" not in series or '"write"' in series:
                    values.update(dict.fromkeys({series, series.partition("{")[0]}, float(value)))
    return values


def spread(counts: Mapping[str, int], names: list[str]) -> list[int]:
    return [min(counts[name] for name in names), max(counts[name] for name in names)]


class Fleet:
    def __init__(self, flags: argparse.Namespace, folder: Path) -> None:
        self.flags, self.dir, self.weir = flags, folder, str(flags.program.resolve())
        self.logs = folder / "logs"
        self.logs.mkdir()
        self.nodes: dict[str, Row] = {}
        self.processes: dict[str, Any] = {}
        self.began, self.cluster_id = now(), ""
        self.spent_before: Figures = Counter()
        self.out: Row = {"nodes": flags.nodes, "cores": len(CORES),
                         "compute_args": flags.compute_args,
                         "rate": flags.rate_per_node * flags.nodes, "wrong": 0, "stuck": []}

    def note(self, name: str, value: object) -> None:
        self.out[name] = value
        print(f"{now() - self.began:6.1f} {name}: {json.dumps(value)}", file=sys.stderr, flush=True)

    # Processes

    def launch(self, name: str, words: list[str], output: int | None = None) -> None:
        with (self.logs / f"{name}.log").open("a") as log:
            self.processes[name] = subprocess.Popen(words, stdout=output or log, stderr=log,
                                                    start_new_session=True)

    def start(self, name: str) -> None:
        self.launch(name, self.nodes[name]["words"])

    def stop(self, names: Iterable[str], number: int = signal.SIGKILL) -> None:
        ending = [self.processes.pop(name) for name in list(names) if name in self.processes]
        for process in ending:
            process.send_signal(number)
        for process in ending:
            try:
                process.wait(self.flags.patience)
            except subprocess.TimeoutExpired:
                self.out["stuck"].append(f"{process.args[1]} ignores signal {number}")
                process.kill()
                process.wait()

    def names(self, role: str) -> list[str]:
        return [name for name in self.nodes if name.startswith(role) and name in self.processes]

    def add(self, role: str) -> str:
        number = sum(name.startswith(role) for name in self.nodes)
        name = f"{role}-{number}"
        port = {"compute": 4000, "memory": 10000, "proxy": 20000}[role] + 3 * number
        listen, metrics, resp = (f"127.0.0.1:{port + i}" for i in range(3))
        words = [self.weir, role, f"--name={name}", f"--metrics={metrics}", "--lanes=1"]
        if role != "proxy":
            words += [f"--etcd-endpoints={ETCD}", "--etcd-timeout=2min", f"--listen={listen}",
                      f"--zone=z{number % 3}"]
        if role == "compute":
            words += [f"--resp={resp}", *self.flags.compute_args.split()]
        elif role == "memory":
            words += [f"--data-dir={self.dir / name}", f"--pool-size={self.flags.pool_size}",
                      *self.flags.memory_args.split()]
        else:
            seeds = ",".join(self.nodes[seed]["listen"] for seed in self.names("compute")[:3])
            words += [f"--resp={resp}", f"--nodes={seeds}", f"--cluster-id={self.cluster_id}"]
        self.nodes[name] = {"words": words, "listen": listen, "metrics": metrics, "resp": resp,
                            "zone": number % 3}
        self.start(name)
        return name

    # Looking

    def command(self, *words: str) -> "subprocess.CompletedProcess[str]":
        return subprocess.run(
            ["timeout", str(self.flags.patience + 60), self.weir, *words,
             f"--etcd-endpoints={ETCD}"], text=True, capture_output=True, start_new_session=True)

    def status(self) -> Any:
        text = self.command("status", "--json").stdout
        return json.loads(text) if text else {"healthy": False, "nodes": [], "ranges": []}

    def is_healthy(self, status: Any = None) -> bool:
        status = status or self.status()
        up = {node["name"] for node in status["nodes"] if node["up"]}
        return bool(status["healthy"]) and up >= {*self.names("compute"), *self.names("memory")}

    def wait(self, what: str, condition: Callable[[], object],
             since: float | None = None) -> float | None:
        """The seconds until it holds."""
        since = since or now()
        while not condition():
            if now() > since + self.flags.patience:
                self.out["stuck"].append(what)
                said = self.command("status")
                (self.logs / f"stuck-{what}.txt").write_text(said.stdout + said.stderr)
                return None
            time.sleep(0.1 + self.flags.nodes / 200)
        return round(now() - since, 1)

    def rest(self, what: str, seconds: float) -> float | None:
        """The seconds until it is healthy, and under 0.5% of the ranges move in so many more."""
        began = now()
        seen: list[tuple[float, set[Any]]] = []

        def at_rest() -> bool:
            status = self.status()
            places = {(part["start_hex"], part["owner"], *part["replicas"])
                      for part in status["ranges"]}
            seen.append((now(), places))
            while len(seen[0][1] & places) < 0.995 * len(places):
                seen.pop(0)
            time.sleep(0.5)
            return self.is_healthy(status) and seen[-1][0] >= seen[0][0] + seconds

        return self.wait(what, at_rest) and round(seen[0][0] - began, 1)

    def layout(self) -> Row:
        ranges = self.status()["ranges"]
        held = Counter(name for part in ranges for name in part["replicas"])
        pairs = {(a, b) for part in ranges for a in part["replicas"] for b in part["replicas"]}
        mates = Counter(a for a, b in pairs if a != b)
        return {"ranges": len(ranges), "rebuild_sources": spread(mates, self.names("memory")),
                "owned": spread(Counter(part["owner"] for part in ranges), self.names("compute")),
                "held": spread(held, self.names("memory")),
                "pairs": len({(part["owner"], name) for part in ranges
                              for name in part["replicas"]})}

    def metrics(self, name: str) -> Figures:
        try:
            return page(f"http://{self.nodes[name]['metrics']}/metrics")
        except OSError:
            return Counter()

    def totals(self, *roles: str) -> Figures:
        with ThreadPoolExecutor(8) as pool:
            names = [name for role in roles for name in self.names(role)]
            return sum(pool.map(self.metrics, names), Counter())

    def cheap_sample(self) -> Row:
        cpu: Figures = Counter()
        for name, process in self.processes.items():
            for task in Path(f"/proc/{process.pid}/task").glob("*"):
                try:
                    thread = (task / "comm").read_text().strip().partition("-")[0]
                    used = int((task / "schedstat").read_text().split()[0]) / 1e9
                except OSError:
                    continue
                cpu[role := name.partition("-")[0]] += used
                if role in ("compute", "memory") and thread != "weir":
                    cpu[f"{role}/{thread}"] += used
        ticks = [[*map(int, line.split()[1:9])] for line in open("/proc/stat")
                 if re.match(r"cpu\d", line) and int(line.split()[0][3:]) in CORES]
        names, values = (line.split() for line in open("/proc/net/snmp") if line[:4] == "Tcp:")
        tcp = dict(zip(names, values))
        return {"at": now(), "cpu": cpu, "ticks": sum(sum(row) for row in ticks),
                "idle": sum(row[3] + row[4] for row in ticks), "packets": int(tcp["OutSegs"]),
                "connections": int(tcp["CurrEstab"]) // 2}

    def spent(self) -> Row:
        """What the cluster has used and done since the last call."""
        sample, totals = self.cheap_sample(), self.totals("compute", "memory")
        sums = Counter({"k_packets": sample["packets"] / 1e3, **sample["cpu"],
                        **{name: totals[f"weir_{series}_total"] for name, series in DEEDS.items()}})
        grown, self.spent_before = sums - self.spent_before, sums
        return {name: round(value) for name, value in sorted(grown.items())
                if value >= (self.flags.nodes / 50 if "/" in name else 0.5)}

    def measure(self, seconds: float = 0) -> Row:
        """What the cluster costs from now on. Each rate is for one second."""
        old, old_etcd = self.totals("compute", "memory"), page(f"{ETCD}/metrics")
        began, first = now(), self.cheap_sample()
        time.sleep(seconds or self.flags.seconds)
        last, etcd, etcd_span = self.cheap_sample(), page(f"{ETCD}/metrics"), now() - began
        new = self.totals("compute", "memory")
        span, long_span = last["at"] - first["at"], now() - began
        cpu = last["cpu"] - first["cpu"]
        new.subtract(old)
        looks = new["weir_planner_looks_total"] / long_span

        def of_etcd(name: str) -> Any:
            return round((etcd[name] - old_etcd[name]) / etcd_span, 1)

        return {
            "machine_busy": round(1 - (last["idle"] - first["idle"])
                                  / (last["ticks"] - first["ticks"]), 2),
            "cores": {name: round(used / span, 3) for name, used in sorted(cpu.items())
                      if "/" not in name or used / span >= 0.005},
            "packets": round((last["packets"] - first["packets"]) / span),
            "connections": last["connections"],
            "lease_kb": round(new["weir_net_lease_sent_bytes_total"] / long_span / 1e3),
            "planner_looks": round(looks, 2),
            "planner_ms_a_look": looks and round(1e3 * cpu["compute/planner"] / span / looks, 1),
            "etcd_puts": of_etcd("etcd_mvcc_put_total"),
            "etcd_reads": of_etcd("etcd_mvcc_range_total"),
            "etcd_watch_events": of_etcd("etcd_debugging_mvcc_events_total"),
            "etcd_mb": round(etcd["etcd_mvcc_db_total_size_in_use_in_bytes"] / 1e6, 1),
            "copies_freed": round(new["weir_replica_discards_total"] / long_span, 1),
            "searches": round(new["weir_owner_searches_total"] / long_span, 1),
            "marks": round(new["weir_journal_asked_marks_total"] / long_span),
            "takeovers": round(new["weir_owner_takeovers_total"] / long_span, 1),
            "failovers": round(new["weir_owner_failovers_total"] / long_span, 1),
            "fences": round(new["weir_lease_fences_total"] / long_span, 1),
            "owner_writes": round(new["weir_owner_writes_total"] / long_span),
            "mean_write_ms": round(1e3 * new["weir_owner_wait_seconds_sum"]
                                   / max(new["weir_owner_wait_seconds_count"], 1), 1)}

    def footprint(self, role: str) -> Row:
        rows = []
        for name in self.names(role):
            proc = Path(f"/proc/{self.processes[name].pid}")
            fields = dict(line.split(":", 1) for line in (proc / "status").read_text().splitlines())
            rows.append((int(fields["RssAnon"].split()[0]) // 1024, int(fields["Threads"]),
                         len(os.listdir(proc / "fd"))))
        return {name: [sorted(column)[len(column) // 2], max(column)]  # The median and the most.
                for name, column in zip(["heap_mib", "threads", "descriptors"], zip(*rows))}

    def redis(self, name: str, *words: str) -> str:
        """The first line of the reply, or the string that it announces."""
        host, port = self.nodes[name]["resp"].split(":")
        with socket.create_connection((host, int(port)), timeout=120) as link:
            link.sendall((f"*{len(words)}\r\n" + "".join(
                f"${len(word)}\r\n{word}\r\n" for word in words)).encode())
            replies = link.makefile("rb")
            line = replies.readline()
            return (replies.readline() if re.match(rb"\$\d", line) else line).decode().strip()

    @contextmanager
    def load(self, *words: str) -> Iterator[Row]:
        """Runs `weir bench` meanwhile. The dictionary then gets its result."""
        (log := self.logs / "bench.log").write_text("")
        self.launch("bench", [
            self.weir, "bench", f"--etcd-endpoints={ETCD}", f"--rate={self.out['rate']}", "--json",
            f"--keys={self.flags.keys_per_node * self.flags.nodes}", "--duration=2h", "--settle=0",
            "--threads=1", "--warm-up=3s", *words], subprocess.PIPE)
        bench = self.processes["bench"]
        result: Row = {}
        try:
            self.wait("load", lambda: " writes, worst" in log.read_text()
                      or bench.poll() is not None)
            time.sleep(3)
            yield result
        finally:
            bench.send_signal(signal.SIGINT)
            lines = self.processes.pop("bench").communicate()[0].splitlines()
            if not lines:
                raise RuntimeError("weir bench failed: " + log.read_text()[-300:])
            result.update(json.loads(lines[-1]))
            self.out["wrong"] += result["wrong"]

    @staticmethod
    def waits(result: Row, start: float = 0, end: float = 1e18) -> Row:
        """Of the bench's seconds between those two times."""
        line, zero = result["timeline"], result["started_at"]
        span = slice(max(int(start - zero), 0), int(end - zero) + 1)
        writes = line["writes"][span]
        return {"worst_ms": max((ms or 0 for ms in line["writes_worst_ms"][span]), default=None),
                "misses": sum(line["misses"][span]), "writes": sum(writes),
                "seconds_over_50_ms": sum((ms or 0) > 50 for ms in line["writes_worst_ms"][span]),
                "seconds": len(writes)}
