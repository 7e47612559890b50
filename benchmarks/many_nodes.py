#!/usr/bin/python3
"""Measures a cluster of NODES real processes on this machine, and prints one line of JSON.

    many_nodes.py build/weir 120 [--steps ...] [--rate-per-node 20]

A third of the nodes are compute nodes. Each node has one lane, and they lie in three zones. The
script starts them itself, as `weir local` has no zones. It enters a network namespace
of its own (so it needs root), where it can count all packets and connections. Progress goes to
standard error. A wait that runs out gives null, and is named in "stuck". The exit code is 1 after
a crash, a wrong answer or an error of the script. Use `taskset` to choose the cores.

"machine_busy" is the share of those cores in use. Above about 0.8, waits measure the machine.
"""

import argparse
import json
import os
import re
import shutil
import signal
import sys
import tempfile
import time
import traceback
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path

from fleet import ETCD, Figures, Fleet, Row, now

STEPS = ["idle", "status", "snapshot", "backup", "load", "resp", "proxies", "failover", "restart"]
EVENTS = ["marks", "pair", "fill", "grow", "drain", "zone", "replace", "recover"]
CRASH = re.compile(r"broken invariant|terminate called|Sanitizer")


def parse_flags() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    add = parser.add_argument
    add("program", type=Path)
    add("nodes", type=int)
    add("--steps", nargs="+", choices=STEPS + EVENTS, default=STEPS)
    add("--compute", type=int, help="of the nodes; a third by default")
    add("--fill-keys", type=int, default=1_000_000, help="for the step fill")
    add("--ranges-per-node", type=int, default=50)
    add("--splitters", type=int, default=1, help="commands that make the ranges, side by side")
    add("--rate-per-node", type=int, default=20, help="SETs a second, with as many lookups")
    add("--keys-per-node", type=int, default=1000)
    add("--pool-size", default="256MiB")
    add("--compute-args", default="", help="such as --compute-args=--lease-timeout=1s")
    add("--memory-args", default="")
    add("--etcd-nice", type=int, default=0, help="-15 keeps etcd answering on full cores")
    add("--patience", type=float, default=300, help="seconds for each wait")
    add("--limit", type=int, default=1800, help="seconds until it prints what it has, and ends")
    add("--seconds", type=int, default=8, help="of each measurement")
    add("--dir", default="/dev/shm", help="where to make the temporary folder")
    add("--logs", type=Path, help="copy the logs to this folder")
    add("--same-network", action="store_true", help="it is in a namespace of its own already")
    return parser.parse_args()


class Run(Fleet):
    def split(self, keys: list[str]) -> None:
        self.wait("split", lambda: not self.command("split", "", *keys).returncode)

    def found(self) -> None:
        self.launch("etcd", [
            "etcd", f"--data-dir={self.dir}/etcd", f"--listen-client-urls={ETCD}",
            f"--advertise-client-urls={ETCD}", "--listen-peer-urls=http://127.0.0.1:2380",
            "--heartbeat-interval=200", "--logger=zap", "--log-level=warn"])
        time.sleep(2)
        with suppress(OSError):
            if self.flags.etcd_nice:
                Path(f"/proc/{self.processes['etcd'].pid}/autogroup").write_text(
                    str(self.flags.etcd_nice))
        self.wait("init", lambda: not self.command("init").returncode)
        began, count = now(), self.flags.nodes
        compute = self.flags.compute or count // 3
        for role in ["memory"] * (count - compute) + ["compute"] * compute:
            self.add(role)
        self.note("healthy_s", self.wait("start", self.is_healthy, began))
        self.cluster_id = self.status()["cluster_id"]
        # By stages, since a split leaves both parts on the same nodes.
        total, began, done = max(count * self.flags.ranges_per_node, 1), now(), {0}
        for step in sorted({max(total // 8, 1), self.flags.ranges_per_node // 2 or 1, 1})[::-1]:
            due = sorted(set(range(0, total, step)) - done)
            done.update(due)
            keys = [f"--and=ledger/{{trip:{number * 16**6 // total:06x}" for number in due]
            count_each = len(keys) // self.flags.splitters + 1
            with ThreadPoolExecutor(self.flags.splitters) as pool:
                list(pool.map(self.split, (keys[first:first + count_each]
                                           for first in range(0, len(keys), count_each))))
            self.note(f"split_into_{len(done)}", self.spent())
            # Copies follow an owner after 15 s, which costs less while they are few.
            self.rest("spread", 17 if len(done) > count else 2)
            self.note(f"rest_with_{len(done)}", self.spent())
            if self.out["stuck"]:
                self.note("unsettled", self.measure())
                raise RuntimeError(f"the cluster does not settle with {len(done)} ranges")
        self.note("split_s", round(now() - began, 1))
        self.note("layout", self.layout())

    def step_idle(self) -> None:
        self.note("idle", self.measure(max(self.flags.seconds, 10)))
        self.note("footprint", {role: self.footprint(role) for role in ["compute", "memory"]})

    def step_status(self) -> None:
        times = []
        for _ in range(3):
            began = now()
            self.command("status")
            times.append(round(now() - began, 2))
        self.note("status_s", times)

    def snapshots(self, count: int) -> list[object]:
        rows: list[object] = []
        for _ in range(count):
            began = now()
            reply = self.redis("compute-1", "SNAPSHOT", "OPEN", "", "")
            took = round(1e3 * (now() - began))
            rows.append(f"{reply[:60]} after {took}" if reply[0] == "-" else took)
            if reply[0] != "-":
                self.redis("compute-1", "SNAPSHOT", "CLOSE", reply)
        return rows

    def step_snapshot(self) -> None:
        self.note("snapshot_ms", self.snapshots(4))

    def step_backup(self) -> None:
        """A point is taken every 3 s, so one that takes 2 s leaves a lag of up to 5."""
        self.nodes["backup"] = {"metrics": "127.0.0.1:3999"}
        with self.load() as result:
            began = now()
            self.launch("backup", [self.weir, "backup", str(self.dir / "backup"),
                                   f"--etcd-endpoints={ETCD}", "--metrics=127.0.0.1:3999"])
            lags = [0.0]

            def has_a_point() -> bool:
                lags.append(self.metrics("backup")["weir_backup_lag_seconds"])
                return lags[-1] < lags[-2]

            first_s, began, lags = self.wait("backup", has_a_point, began), time.time(), []
            while time.time() < began + self.flags.seconds:
                lags.append(round(self.metrics("backup")["weir_backup_lag_seconds"], 1))
                time.sleep(0.1)
            ended = time.time()
            self.stop(["backup"])
        self.note("backup", {"first_point_s": first_s, "lag_s": [min(lags), max(lags)],
                             **self.waits(result, began, ended)})

    def step_recover(self) -> None:
        """All nodes crash, and two zones of three lose their disks."""
        computes, memories = self.names("compute"), self.names("memory")
        self.stop(computes + memories)
        for name in memories + computes:
            if name in memories and self.nodes[name]["zone"] > 0:
                shutil.rmtree(self.dir / name)
            self.start(name)
        self.wait("recover", lambda: all(node["up"] for node in self.status()["nodes"]))
        time.sleep(5)
        began = now()
        done = self.command("recover", "--accept-loss", "--no-unlisted-nodes")
        self.note("recover", {"exit": done.returncode, "s": round(now() - began, 1),
                              "reopened": (done.stdout + done.stderr).count("Reopened "),
                              "healthy_s": self.wait("recover", self.is_healthy, began),
                              **self.spent()})

    def costs_under(self, name: str, *words: str) -> None:
        with self.load(*words) as result:
            for _ in range(10):  # The bench's loading sets copies moving. Give that 30 s to end.
                before = self.totals("memory")["weir_replica_discards_total"]
                time.sleep(3)
                if self.totals("memory")["weir_replica_discards_total"] - before < 6:
                    break
            began = time.time()
            costs = self.measure()
            ended = time.time()
            if name == "load":
                costs["footprint"] = {role: self.footprint(role) for role in ["compute", "memory"]}
                if "snapshot" in self.flags.steps:
                    costs["snapshot_ms"] = self.snapshots(2)
        used = costs["cores"]["compute"] + costs["cores"]["memory"]
        self.note(name, {**costs, "cpu_us_an_operation": round(1e6 * used / 2 / self.out["rate"]),
                         "median_ms": result["writes"]["p50_ms"],
                         **self.waits(result, began, ended)})

    def step_load(self) -> None:
        self.costs_under("load")

    def step_resp(self) -> None:
        self.costs_under("resp", "--interface=resp", f"--connections={self.flags.nodes // 3}")

    def step_marks(self) -> None:
        """What etcd's marks cost while one memory node is frozen, and then a zone of them."""
        zone = [name for name in self.names("memory") if self.nodes[name]["zone"] == 2]
        rows, spans, away = {}, {}, {}
        with self.load() as result:
            try:
                for label, names in ("none", zone[:0]), ("one", zone[:1]), ("zone", zone[1:]):
                    for name in names:
                        away[name] = self.processes.pop(name)
                        away[name].send_signal(signal.SIGSTOP)
                    time.sleep(4)
                    began, rows[label] = time.time(), self.measure(4)
                    spans[label] = (began, time.time() - 1)
            finally:
                self.processes |= away
                for process in away.values():
                    process.send_signal(signal.SIGCONT)
        self.note("marks", {label: row | self.waits(result, *spans[label])
                            for label, row in rows.items()})

    def step_pair(self) -> None:
        """Freezes memory nodes for 300 ms under Redis writes: none, one, and two of one range."""
        refusals, rows = 'weir_resp_refused_total{reason="lease"}', []
        with self.load("--interface=resp"):
            for count in 0, 1, 2, 0, 1, 2:
                ranges, names = self.status()["ranges"], self.names("compute")
                frozen = ranges[0]["replicas"][:count]
                before = [self.metrics(name) for name in names]
                for number in signal.SIGSTOP, signal.SIGCONT:
                    for name in frozen:
                        self.processes[name].send_signal(number)
                    time.sleep(0.3)
                time.sleep(2)
                grown = [self.metrics(name) - old for name, old in zip(names, before)]
                hit = [part for part in ranges if len({*part["replicas"]} & {*frozen}) > 1]
                rows.append({"frozen": count, "ranges_without_quorum": len(hit),
                             "their_owners": len({part["owner"] for part in hit}),
                             "nodes_fenced": sum(one["weir_lease_fences_total"] > 0
                                                 for one in grown),
                             "refused_for_lease": sum(one[refusals] for one in grown)})
        self.note("pair", rows)

    def step_fill(self) -> None:
        began = now()
        done = self.command("bench", f"--keys={self.flags.fill_keys}", "--duration=1s",
                            "--settle=0")
        self.note("fill", {"exit": done.returncode, "s": round(now() - began),
                           "rest_s": self.rest("fill", 5), **self.layout()})

    def step_proxies(self) -> None:
        names = [self.add("proxy") for _ in range(self.flags.nodes // 3)]
        self.wait("proxies", lambda: all(self.metrics(name) for name in names))
        time.sleep(5)
        self.note("proxies_idle", self.measure(4))
        self.costs_under("proxies", f"--connections={len(names)}",
                         "--resp=" + ",".join(self.nodes[name]["resp"] for name in names))
        self.stop(names)

    def step_failover(self) -> None:
        spans = {}
        with self.load() as result:
            for means, number in ("kill", signal.SIGKILL), ("freeze", signal.SIGSTOP):
                status = self.status()
                owned = Counter(part["owner"] for part in status["ranges"])
                names = sorted(set(self.names("compute")) - {status.get("planner")},
                               key=lambda name: owned[name])
                victim = names[len(names) // 2]
                time.sleep(2)
                spans[f"before_{means}"] = (time.time() - 1.5, time.time() - 1)
                spans[means] = (time.time(), time.time() + 2)
                self.processes[victim].send_signal(number)
                time.sleep(4)
                self.stop([victim])
                self.start(victim)
                self.wait("failover", self.is_healthy)
                time.sleep(4)
        self.note("failover", {name: self.waits(result, *span) for name, span in spans.items()})

    def step_restart(self) -> None:
        for means, number in ("clean", signal.SIGTERM), ("crash", signal.SIGKILL):
            computes, memories, began = self.names("compute"), self.names("memory"), now()
            for names in computes, memories:
                self.stop(names, number)
            stop_s, began = round(now() - began, 1), now()
            for name in memories + computes:
                self.start(name)
            healthy_s = self.wait(f"restart-{means}", self.is_healthy, began)
            totals = self.totals("compute", "memory")
            self.note(f"restart_{means}", {
                "stop_s": stop_s, "healthy_s": healthy_s,
                "cpu_s": round(totals["process_cpu_seconds_total"]),
                "takeovers": totals["weir_owner_takeovers_total"],
                "searches": totals["weir_owner_searches_total"], **self.layout()})

    def copied(self) -> Figures:
        names = self.names("memory")
        return Counter({name: self.metrics(name)["weir_replica_fetched_bytes_total"] / 1e6
                        for name in names})

    @contextmanager
    def event(self, name: str) -> Iterator[Row]:
        """Notes the waits of a load, and the megabytes that were copied."""
        row: Row = {}
        with self.load() as result:
            row["before"], before, began = self.layout(), self.copied(), time.time()
            yield row
            ended, copied = time.time(), self.copied() - before
        row |= {"after": self.layout(), "copied_mb": round(copied.total()), "targets": len(copied),
                "most_copied_mb": round(max(copied.values(), default=0)),
                "waits": self.waits(result, began, ended), "writes": result["timeline"]["writes"],
                "worst_ms": [round(ms or 0) for ms in result["timeline"]["writes_worst_ms"]]}
        self.note(name, row)

    def step_grow(self) -> None:
        with self.event("grow") as row:
            for role in ["compute", "memory", "memory"] * (self.flags.nodes // 9):
                self.add(role)
            row["rest_s"] = self.rest("grow", 8)

    def step_drain(self) -> None:
        with self.event("drain") as row:
            for name in self.names("compute")[-1], self.names("memory")[-1]:
                began = now()
                code = self.command("node", "drain", name).returncode
                row[name] = [code, round(now() - began, 1)]
                self.stop([name], signal.SIGTERM)
                self.command("node", "lost", name)

    def step_zone(self) -> None:
        names = [name for role in ["compute", "memory"] for name in self.names(role)
                 if self.nodes[name]["zone"] == 2]
        with self.event("zone") as row:
            self.rest("zone", 4)
            row["whole"] = self.measure(4)
            away = {name: self.processes.pop(name) for name in names}
            try:
                for process in away.values():
                    process.send_signal(signal.SIGSTOP)
                row["owned"] = []
                for _ in range(10):
                    time.sleep(2)
                    row["owned"].append(sorted(round(self.metrics(name)["weir_owner_ranges"])
                                               for name in self.names("compute")))
                row["away"], row["away_layout"] = self.measure(), self.layout()
            finally:
                self.processes |= away
            for process in away.values():
                process.send_signal(signal.SIGCONT)
            row["healthy_s"] = self.wait("zone", self.is_healthy)
            row["rest_s"] = self.rest("zone", 8)

    def step_replace(self) -> None:
        with self.event("replace") as row:
            ranges = self.status()["ranges"]
            victim = Counter(n for part in ranges for n in part["replicas"]).most_common(1)[0][0]
            its = [part for part in ranges if victim in part["replicas"]]
            row |= {"copies": len(its), "mb": round(sum(part["bytes"] for part in its) / 1e6),
                    "possible_sources": len({n for part in its for n in part["replicas"]}) - 1}
            self.stop([victim])
            began = now()
            self.command("node", "lost", victim)
            row["three_copies_s"] = self.wait("replace", lambda: all(
                victim not in part["replicas"] and len(part["caught_up"]) >= 3
                for part in self.status()["ranges"]), began)


def main() -> int:
    flags = parse_flags()
    if not flags.same_network:
        os.execvp("unshare", ["unshare", "--net", "sh", "-c", 'ip link set lo up && exec "$@"',
                              "sh", sys.executable, *sys.argv, "--same-network"])
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    signal.signal(signal.SIGALRM, signal.default_int_handler)
    signal.alarm(flags.limit)
    with tempfile.TemporaryDirectory(dir=flags.dir, prefix="scale-") as folder:
        run = Run(flags, Path(folder))
        try:
            run.found()
            for step in flags.steps:
                try:
                    getattr(run, f"step_{step}")()
                except Exception as error:
                    traceback.print_exc()
                    run.out.setdefault("errors", []).append(f"{step}: {error!r}")
        except (Exception, KeyboardInterrupt) as error:
            traceback.print_exc()
            run.out.setdefault("errors", []).append(repr(error))
        finally:
            signal.alarm(0)
            ended = {name: process.poll() for name, process in run.processes.items()}
            run.stop(run.processes)
            run.out["crashed"] = sorted(
                {f"{name}: exit {code}" for name, code in ended.items() if code is not None}
                | {log.stem for log in run.logs.glob("*.log")
                   if CRASH.search(log.read_text(errors="replace"))})
            if flags.logs:
                shutil.copytree(run.logs, flags.logs, dirs_exist_ok=True)
    print(json.dumps(run.out))
    return int(bool(run.out["crashed"] or run.out["wrong"] or run.out.get("errors")))


if __name__ == "__main__":
    sys.exit(main())
