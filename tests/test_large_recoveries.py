"""A recovery of many ranges looks at the whole cluster only once for each batch of them."""

import shutil
import signal
import subprocess

from admin import everything, write
from cluster import WEIR
from interrupted_recovery import give_up
from test_recovery import FIXED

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


def expect_side_by_side(cluster):
    lines = subprocess.check_output([WEIR, "recover", "--accept-loss", "--dir", cluster.dir],
                                    stderr=subprocess.STDOUT, text=True,
                                    start_new_session=True).splitlines()
    assert "Reopening Reopening" in " ".join(line.split()[0] for line in lines)
    assert everything(cluster.patient()) == ROWS


def test_ranges_are_reopened_side_by_side_if_all_nodes_answer(new_cluster):
    cluster = new_cluster
    fill_many_ranges(cluster)
    for name in ("compute-0", "memory-0", "memory-1"):
        cluster.kill(name, signal.SIGTERM)
    for name in ("memory-0", "memory-1"):
        shutil.rmtree(cluster.node(name)["data_dir"])
        cluster.start(name)
    cluster.start("compute-0")
    expect_side_by_side(cluster)


def test_they_are_too_if_nodes_are_given_up(new_cluster):
    cluster = new_cluster
    fill_many_ranges(cluster)
    cluster.run("local", "add", "memory")
    give_up(cluster, ("memory-0", "memory-1"))
    expect_side_by_side(cluster)
