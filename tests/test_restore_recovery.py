"""A restore that succeeds has left all the rows, even if disks were lost meanwhile."""

import shutil
import signal

import pytest

from admin import differences, everything, write
from test_backup import filler, outcome, running
from test_continuous_backup import emptied
from test_damage import NODES
from waiting import wait_until


@pytest.mark.parametrize("is_blind", [False, True], ids=["told", "without any report"])
def test_a_restore_loads_again_what_a_recovery_has_dropped(new_cluster, tmp_path, is_blind):
    def is_reopened():
        cluster.run("recover", "--accept-loss", "--no-unlisted-nodes", check=False)
        return cluster.status()["healthy"]

    cluster, dump, rows = new_cluster, tmp_path / "dump", filler(3)
    cluster.up(compute=1, tls=is_blind)
    write(cluster.redis(), rows)
    cluster.run("dump", dump)
    flags = ["--rate=3MB", "--jobs=1", "--patience=10min"]
    if is_blind:
        flags.append(f"--password-file={cluster.tls / 'password'}")
    with running(emptied(cluster), "restore", dump, *flags) as restore:
        wait_until(lambda: cluster.patient().exists(sorted(rows)[len(rows) // 3]))
        restore.send_signal(signal.SIGSTOP)
        if cluster.patient().exists(max(rows)):
            pytest.skip("this test stalled for the whole restore")
        for name in NODES:
            cluster.kill(name)
            shutil.rmtree(cluster.dir / cluster.node(name)["data_dir"])
        for name in NODES:
            cluster.start(name)
        wait_until(is_reopened, timeout=120)
        if is_blind:
            cluster.kill("etcd-0")
        restore.send_signal(signal.SIGCONT)
        code, errors = outcome(restore)
    assert code == 0, errors
    assert not differences(everything(cluster.redis()), rows)
