"""Single files of a memory node are put back from an earlier time, or deleted while it runs."""

import signal
from pathlib import Path

import pytest

from admin import everything, write
from test_clean_stops import NAMES
from test_folders import contents
from waiting import wait_until


def journal_files(cluster, name):
    return sorted((cluster.dir / name / "journal").glob("journal-*"))


@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGKILL], ids=["stop", "crash"])
def test_a_node_refuses_an_old_checkpoint_of_a_range_that_has_long_been_quiet(new_cluster, number):
    def turn_journal_over():
        def is_over():
            write(cluster.patient(), {b"z%d" % i: bytes(100_000) for i in range(5)})
            return journal_files(cluster, "memory-0")[0] > last

        last = journal_files(cluster, "memory-0")[-1]
        wait_until(is_over)

    cluster = new_cluster
    cluster.up(memory_args="--poison --journal-size=4MiB")
    cluster.run("split", "m")
    folder = cluster.dir / "memory-0"
    checkpoint = folder / f"files/range-{cluster.status()['ranges'][0]['id']}"
    write(cluster.patient(), {b"account": b"old"})
    turn_journal_over()
    old = checkpoint.read_bytes()
    write(cluster.patient(), {b"account": b"new"})
    turn_journal_over()
    turn_journal_over()  # The checkpoint's first receipt goes too.
    cluster.kill("memory-0", number)
    new = checkpoint.read_bytes()
    checkpoint.write_bytes(old)
    before = {path: data for path, data in contents(folder / "files").items()
              if not path.name.startswith(".")}

    assert cluster.run("local", "start", "memory-0", check=False).returncode == 1
    log = Path(cluster.node("memory-0")["log"]).read_text()
    assert f"range {checkpoint.name[6:]} is missing or old" in log
    assert contents(folder / "files").items() >= before.items()
    checkpoint.write_bytes(new)
    cluster.start("memory-0")
    cluster.wait_healthy()
    assert cluster.patient().get("account") == b"new"


def test_nodes_whose_journal_files_are_all_deleted_save_what_they_have_acknowledged(cluster):
    rows = {b"key%d" % i: b"value" for i in range(100)}
    write(cluster.patient(), rows)
    for name in NAMES:
        for path in journal_files(cluster, name):
            path.unlink(missing_ok=True)
    wait_until(lambda: all(cluster.metrics(name)['weir_replica_copies{state="failed"}'] > 0
                           for name in NAMES))
    names = [*(node["name"] for node in cluster.nodes("compute")), *NAMES]
    for name in names:
        cluster.kill(name)
    for name in reversed(names):
        cluster.start(name)
    wait_until(lambda: "recover --accept-loss" in str(cluster.status()["problems"]))
    cluster.run("recover", "--accept-loss")
    assert everything(cluster.patient()) == rows
