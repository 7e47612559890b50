"""Each example prints what its README says, as a guarded user."""

import os
import re
import subprocess
import sys

import pytest

import cpp_program
from conftest import managed_cluster
from guarded import environment, start_guarded
from test_halved_postings import NODE
from test_payments import EXAMPLES

BLOCKS = dict(re.findall(r"```(\w*)\n(.*?)```", (EXAMPLES / "README.md").read_text(), re.DOTALL))
PRINTED = {"trip_ledger": BLOCKS["text"], "payments": BLOCKS[""]}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    folder = tmp_path_factory.mktemp("examples") / "cluster"
    with managed_cluster(folder, long_lease=True) as made:
        yield start_guarded(made)


def run(cluster, *words):
    variables = {**environment(cluster), "NODE_PATH": str(NODE / "node_modules")}
    return subprocess.check_output(words, text=True, timeout=120, env=variables)


@pytest.mark.parametrize("name", PRINTED)
def test_in_python(cluster, name):
    script = EXAMPLES / f"python/{name}.py"
    assert run(cluster, sys.executable, script, cluster.node("compute-0")["resp"]) == PRINTED[name]


@pytest.mark.parametrize("name", PRINTED)
def test_in_cpp(cluster, name, tmp_path):
    program = cpp_program.build(name, tmp_path, EXAMPLES / "cpp")
    words = [cluster.node("compute-0")["address"], cluster.status()["cluster_id"]]
    assert run(cluster, program, *words) == PRINTED[name]


def test_in_node(cluster):
    words = ["node", EXAMPLES / "node/payments.cjs", cluster.node("compute-0")["resp"]]
    assert run(cluster, *words) == PRINTED["payments"]


def test_in_go(cluster, tmp_path):
    variables = {"GO111MODULE": "off", "GOPATH": "/usr/share/gocode", "GOCACHE": tmp_path / "cache"}
    subprocess.run(["go", "build", "-o", tmp_path / "payments", EXAMPLES / "go/payments.go"],
                   env={**os.environ, **variables}, check=True)
    address = cluster.node("compute-0")["resp"]
    assert run(cluster, tmp_path / "payments", address) == PRINTED["payments"]


def test_the_cpp_client_is_guarded_too(cluster, tmp_path):
    words = [cpp_program.build("user_client", tmp_path), cluster.status()["cluster_id"],
             cluster.node("compute-0")["address"], cluster.tls / "ca.crt", "ledger", "of-ledger"]
    assert run(cluster, *words, "trips/plain") == "denied\n"
