"""What `weir recover --accept-loss` refuses, and what `weir status` says of nodes out of reach."""

import fcntl
import os
import shutil
import signal
import socket
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest
import redis

from admin import everything, fill_four_ranges, write
from closures import up_on_trust
from cluster import WEIR
from conftest import managed_cluster
from interrupted_recovery import expect_retired, give_up, start_empty
from network import CLIENTS, Network
from test_promises import in_own_process
from waiting import wait_until

FIXED = "--fixed-replicas"
ROWS = {b"a": b"old", b"z": b"old"}


def start_with_a_spare(cluster):
    """compute-0 serves one range on the first three memory nodes."""
    cluster.up(compute_args=FIXED)
    write(cluster.redis(), ROWS)
    cluster.run("local", "add", "memory")
    cluster.run("move", "a", "compute-0")
    cluster.wait_healthy()


def nodes(cluster, *names):
    return [cluster.node(name) for name in names]


def read(client):
    try:
        return client.get("z")
    except redis.ResponseError:
        return None


def behind_a_firewall(folder):
    network = Network()
    with managed_cluster(folder / "cluster") as cluster:
        start_with_a_spare(cluster)
        network.cut([CLIENTS], nodes(cluster, "memory-0", "memory-1"))
        wait_until(lambda: cluster.status()["ranges"][0]["owner"])
        # Even the operator's word that they are gone does not outweigh the owner's quorum.
        network.cut(cluster.nodes("etcd"), nodes(cluster, "memory-0", "memory-1"))
        for name in ("memory-0", "memory-1"):
            cluster.run("node", "lost", name, check=False)
        assert "Reopened" not in cluster.run("recover", "--accept-loss", check=False).stdout
        assert cluster.patient().get("z") == b"old"


def test_a_range_that_its_owner_serves_is_neither_shown_closed_nor_recovered(tmp_path):
    in_own_process(behind_a_firewall, tmp_path)


def with_a_compute_node_cut_off(folder):
    network = Network()
    with managed_cluster(folder / "cluster") as cluster:
        cluster.up()
        network.cut(nodes(cluster, "compute-1"), cluster.nodes("memory"))
        wait_until(lambda: "compute-1 reaches too few" in str(cluster.status()["problems"]))
        assert cluster.run("status", "--wait=200ms", check=False).returncode == 1
        network.heal()
        wait_until(lambda: cluster.status()["complete"])


def test_the_status_names_a_compute_node_that_reaches_no_memory_node(tmp_path):
    in_own_process(with_a_compute_node_cut_off, tmp_path)


def cut_off_with_their_owner(folder):
    network = Network()
    with managed_cluster(folder / "cluster") as cluster:
        start_with_a_spare(cluster)
        network.cut(nodes(cluster, "compute-0", "memory-0", "memory-1"),
                    [CLIENTS, *nodes(cluster, "compute-1", "memory-2", "memory-3")])
        for name in ("memory-0", "memory-1"):
            cluster.run("node", "lost", name, check=False)
        refusal = cluster.run("recover", "--accept-loss", check=False)
        assert refusal.returncode == 1 and "Reopened" not in refusal.stdout
        assert "etcd still hears from memory-0 and memory-1" in refusal.stderr
        # Their owner could lose etcd just before the order, and would then serve for some seconds.
        network.cut(nodes(cluster, "memory-0", "memory-1"), cluster.nodes("etcd"))
        for name in ("memory-0", "memory-1"):
            cluster.run("node", "lost", name, check=False)
        refusal = cluster.run("recover", "--accept-loss", check=False)
        assert "etcd still hears from compute-0" in refusal.stderr


def test_nodes_that_etcd_still_hears_from_are_not_given_up(tmp_path):
    in_own_process(cut_off_with_their_owner, tmp_path)


def return_to_an_owner_that_has_not_heard(folder):
    network = Network()
    with managed_cluster(folder / "cluster") as cluster:
        start_with_a_spare(cluster)
        cluster.kill("compute-0", signal.SIGSTOP)
        given_up = ("memory-0", "memory-1")
        network.cut(nodes(cluster, "compute-0"), cluster.nodes("etcd"))
        give_up(cluster, given_up)
        cluster.run("node", "lost", "compute-0")
        wait_until(lambda: "Reopened" in cluster.run("recover", "--accept-loss",
                                                     check=False).stdout)
        cluster.patient(1).set("z", "new")
        for name in given_up:
            expect_retired(cluster, name)
        # It reaches the survivors and not etcd, so only the handshake keeps it from the copies.
        cluster.kill("compute-0", signal.SIGCONT)
        assert [read(cluster.redis(0)) for _ in range(3)] == [None] * 3
        network.heal()
        restart_once_it_has_ended(cluster, "compute-0")
        assert cluster.patient(0).get("z") == b"new"


def restart_once_it_has_ended(cluster, name):
    wait_until(lambda: not cluster.running(name))
    assert "took no part in a recovery" in (cluster.dir / f"logs/{name}.log").read_text()
    cluster.start(name)


def test_a_compute_node_that_missed_a_recovery_is_shut_out_until_it_restarts(tmp_path):
    in_own_process(return_to_an_owner_that_has_not_heard, tmp_path)


def with_a_compute_node_that_lacks_etcd(folder):
    network = Network()
    with managed_cluster(folder / "cluster") as cluster:
        start_with_a_spare(cluster)
        give_up(cluster, ("memory-0", "memory-1"))
        network.cut(nodes(cluster, "compute-0"), cluster.nodes("etcd"))
        refusal = cluster.run("recover", "--accept-loss", check=False)
        assert "compute-0 answers, but is not in touch with etcd" in refusal.stderr
        network.heal()
        cluster.up()
        assert everything(cluster.patient()) == ROWS


def test_no_recovery_begins_beside_a_compute_node_that_would_not_hear_of_it(tmp_path):
    in_own_process(with_a_compute_node_that_lacks_etcd, tmp_path)


def refuses_for_fear_of_an_owner(cluster):
    done = cluster.run("recover", "--accept-loss", check=False)
    assert "Reopen" not in done.stdout + done.stderr
    return done.returncode == 1 and "compute-0 may only be cut off" in done.stderr


def recover_during_a_partition(folder, spare_is_known, flags=""):
    """Returns what the old side answers just after a recovery that took it for stopped."""
    network = Network()
    old_side = ("compute-0", "memory-0", "memory-1")
    with managed_cluster(folder / "cluster") as cluster:
        # With one lane in all, the range cannot change its owner before the cut.
        cluster.up(compute=1, compute_lanes=1, compute_args=f"{FIXED} {flags}")
        write(cluster.redis(), ROWS)
        if spare_is_known:
            cluster.run("local", "add", "memory")
        cluster.wait_healthy()
        network.cut(nodes(cluster, *old_side), cluster.nodes("etcd"))
        # This test is both the operator, who cannot reach the old side, and a client there.
        for name in old_side:
            cluster.kill(name, signal.SIGSTOP)
        cluster.run("local", "add", "compute")
        if not spare_is_known:
            cluster.run("local", "add", "memory")
        network.cut(nodes(cluster, *old_side),
                    [node for node in cluster.nodes() if node["name"] not in old_side])
        for name in old_side[1:]:
            cluster.run("node", "lost", name, check=False)
        wait_until(lambda: refuses_for_fear_of_an_owner(cluster))
        cluster.run("node", "lost", "compute-0")
        wait_until(lambda: "Reopened" in cluster.run("recover", "--accept-loss",
                                                     check=False).stdout)
        cluster.patient(1).set("z", "new")
        for name in old_side:
            cluster.kill(name, signal.SIGCONT)
        during = [read(cluster.redis(0)) for _ in range(5)]
        network.heal()
        wait_until(lambda: not any(map(cluster.running, old_side)))
        restart_once_it_has_ended(cluster, "compute-0")
        assert [cluster.patient(index).get("z") for index in (0, 1)] == [b"new"] * 2
        return during


def with_half_the_memory_nodes_cut_off(folder):
    assert b"old" not in recover_during_a_partition(folder, spare_is_known=True)


def test_given_up_nodes_stop_serving_although_they_are_cut_off(tmp_path):
    in_own_process(with_half_the_memory_nodes_cut_off, tmp_path)


def with_most_memory_nodes_cut_off_from_an_owner_that_requires_etcd(folder):
    assert b"old" not in recover_during_a_partition(folder, False, "--require-etcd")


def test_given_up_nodes_that_were_the_majority_stop_serving_if_etcd_is_required(tmp_path):
    in_own_process(with_most_memory_nodes_cut_off_from_an_owner_that_requires_etcd, tmp_path)


def test_a_node_that_requires_etcd_serves_only_beside_it(new_cluster):
    cluster = new_cluster
    cluster.up(compute_args="--require-etcd")
    write(cluster.patient(), ROWS)
    cluster.kill("etcd-0")
    for index in (0, 1):
        wait_until(lambda: read(cluster.redis(index)) is None)
    cluster.start("etcd-0")
    assert cluster.patient().get("z") == b"old"


def test_an_owner_that_hears_only_half_the_memory_nodes_needs_etcd(new_cluster):
    cluster = new_cluster
    start_with_a_spare(cluster)
    for name in ("compute-1", "memory-2", "memory-3", "etcd-0"):
        cluster.kill(name)
    wait_until(lambda: read(cluster.redis(0)) is None)
    shutil.rmtree(cluster.node("etcd-0")["data_dir"])
    cluster.start("etcd-0")
    assert cluster.patient().get("z") == b"old"


def test_of_two_recoveries_at_once_only_one_acts(new_cluster):
    cluster = new_cluster
    start_with_a_spare(cluster)
    for name in ("memory-0", "memory-1"):
        cluster.kill(name)
    for name in ("memory-0", "memory-1"):
        cluster.run("node", "lost", name)
    cluster.run("local", "add", "memory")
    with ThreadPoolExecutor() as pool:
        reports = pool.map(lambda _: cluster.run("recover", "--accept-loss").stdout, range(2))
    assert "".join(reports).count("Reopened") == 1


@pytest.mark.parametrize("gone", [False, True], ids=["stopped", "gone-for-good"])
def test_nodes_that_a_wiped_etcd_does_not_list_are_given_up_only_on_request(new_cluster, gone):
    cluster = new_cluster
    start_with_a_spare(cluster)
    for _ in range(2):
        cluster.run("local", "add", "memory")
    cluster.down()
    shutil.rmtree(cluster.node("etcd-0")["data_dir"])
    for name in ("etcd-0", "memory-3", "memory-4", "memory-5", "compute-0"):
        cluster.start(name)
    refusal = cluster.run("recover", "--accept-loss", check=False)
    assert refusal.returncode == 1 and "start every memory node" in refusal.stderr
    assert "start every memory node" in str(cluster.status()["problems"])
    if gone:
        assert "is empty" in cluster.run("recover", "--accept-loss", "--no-unlisted-nodes").stdout
        for name in ("memory-0", "memory-1", "memory-2"):
            expect_retired(cluster, name)
            start_empty(cluster, name)
    up_on_trust(cluster)
    assert everything(cluster.patient()) == ({} if gone else ROWS)


def test_a_recovery_names_each_range_first_and_admits_no_node_that_comes_back(new_cluster):
    cluster = new_cluster
    start_with_a_spare(cluster)
    fill_four_ranges(cluster)
    cluster.run("local", "add", "memory")
    cluster.kill("memory-2", signal.SIGTERM)
    cluster.patient().set("z", "new")
    for name in ("compute-0", "compute-1", "memory-0", "memory-1"):
        cluster.kill(name)
    for name in ("memory-2", "compute-0"):
        cluster.start(name)
    for name in ("memory-0", "memory-1"):
        cluster.run("node", "lost", name)
    # Standard error has room for one line, so the command waits before the second range.
    reader, writer = os.pipe()
    os.write(writer, b"." * (fcntl.fcntl(writer, fcntl.F_SETPIPE_SZ, 1) - 300))
    with subprocess.Popen([WEIR, "recover", "--accept-loss", "--dir", cluster.dir], text=True,
                          stdout=subprocess.PIPE, stderr=writer) as command, open(reader) as errors:
        os.close(writer)
        assert any("Reopened" in line for line in command.stdout)
        for name in ("memory-0", "memory-1"):
            expect_retired(cluster, name)
        announced = errors.read()
        assert command.wait() == 0
    assert 'Reopening the range from the start to "b". It may have lost writes' in announced
    assert "that wrote to it and had no answer by 20" in announced
    assert cluster.patient().get("z") == b"old"


def test_a_recovery_spares_a_lost_node_that_comes_back_before_it_begins(new_cluster):
    cluster = new_cluster
    start_with_a_spare(cluster)
    cluster.kill("memory-2", signal.SIGTERM)
    cluster.patient().set("z", "new")
    give_up(cluster, ("memory-0", "memory-1"))
    cluster.start("memory-2")
    with subprocess.Popen([WEIR, "recover", "--accept-loss", "--dir", cluster.dir], text=True,
                          stdout=subprocess.PIPE) as command:
        assert "Checking that the silent nodes" in command.stdout.readline()
        command.send_signal(signal.SIGSTOP)
        try:
            cluster.start("memory-0")
        finally:
            command.send_signal(signal.SIGCONT)
    assert cluster.patient().get("z") == b"new"


def test_a_node_that_restarts_while_it_is_being_declared_lost_does_not_stay_lost(cluster):
    for name in ("compute-0", "compute-1", "memory-0", "memory-1"):
        cluster.kill(name)
    host, port = cluster.node("memory-1")["address"].split(":")
    # The command waits a second for this one to answer, and has read etcd by then.
    with socket.create_server((host, int(port))) as silent, subprocess.Popen(
            [WEIR, "node", "lost", "memory-0", "--dir", cluster.dir],
            stdout=subprocess.PIPE, stderr=subprocess.STDOUT) as command:
        silent.settimeout(60)
        with silent.accept()[0]:
            cluster.start("memory-0")
            verdict = command.stdout.readline()
        command.kill()
    assert b"declared lost" in verdict or b"registered again" in verdict
    wait_until(lambda: not any(node["lost"] for node in cluster.status()["nodes"]))


def test_keys_go_back_to_a_copy_from_before_their_split(new_cluster):
    cluster = new_cluster
    start_with_a_spare(cluster)
    cluster.kill("memory-0", signal.SIGTERM)
    cluster.run("split", "m")
    cluster.run("node", "lost", "memory-0")
    cluster.wait_healthy()
    upper = cluster.status()["ranges"][1]
    for _ in range(40):  # So that no journal has the split any more.
        lower_value = os.urandom(2**18)
        write(cluster.redis(), {b"a": lower_value})
    cluster.down()
    for checkpoint in cluster.dir.glob(f"*/files/range-*{upper['id']}"):
        checkpoint.unlink()
    cluster.up(check=False, timeout="3s")
    wait_until(lambda: "Reopened" in cluster.run("recover", "--accept-loss", check=False).stdout)
    assert cluster.patient().get("z") == b"old"
    assert cluster.patient().get("a") == lower_value
    cluster.wait_healthy()
