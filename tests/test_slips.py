"""An operator's slips do no harm, and what a message suggests can be pasted into a shell."""

import shlex
import signal
import subprocess

import pytest

from cluster import WEIR, weir
from conftest import managed_cluster
from waiting import wait_until


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with managed_cluster(tmp_path_factory.mktemp("slips") / "ana's cluster") as made:
        made.up(tls=True)
        yield made


def test_nodes_that_deny_access_do_not_pass_for_dead(cluster):
    def denied(*words):
        done = cluster.run(*words, "--password-file", cluster.tls / "password", check=False)
        text = done.stdout + done.stderr
        return done if "denies access" in text and "accept-loss" not in text else None

    assert wait_until(lambda: denied("status")).stdout.startswith("NO ACCESS")
    for words in (["split", "m"], ["node", "drain", "compute-0"], ["recover", "--accept-loss"],
                  ["node", "lost", "no-such-node"]):
        assert wait_until(lambda: denied(*words)).returncode == 1


def test_a_result_that_cannot_be_written_is_a_failure(cluster):
    with open("/dev/full", "w") as full:
        done = subprocess.run([WEIR, "metrics-token", "--dir", cluster.dir], stdout=full,
                              stderr=subprocess.PIPE, text=True)
    assert done.returncode == 1 and "No space left" in done.stderr


def test_a_remedy_runs_as_printed(cluster):
    def remedy():
        return next((problem["remedy"] for problem in cluster.status()["problems"]
                     if "the copy on memory-1 is out of reach" in problem["cause"]), None)

    cluster.kill("memory-1")
    weir(*shlex.split(wait_until(remedy))[1:])
    cluster.wait_healthy()


def test_commands_that_wait_for_a_stopped_cluster_say_why(cluster, tmp_path):
    cluster.down()
    for words in ["dump", tmp_path / "dump"], ["bench"]:
        done = cluster.run(*words, "--patience=1s", check=False)
        assert done.returncode == 1 and "is not running" in done.stderr
    cluster.start("etcd-0")
    cluster.kill("etcd-0", signal.SIGSTOP)
    for words, cause in [(["dump", tmp_path / "dump"], "no node answers"),
                         (["bench"], "cannot reach etcd")]:
        done = cluster.run(*words, "--patience=1s", check=False)
        assert done.returncode == 1 and cause in done.stderr
