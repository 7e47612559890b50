"""A recovery of many ranges looks at the whole cluster only once for each batch of them."""

import fcntl
import os
import shutil
import signal
import subprocess
from pathlib import Path

from admin import everything, write
from cluster import WEIR
from test_recovery import FIXED
from waiting import wait_until

ROWS = {b"k%02d" % number: b"old" for number in range(48)}


def fill_many_ranges(cluster):
    """memory-2 is sure to have every row."""
    cluster.up(compute=1, compute_args=FIXED)
    first, *others = (key.decode() for key in ROWS)
    cluster.run("split", first, *(word for key in others for word in ("--and", key)))
    cluster.wait_healthy()
    cluster.kill("memory-0", signal.SIGTERM)
    write(cluster.patient(), ROWS)
    cluster.start("memory-0")
    cluster.wait_healthy()


def close_all_ranges(cluster):
    """Only memory-2 and an empty spare run, and neither has the last write."""
    fill_many_ranges(cluster)
    cluster.run("local", "add", "memory")
    cluster.wait_healthy()
    cluster.kill("memory-2", signal.SIGTERM)
    cluster.patient().set("k00", "new")
    for name in ("compute-0", "memory-0", "memory-1"):
        cluster.kill(name, signal.SIGTERM)
    for name in ("memory-2", "compute-0"):
        cluster.start(name)


def test_ranges_are_reopened_side_by_side_if_all_nodes_answer(new_cluster):
    cluster = new_cluster
    fill_many_ranges(cluster)
    for name in ("compute-0", "memory-0", "memory-1"):
        cluster.kill(name, signal.SIGTERM)
    for name in ("memory-0", "memory-1"):
        shutil.rmtree(cluster.node(name)["data_dir"])
        cluster.start(name)
    cluster.start("compute-0")
    lines = subprocess.check_output([WEIR, "recover", "--accept-loss", "--dir", cluster.dir],
                                    stderr=subprocess.STDOUT, text=True,
                                    start_new_session=True).splitlines()
    assert "Reopening Reopening" in " ".join(line.split()[0] for line in lines)
    assert everything(cluster.patient()) == ROWS


def test_nodes_that_come_back_amid_a_batch_are_spared(new_cluster):
    cluster = new_cluster
    close_all_ranges(cluster)
    # Standard error is full, so the command waits to name its first range. "k00" is in the second.
    reader, writer = os.pipe()
    os.write(writer, b"." * fcntl.fcntl(writer, fcntl.F_SETPIPE_SZ, 1))
    with subprocess.Popen([WEIR, "recover", "--accept-loss", "--dir", cluster.dir], text=True,
                          stdout=subprocess.PIPE, stderr=writer,
                          start_new_session=True) as command, open(reader) as errors:
        os.close(writer)
        wait_until(lambda: "pipe_w" in Path(f"/proc/{command.pid}/wchan").read_text())
        for name in ("memory-0", "memory-1"):
            cluster.start(name)
        errors.read()
        assert "planned anew" in command.stdout.read()
    assert cluster.patient().get("k00") == b"new"
