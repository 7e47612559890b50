"""record_cluster.py gives the right verdict on a cluster that is broken from outside."""

import contextlib
import signal
import subprocess
import sys
import time
from pathlib import Path

from cluster import WEIR, wait_until


@contextlib.contextmanager
def recording(cluster, *flags):
    """Yields the process once its writes arrive. -S leaves it only the standard library."""
    addresses = ",".join(node["resp"] for node in cluster.nodes("compute"))
    words = [sys.executable, "-S", Path(__file__).with_name("record_cluster.py"),
             f"--resp={addresses}", f"--admin={WEIR} {{}} --dir {cluster.dir}", "--duration=600",
             *flags]
    with subprocess.Popen(words, stdout=subprocess.PIPE, text=True) as tool:
        try:
            assert tool.stdout.readline().startswith("recording")
            wait_for_writes(cluster)
            yield tool
        finally:
            tool.kill()


def wait_for_writes(cluster):
    def written():
        return sum(cluster.metrics(node["name"])["weir_owner_writes_total"]
                   for node in cluster.nodes("compute"))

    before = written()
    wait_until(lambda: written() > before + 1000)


def finish(tool):
    tool.terminate()
    output = tool.communicate()[0]
    return tool.returncode, output


def test_an_outage_and_a_silent_node_break_no_promise(cluster, tmp_path):
    with recording(cluster, "--patience=2", f"--history={tmp_path}/history") as tool:
        cluster.kill("compute-1", signal.SIGSTOP)
        time.sleep(2.5)
        for node in cluster.nodes():
            cluster.kill(node["name"])
        time.sleep(1)
        cluster.up()
        wait_for_writes(cluster)
        code, output = finish(tool)
    assert code == 0 and "KEPT" in output, output
    assert "LOST" in output and "no write succeeded from" in output
    assert "SET check-" in (tmp_path / "history").read_text()


def test_a_value_that_nobody_sent_is_noticed(cluster):
    with recording(cluster) as tool:
        client = cluster.patient()
        for key in client.execute_command("RANGE", "check-", "check.", "LIMIT", 10)[::2]:
            client.set(key, "from nowhere")
        code, output = finish(tool)
    assert code == 1 and "BROKEN" in output, output


def test_no_verdict_without_reading_back(cluster):
    with recording(cluster, "--settle=1") as tool:
        cluster.down()
        code, output = finish(tool)
    assert code == 3 and "could not be read back" in output, output
