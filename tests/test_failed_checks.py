"""What the C++ client learns from a check that fails."""

import subprocess

from cpp_program import build
from waiting import wait_until


def test_a_failed_check_reports_its_key(shared_cluster, tmp_path):
    shared_cluster.patient().set("receipt", 1)
    words = [build("failed_check", tmp_path), shared_cluster.node("compute-0")["address"],
             shared_cluster.status()["cluster_id"]]
    report = wait_until(lambda: subprocess.check_output(words, text=True, timeout=60))
    assert report == "present"
