"""What the benchmark scripts share: a local cluster for the length of a run, and `weir bench`.

Import it first, as it puts the support modules of tests/ on the path.
"""

import argparse
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager
from pathlib import Path
from typing import Any, TypeVar

sys.path.insert(0, str(Path(__file__).parents[1] / "tests"))

import cluster as cluster_module  # noqa: E402
from cluster import WEIR, Cluster  # noqa: E402
from preload import preload  # noqa: E402
from waiting import wait_until  # noqa: E402

MIB = 1 << 20
# Flags of a script that go to `weir local up` under the same name.
CLUSTER_FLAGS = ["ack", "compute", "memory", "compute_lanes", "memory_lanes", "pool_size",
                 "range_size", "tls"]

Sample = TypeVar("Sample")


def use_program(program: Path) -> None:
    """For the commands and nodes that start from now on."""
    global WEIR
    WEIR = cluster_module.WEIR = program.resolve()


def make_parser(description: str | None) -> argparse.ArgumentParser:
    """With the flags of a loaded cluster. A script may change their defaults."""
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("--ack", choices=["disk", "memory"], default="disk")
    parser.add_argument("--rate", type=int, default=350_000, help="SETs a second of the load")
    parser.add_argument("--keys", type=int, default=2_000_000)
    parser.add_argument("--compute-lanes", type=int, default=4)
    parser.add_argument("--memory-lanes", type=int, default=2)
    parser.add_argument("--pool-size", default="4GiB")
    parser.add_argument("--tls", action="store_true", default=argparse.SUPPRESS,
                        help="run every connection over TLS")
    parser.add_argument("--dir", type=Path, help="where to make the cluster's temporary folder")
    parser.add_argument("--json", type=Path, help="write every row and the bench's result here")
    parser.add_argument("--logs", type=Path, help="copy the nodes' logs to this folder")
    return parser


def words_of(**options: object) -> list[str]:
    """`warm_up="5s"` stands for `--warm-up=5s`, and `closed_loop=True` for `--closed-loop`."""
    return [f"--{name.replace('_', '-')}" + ("" if value is True else f"={value}")
            for name, value in options.items()]


def cluster_words(flags: argparse.Namespace) -> list[str]:
    options = {name: getattr(flags, name) for name in CLUSTER_FLAGS if name in flags}
    if getattr(flags, "interface", None) == "proxy":
        options |= {"proxies": 4, "proxy_lanes": 1}
    return words_of(**options)


@contextmanager
def local_cluster(parent: Path | str | None, *words: str,
                  logs: Path | None = None) -> Iterator[Cluster]:
    """Runs `weir local up` with those words in a temporary folder, and removes it all again."""
    with tempfile.TemporaryDirectory(dir=parent) as folder, \
            closing(Cluster(Path(folder) / "cluster")) as cluster:
        cluster.run("local", "up", f"--base-port={cluster.base_port}", *words)
        try:
            yield cluster
        finally:
            if logs:
                shutil.copytree(cluster.dir / "logs", logs, dirs_exist_ok=True)


def split_ledger(cluster: Cluster, count: int) -> None:
    """Into so many ranges, at least two, with equal shares of the bench's trips."""
    keys = [f"ledger/{{trip:{i * 16**6 // count:06x}" for i in range(1, count)]
    cluster.run("split", keys[0], *(f"--and={key}" for key in keys[1:]))


def slow_disks(folder: Path, mib_per_s: int, sync_ms: float = 0) -> None:
    """For the nodes that start from now on. A library is built in the folder."""
    os.environ["WEIR_TEST_DISK_RATE"] = str(mib_per_s * MIB)
    os.environ["WEIR_TEST_SYNC_TIME"] = str(sync_ms / 1000)
    preload("slow_disk", folder)


def result_of(output: str | bytes) -> Any:
    """Of `weir bench --json`."""
    return json.loads(output.splitlines()[-1])


def sample_bench(words: list[str], take: Callable[[], Sample],
                 period_s: float) -> tuple[Any, list[Sample]]:
    """Runs `weir bench`, which must succeed. Returns its result and the samples taken meanwhile."""
    samples = []
    with tempfile.TemporaryFile("w+") as output, subprocess.Popen(
            [WEIR, "bench", "--json", *words], stdout=output, stderr=subprocess.STDOUT) as bench:
        while bench.poll() is None:
            samples.append(take())
            time.sleep(period_s)
        output.seek(0)
        text = output.read()
    if bench.returncode != 0:
        raise RuntimeError(f"weir bench {' '.join(words)} failed:\n{text[-2000:]}")
    return result_of(text), samples


@contextmanager
def background_bench(cluster: Cluster, wait: bool = True,
                     **options: object) -> Iterator[dict[str, Any]]:
    """Runs `weir bench` meanwhile. The dictionary then gets its result and its "exit_code".

    With `wait`, the block begins only when the timed run has.
    """
    words = words_of(**{"dir": cluster.dir, "duration": "2h", "json": True, **options})
    progress = cluster.dir / "logs/bench.log"
    with progress.open("w") as log:
        bench = subprocess.Popen([WEIR, "bench", *words], stdout=subprocess.PIPE, stderr=log)
    result: dict[str, Any] = {}
    try:
        wait_until(lambda: not wait or bench.poll() is not None
                   or " writes, worst" in progress.read_text(), 600)
        yield result
    finally:
        bench.send_signal(signal.SIGINT)
        output = bench.communicate()[0]
    result.update(result_of(output), exit_code=bench.returncode)
