"""A C++ client that is polled seldom."""

import subprocess
import time

import pytest

from cpp_program import build, put
from waiting import wait_until


@pytest.mark.parametrize("flags", [{}, {"tls": True}], ids=["plain", "tls"])
def test_a_client_connects_however_seldom_it_is_polled(new_cluster, tmp_path, flags):
    cluster = new_cluster
    cluster.up(compute=1, compute_lanes=1, **flags)
    access = [cluster.credential("password"), cluster.tls / "ca.crt"] if flags else []
    assert put(tmp_path, [cluster.node("compute-0")["address"]], cluster.status()["cluster_id"],
               2100, *access) == "acknowledged"


def test_one_crash_gives_no_unknown_to_a_client_that_pauses_amid_a_write(new_cluster, tmp_path):
    cluster = new_cluster
    cluster.up(compute=1)
    words = [build("paused_put", tmp_path), cluster.node("compute-0")["address"],
             cluster.status()["cluster_id"]]
    with subprocess.Popen(words, text=True, stdin=subprocess.PIPE,
                          stdout=subprocess.PIPE) as client:
        assert client.stdout.readline() == "issued\n"
        cluster.kill("compute-0")
        cluster.start("compute-0")
        other, pause_ends = cluster.patient(), time.monotonic() + 45
        wait_until(lambda: other.set("other", "v") and time.monotonic() > pause_ends)
        result = client.communicate(timeout=60)[0]
    assert result == "known\n"
