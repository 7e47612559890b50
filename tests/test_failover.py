"""What leases do and do not do. test_promises.py checks the answers through fail-overs."""

import signal
import time

import pytest

from cluster import weir
from waiting import wait_until


def give_to(cluster, name):
    cluster.run("move", "key", name)
    cluster.patient(1).set("key", "before")


def test_an_idle_frozen_owner_is_replaced_without_etcd_and_then_passes_requests_on(cluster):
    give_to(cluster, "compute-0")
    cluster.kill("etcd-0")
    time.sleep(2)  # Its beats become rare.
    cluster.kill("compute-0", signal.SIGSTOP)
    try:
        wait_until(lambda: cluster.metrics("compute-1")["weir_owner_failovers_total"] > 0)
        assert cluster.patient(1).set("key", "after", get=True) == b"before"
    finally:
        cluster.kill("compute-0", signal.SIGCONT)
    assert cluster.patient(0).get("key") == b"after"


def test_a_pause_within_the_time_out_moves_nothing_but_a_kill_needs_no_time_out(new_cluster):
    cluster = new_cluster
    cluster.up(compute_args="--lease-timeout 60s")
    give_to(cluster, "compute-0")
    cluster.kill("etcd-0")
    failovers = cluster.metrics("compute-1")["weir_owner_failovers_total"]
    cluster.kill("compute-0", signal.SIGSTOP)
    time.sleep(1)
    cluster.kill("compute-0", signal.SIGCONT)
    assert cluster.patient(1).get("key") == b"before"
    assert cluster.metrics("compute-1")["weir_owner_failovers_total"] == failovers

    cluster.kill("compute-0")
    assert cluster.redis(1).get("key") == b"before"
    assert cluster.metrics("compute-1")["weir_owner_failovers_total"] > failovers


@pytest.mark.parametrize("timeout", ["0", "1ms", "2m"])
def test_a_time_out_that_cannot_work_is_refused(timeout):
    done = weir("compute", "--name=c", "--etcd-endpoints=http://127.0.0.1:1",
                f"--lease-timeout={timeout}", check=False)
    assert done.returncode != 0
    assert "--lease-timeout" in done.stderr
