"""A `weir recover --accept-loss` that the test stops between its plan and its first order."""

import contextlib
import fcntl
import os
import shutil
import signal
import subprocess
from collections.abc import Iterator
from pathlib import Path

from cluster import WEIR, Cluster
from waiting import wait_until

FIRST_SET = ("memory-0", "memory-1", "memory-2")
SECOND_SET = ("memory-3", "memory-4", "memory-5")


def give_up(cluster: Cluster, names: tuple[str, ...]) -> None:
    for name in names:
        cluster.kill(name, signal.SIGTERM)
    for name in names:
        cluster.run("node", "lost", name)


def expect_retired(cluster: Cluster, name: str) -> None:
    refusal = cluster.run("local", "start", name, check=False)
    assert refusal.returncode == 1 and "this node is retired" in refusal.stderr, refusal


def start_empty(cluster: Cluster, name: str) -> None:
    shutil.rmtree(cluster.node(name)["data_dir"])
    cluster.start(name)


def lose_the_first_set(cluster: Cluster) -> None:
    """One range, which has "old" for "z". Only the empty second set and compute-0 still run."""
    cluster.up(compute_args="--fixed-replicas")
    cluster.patient().set("z", "old")
    cluster.kill("compute-1", signal.SIGTERM)
    give_up(cluster, FIRST_SET)
    for _ in SECOND_SET:
        cluster.run("local", "add", "memory")


@contextlib.contextmanager
def planned_recovery(cluster: Cluster) -> Iterator["subprocess.Popen[bytes]"]:
    """The command waits to announce its first range, and goes on at the end of the block."""
    reader, writer = os.pipe()
    filling = fcntl.fcntl(writer, fcntl.F_SETPIPE_SZ, 1)
    os.write(writer, b"." * filling)
    command = subprocess.Popen([WEIR, "recover", "--accept-loss", "--no-unlisted-nodes",
                                "--dir", cluster.dir],
                               stdout=subprocess.DEVNULL, stderr=writer)
    os.close(writer)
    try:
        wait_until(lambda: "pipe_w" in Path(f"/proc/{command.pid}/wchan").read_text())
        yield command
    except BaseException:
        command.kill()
        raise
    finally:
        os.read(reader, filling)
        command.stderr = open(reader, "rb")


def finish(command: "subprocess.Popen[bytes]") -> None:
    """It must have begun a range, and failed."""
    errors = command.communicate(timeout=120)[1]
    assert command.returncode == 1 and b"Reopening" in errors, errors
