"""Of two recoveries that knew nothing of each other, neither undoes the other."""

import shutil
import signal

from admin import call_etcd
from closures import trust_disks
from conftest import managed_cluster
from interrupted_recovery import FIRST_SET, SECOND_SET, lose_the_first_set
from journal_folders import freeze
from network import CLIENTS, Network
from test_etcd import replace_etcd
from test_newcomers import wait_for_log
from test_promises import in_own_process
from waiting import wait_until


def init_from(cluster, name):
    """On an empty etcd. `weir local` would look into the folders of the stopped nodes too."""
    shutil.rmtree(cluster.node("etcd-0")["data_dir"])
    cluster.start("etcd-0")
    cluster.run("init", "--from", cluster.node(name)["data_dir"])


def reopen(cluster):
    wait_until(lambda: "Reopened" in cluster.run("recover", "--accept-loss", "--no-unlisted-nodes",
                                                 check=False).stdout)


def reopen_and_write(cluster):
    reopen(cluster)
    cluster.patient().set("z", "new")


def recover_around_a_wiped_etcd(cluster):
    """The first set then serves "new", and the second is away with "given up"."""
    lose_the_first_set(cluster)
    cluster.run("recover", "--accept-loss", "--no-unlisted-nodes")
    cluster.down()
    # Another loss, so that one leap from the old copies falls short for sure.
    for name in SECOND_SET[1:]:
        shutil.rmtree(cluster.node(name)["data_dir"])
    for name in ("etcd-0", *SECOND_SET, "compute-0"):
        cluster.start(name)
    reopen(cluster)
    cluster.patient().set("z", "given up")
    cluster.down()
    init_from(cluster, FIRST_SET[0])
    for name in (*FIRST_SET, "compute-0", "compute-1"):
        if name in FIRST_SET[1:]:
            shutil.rmtree(cluster.node(name)["data_dir"])
        cluster.start(name)
    reopen_and_write(cluster)


def refusal_of(cluster, name):
    start = cluster.run("local", "start", name, check=False)
    assert start.returncode == 1 and "rival histories" in start.stderr
    return start.stderr


def test_neither_history_replaces_the_other_and_the_operator_can_choose(new_cluster):
    cluster = new_cluster
    recover_around_a_wiped_etcd(cluster)
    for name in SECOND_SET:
        refusal_of(cluster, name)
    assert cluster.patient().get("z") == b"new"

    cluster.down()
    init_from(cluster, SECOND_SET[0])
    for name in (*SECOND_SET, "compute-0"):
        cluster.start(name)
    trust_disks(cluster)
    for name in FIRST_SET:
        refusal_of(cluster, name)
    assert cluster.patient().get("z") == b"given up"


def test_an_etcd_that_is_restored_from_a_rivals_backup_stops_no_node(new_cluster, tmp_path):
    cluster = new_cluster
    lose_the_first_set(cluster)
    reopen(cluster)
    cluster.down()
    etcd_dir = cluster.node("etcd-0")["data_dir"]
    shutil.copytree(etcd_dir, tmp_path / "backup")
    for name in FIRST_SET[1:]:
        shutil.rmtree(cluster.node(name)["data_dir"])
    init_from(cluster, FIRST_SET[0])
    for name in (*FIRST_SET, "compute-0"):
        cluster.start(name)
    reopen(cluster)
    cluster.patient().set("z", "new")

    replace_etcd(cluster, tmp_path / "backup")
    cluster.start("etcd-0")
    for name in (*FIRST_SET, "compute-0"):
        wait_for_log(cluster, name, "holds a rival history")
    assert cluster.patient().get("z") == b"new"
    cluster.kill("etcd-0")
    shutil.rmtree(etcd_dir)
    cluster.start("etcd-0")
    wait_until(lambda: '"healthy":true' in cluster.run("status", "--json", check=False).stdout)
    assert cluster.patient().get("z") == b"new"


def test_a_clones_recovery_retires_no_node_of_the_original(new_cluster, tmp_path):
    cluster = new_cluster
    cluster.up(compute_args="--fixed-replicas")
    cluster.patient().set("z", "old")
    cluster.down()
    folders = {name: cluster.node(name)["data_dir"] for name in ("etcd-0", *FIRST_SET)}
    for name, folder in folders.items():
        shutil.copytree(folder, tmp_path / name)

    # The clone gives up the disks of two nodes.
    shutil.rmtree(folders["etcd-0"])
    cluster.start("etcd-0")
    assert "Cloned" in cluster.run("init", "--clone", "--from", folders["memory-0"]).stdout
    for name in (*FIRST_SET, "compute-0"):
        if name in FIRST_SET[1:]:
            shutil.rmtree(folders[name])
        cluster.start(name)
    reopen_and_write(cluster)
    cluster.down()

    for name in ("etcd-0", *FIRST_SET[1:]):
        shutil.rmtree(folders[name])
        shutil.copytree(tmp_path / name, folders[name])
    for name in ("etcd-0", *FIRST_SET[1:], "compute-0"):
        cluster.start(name)
    stray = cluster.run("local", "start", "memory-0", check=False)
    assert stray.returncode == 1 and "has run in a clone" in stray.stderr
    cluster.run("node", "lost", "memory-0")  # It might know that the others have gone back.
    assert cluster.patient().get("z") == b"old"


def with_rivals_that_never_stop(folder):
    network = Network()
    with managed_cluster(folder / "cluster") as cluster:
        lose_the_first_set(cluster)
        etcd_dir = cluster.node("etcd-0")["data_dir"]
        cluster.kill("etcd-0")
        shutil.copytree(etcd_dir, folder / "backup")
        cluster.start("etcd-0")
        reopen(cluster)
        cluster.patient().set("z", "given up")
        rivals = [cluster.node(name) for name in SECOND_SET]
        network.cut(rivals, [CLIENTS, *(node for node in cluster.nodes() if node not in rivals)])
        for name in ("compute-0", "etcd-0"):
            cluster.kill(name)
        for name in ("etcd-0", *FIRST_SET[1:]):
            shutil.rmtree(cluster.node(name)["data_dir"])
        shutil.copytree(folder / "backup", etcd_dir)
        for name in ("etcd-0", *FIRST_SET, "compute-0"):
            cluster.start(name)
        wait_until(lambda: len(call_etcd(cluster, "range", "live")["kvs"]) <= 4)
        for name in SECOND_SET:
            cluster.run("node", "lost", name, check=False)
        reopen_and_write(cluster)

        for name in SECOND_SET:
            freeze(cluster, name)
        network.heal()
        network.cut(rivals, cluster.nodes("etcd"))
        for name in SECOND_SET:
            cluster.kill(name, signal.SIGCONT)
        looks = cluster.metrics("compute-0")["weir_planner_looks_total"] + 15
        wait_until(lambda: cluster.metrics("compute-0")["weir_planner_looks_total"] >= looks)
        assert cluster.patient().get("z") == b"new"
        network.heal()
        for name in SECOND_SET:
            wait_for_log(cluster, name, "holds a rival history")
        assert cluster.patient().get("z") == b"new"


def test_rivals_that_were_only_cut_off_are_not_called_and_ignore_etcd(tmp_path):
    in_own_process(with_rivals_that_never_stop, tmp_path)
