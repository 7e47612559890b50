#!/usr/bin/env python3
"""Runs variants of the wire model in turn, in short slices, and reports their waits.

A variant is a design, with any of the program's flags behind it: `watch,patience-ms=12`. The
design `today` is short for Weir's lease and take-over, `shed` for a long lease with load moved off
nodes that stall often, and `standby` for the best design that was found.

    drive.py run OUT none today standby hedge,patience-ms=20 --stalls none owners both
    drive.py report OUT --by-machine

On one machine, `run` starts every process, and adds a delay to each message. On several, give all
of them the same command with --hosts and --start, each with its own --host-index. Then gather
their folders under one, and report on that.
"""

import argparse
import bisect
import itertools
import json
import subprocess
import time
from collections import Counter, defaultdict
from pathlib import Path
from typing import Any

PROGRAM = Path(__file__).parents[2] / "build" / "weir-wire-model"
LATE_MS = 50
GAP_SECONDS = 1.5  # Between slices, in which processes end, start and connect.
CLIENTS_PER_MACHINE = 2
SHORTHANDS = {"today": "lease,round-trips=4",
              "shed": "lease,round-trips=4,patience-ms=100,shed=1,return-ms=5000",
              "standby": "watch,patience-ms=12,stall-ms=16,early-answers=1,take-back=0,"
                         "backoff-ms=2"}
STALLS: dict[str, list[str]] = {"none": [], "owners": ["--stall-owners=1"],
                                "both": ["--stall-owners=1", "--stall-replicas=1"]}

Result = dict[str, Any]


def flags_of(variant: str) -> list[str]:
    design, *flags = variant.split(",")
    design, *implied = SHORTHANDS.get(design, design).split(",")
    by_name = {flag.partition("=")[0]: flag for flag in [f"design={design}", *implied, *flags]}
    return [f"--{flag}" for flag in by_name.values()]


def run_slice(args: argparse.Namespace, number: int, name: str, flags: list[str]) -> None:
    machines = [("owner", index) for index in range(args.compute)]
    machines += [("replica", index) for index in range(args.memory)]
    machines += [("client", index) for index in range(args.load)]
    hosts = args.hosts or ["127.0.0.1"] * len(machines)
    # Slices take turns at the ports, so that a straggler cannot join the next one.
    first_port = args.port + number % 4 * len(machines)
    addresses = [f"{host}:{first_port + index}" for index, host in enumerate(hosts)]
    clients = args.load * CLIENTS_PER_MACHINE
    flags = [*flags, "--owners", *addresses[:args.compute],
             "--replicas", *addresses[args.compute:args.compute + args.memory],
             f"--clients={clients}", f"--rate={args.rate / clients}", f"--seconds={args.seconds}",
             f"--start={args.start + number * (args.seconds + GAP_SECONDS)}",
             f"--delay-ms={0 if args.hosts else args.delay_ms}"]
    if args.disk:
        flags.append(f"--folder={args.disk}")
    running: list[tuple[str, int, subprocess.Popen[bytes]]] = []
    for role, machine in [machines[args.host_index]] if args.hosts else machines:
        count = CLIENTS_PER_MACHINE if role == "client" else 1
        for index in range(machine * count, (machine + 1) * count):
            command = [str(args.program), role, str(index), *flags]
            running.append((role, machine, subprocess.Popen(command, stdout=subprocess.PIPE)))
    with open(args.folder / "results.jsonl", "a") as results:
        for role, machine, process in running:
            output, _ = process.communicate()
            if output or process.returncode:
                labels = {"name": name, "start": args.start, "slice": number, "role": role,
                          "machine": machine, "failed": process.returncode != 0}
                print(json.dumps({**labels, **json.loads(output or "{}")}), file=results)


def run(args: argparse.Namespace) -> None:
    args.folder.mkdir(parents=True, exist_ok=True)
    args.start = args.start or time.time() + 1
    slices = itertools.product(range(args.repeats), args.stalls, args.variants)
    for number, (repeat, stalls, variant) in enumerate(slices):
        flags = [*flags_of(variant), *STALLS[stalls], f"--seed={args.seed + repeat}"]
        run_slice(args, number, f"{stalls} | {variant}", flags)


def waits_of(clients: list[Result], kind: str) -> Counter[int]:
    return sum((Counter(dict(client[kind])) for client in clients), Counter())


def quantile(waits: Counter[int], share: float) -> int:
    order = sorted(waits)
    counts = list(itertools.accumulate(waits[ms] for ms in order))
    return order[bisect.bisect_left(counts, share * waits.total())] + 1


def late_percent(clients: list[Result], kind: str = "writes") -> str:
    waits = waits_of(clients, kind)
    return f"{100 * sum(n for ms, n in waits.items() if ms >= LATE_MS) / max(1, waits.total()):.3f}"


def percent_of_writes(clients: list[Result], counter: str) -> str:
    count = sum(client[counter] for client in clients)
    return f"{100 * count / max(1, waits_of(clients, 'writes').total()):.3f}"


def in_order(clients: list[Result], connections: str) -> str:
    orders = [client["in_order"] for client in clients]
    waits = waits_of(orders, connections)
    return (f"{connections} ({quantile(waits, .5)}, {quantile(waits, .99)}; "
            f"{late_percent(orders, connections)})")


def grouped(results: list[Result], *labels: str) -> list[list[Result]]:
    groups = defaultdict(list)
    for result in results:
        groups[tuple(result[label] for label in labels)].append(result)
    return [groups[key] for key in sorted(groups)]


def row_of(results: list[Result], by_machine: bool) -> dict[str, str]:
    clients = [result for result in results if result["role"] == "client"]
    owners = [result for result in results if result["role"] == "owner"]
    runs = grouped(clients, "start", "slice")
    writes = waits_of(clients, "writes")
    row = {
        "Stalls | Variant": results[0]["name"],
        "Median, p99, ms": f"{quantile(writes, .5)}, {quantile(writes, .99)}",
        "Worst of each run, ms": ", ".join(str(quantile(waits_of(r, "writes"), 1)) for r in runs),
        "Late in each run, %": ", ".join(map(late_percent, runs)),
        "Late, %": late_percent(clients),
        "Without the load's own stalls": percent_of_writes(clients, "late_anyway"),
        "Of those: resent, slow to commit": ", ".join(
            percent_of_writes(clients, cause) for cause in ("late_resent", "late_committing")),
        "Writes that read": late_percent(clients, "updates"),
        "Lookups": late_percent(clients, "lookups"),
        "Resent, %": percent_of_writes(clients, "resent"),
        "Alarms, moves a run": ", ".join(f"{sum(owner[kind] for owner in owners) / len(runs):.0f}"
                                         for kind in ("alarms", "moves")),
    }
    row["In order, by connections: median, p99, ms; late, %"] = ", ".join(
        in_order(clients, count) for count in clients[0]["in_order"])
    if by_machine:
        row["By load machine: late, % (without its stalls; their ms a run)"] = ", ".join(
            f"{late_percent(own)} ({percent_of_writes(own, 'late_anyway')}; "
            f"{sum(client['stalled_ms'] for client in own) / len(own):.0f})"
            for own in grouped(clients, "machine"))
    return row


def report(args: argparse.Namespace) -> None:
    results = [json.loads(line) for file in sorted(args.folder.rglob("results.jsonl"))
               for line in file.read_text().splitlines()]
    for result in results:
        if result["failed"] or result.get("unanswered"):
            print(f"{result['name']}, slice {result['slice']}: {result['role']} "
                  f"{result['machine']} {'failed' if result['failed'] else 'lacks answers'}")
    complete = [result for result in results if not result["failed"]]
    rows = [row_of(group, args.by_machine) for group in grouped(complete, "name")]
    for cells in [rows[0], ["---"] * (len(rows[0]) + 1), *(row.values() for row in rows)]:
        print("|", " | ".join(cells), "|")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    commands = parser.add_subparsers(required=True)
    runner = commands.add_parser("run")
    runner.set_defaults(command=run)
    runner.add_argument("folder", type=Path, help="results are added to a file here")
    runner.add_argument("variants", nargs="+")
    runner.add_argument("--stalls", nargs="+", choices=STALLS, default=["owners"],
                        help="once a second, a compute node stands still, or one of both kinds")
    runner.add_argument("--repeats", type=int, default=3)
    runner.add_argument("--seed", type=int, default=1, help="of the first repeat's stalls")
    runner.add_argument("--seconds", type=int, default=10, help="of a slice; the first is warm-up")
    runner.add_argument("--rate", type=int, default=96_000, help="writes a second in all")
    runner.add_argument("--compute", type=int, default=5)
    runner.add_argument("--memory", type=int, default=6)
    runner.add_argument("--load", type=int, default=1)
    runner.add_argument("--delay-ms", type=float, default=1.5, help="one way, on one machine")
    runner.add_argument("--disk", type=Path, help="a folder to sync in; otherwise a sync is 1 ms")
    runner.add_argument("--hosts", nargs="+", help="the compute, memory and load machines")
    runner.add_argument("--host-index", type=int, default=0, help="this one's place among them")
    runner.add_argument("--start", type=float, help="of the first slice, in seconds since 1970")
    runner.add_argument("--port", type=int, default=9000)
    runner.add_argument("--program", type=Path, default=PROGRAM)
    reporter = commands.add_parser("report")
    reporter.set_defaults(command=report)
    reporter.add_argument("folder", type=Path)
    reporter.add_argument("--by-machine", action="store_true")
    args = parser.parse_args()
    args.command(args)


if __name__ == "__main__":
    main()
