"""Records clients of a running cluster while others break it, and checks the promises.

Exits with 0 if they were kept, 1 if one was broken, and 3 if the run cannot tell. Ctrl-C or SIGTERM
ends the recording early. It needs only Python 3.11 and the files of this folder.
"""

import argparse
import contextlib
import json
import secrets
import shlex
import signal
import ssl
import subprocess
import sys
import time
from collections import Counter
from itertools import pairwise
from pathlib import Path
from threading import Event

from recorded.history import Call, Undecided, Violation
from recorded.recorder import Server
from recorded.traffic import Shape, Traffic
from recorded.workloads import spreading

KEPT, BROKEN, UNDECIDED = 0, 1, 3


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--resp", required=True, metavar="HOST:PORT,...", help="every compute node")
    add("--password-file", type=Path)
    add("--tls-ca-file", type=Path, help="use TLS, and trust these authorities")
    add("--admin", metavar="COMMAND", help="how to run admin commands, with {} for their words, "
        "such as 'weir {} --dir D'; it is used first, to spread the keys over ranges and owners")
    add("--duration", type=float, default=60, help="in seconds (default: 60)")
    add("--rate", type=float, default=3000, help="most calls a second (default: 3000)")
    add("--patience", type=float, default=15, metavar="SECONDS",
        help="after which a client leaves a silent node and connects again (default: 15)")
    add("--settle", type=float, default=120, metavar="SECONDS",
        help="how long to try reading everything back at the end (default: 120)")
    add("--history", type=Path, metavar="FILE", help="where to write every call")
    add("--seed", type=int, default=1)
    return parser.parse_args()


def spread(admin: str, prefix: str) -> None:
    def run(*words: str) -> bytes:
        return subprocess.check_output(shlex.split(admin.replace("{}", shlex.join(words))))

    nodes = json.loads(run("status", "--json"))["nodes"]
    owners = [node["name"] for node in nodes if node["role"] == "compute" and node["up"]]
    for words in spreading(prefix, owners):
        run(*words)


def read_back(traffic: Traffic, names: list[str], timeout: float) -> list[str]:
    """Tries all nodes until at least one has given every key, and returns those that have."""
    deadline = time.monotonic() + timeout
    readers: list[str] = []
    while not readers and time.monotonic() < deadline:
        for name in names:
            with contextlib.suppress(OSError):
                if traffic.read_everything(name):
                    readers.append(name)
        time.sleep(0.1)
    return readers


def summarise(calls: list[Call], began: float, ended: float) -> None:
    for kind, writes in [("writes", True), ("reads", False)]:
        print(f"{kind}: {dict(Counter(call.outcome for call in calls if call.writes == writes))}")
    times = sorted(call.received for call in calls if call.writes and call.outcome == "OK")
    for start, end in pairwise([began, *(t for t in times if t < ended), ended]):
        if end - start >= 1:
            print(f"no write succeeded from {start - began:.1f} s to {end - began:.1f} s")


def judge(traffic: Traffic, readers: list[str]) -> tuple[int, str]:
    try:
        traffic.check()
    except Undecided as reason:
        return UNDECIDED, f"{reason}\nUNDECIDED: too many calls overlap to search their orders"
    except Violation as evidence:
        return BROKEN, f"{evidence}\nBROKEN: the promises do not allow the calls above"
    if not any(call.writes and call.outcome == "OK" for call in traffic.calls()):
        return UNDECIDED, "UNDECIDED: no write succeeded"
    if not readers:
        return UNDECIDED, "UNDECIDED: no answer was wrong, but the keys could not be read back"
    return KEPT, f"KEPT: every answer is right, and all was read back through {', '.join(readers)}"


def main() -> int:
    options = parse_arguments()
    password = options.password_file and options.password_file.read_bytes().strip()
    tls = options.tls_ca_file and ssl.create_default_context(cafile=options.tls_ca_file)
    servers = {address: Server(address, password, options.patience, tls)
               for address in options.resp.split(",")}
    prefix = f"check-{secrets.token_hex(4)}/"
    if options.admin:
        spread(options.admin, prefix)
    shape = Shape(pause_s=Traffic.CLIENTS_PER_SERVER * len(servers) / options.rate)
    traffic = Traffic(servers, options.seed, prefix.encode(), (OSError,), shape)
    stop = Event()
    for number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(number, lambda *_: stop.set())
    with traffic.running():
        print(f"recording under {prefix} from Unix time {time.time():.1f}", flush=True)
        began = time.monotonic()
        stop.wait(options.duration)
        ended = time.monotonic()
    for number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(number, signal.SIG_DFL)
    readers = read_back(traffic, list(servers), options.settle)
    if options.history:
        traffic.save(options.history)
    summarise(traffic.calls(), began, ended)
    code, verdict = judge(traffic, readers)
    print(verdict)
    return code


if __name__ == "__main__":
    try:
        sys.exit(main())
    except (OSError, ValueError, subprocess.CalledProcessError) as error:
        print(f"UNDECIDED: {error}")
        sys.exit(UNDECIDED)
