"""With more than three memory nodes, a witness takes the place of a copy that is away."""

import shutil
import signal
from concurrent.futures import ThreadPoolExecutor

from admin import owner_of, starts
from conftest import managed_cluster
from journal_folders import freeze
from network import Network
from test_copies_without_etcd import takes_a_write
from test_promises import in_own_process
from test_two_old_disks import outcome
from waiting import wait_until


def start(cluster, memory):
    """Returns the members and the witnesses of its one range, once those count."""
    def named():
        ranges = cluster.status()["ranges"]
        return ranges and len(ranges[0]["witnesses"]) == min(memory - 3, 2) and ranges[0]

    cluster.up(memory=memory, compute_args="--fixed-replicas")
    entry = wait_until(named)
    cluster.patient().set("key", "old")
    return entry["replicas"], entry["witnesses"]


def names(cluster):
    return [node["name"] for node in cluster.nodes("memory") + cluster.nodes("compute")]


def test_writes_and_fail_over_go_on_without_a_copy_a_witness_and_etcd(new_cluster):
    cluster = new_cluster
    members, witnesses = start(cluster, memory=5)
    owner = wait_until(lambda: owner_of(cluster.status(), b"key"))
    for name in ("etcd-0", members[0], witnesses[0]):
        cluster.kill(name)
    cluster.patient().set("key", "new")
    assert "take no writes" not in str(cluster.status()["problems"])
    cluster.kill(owner)
    survivor = cluster.patient(1 - int(owner[-1]))
    assert survivor.get("key") == b"new"
    survivor.set("key", "newer")
    assert cluster.metrics(witnesses[1])["weir_witness_notes_total"] >= 2


def write_while_a_copy_lacks_etcd(folder):
    network = Network()
    with managed_cluster(folder / "cluster") as cluster:
        members, _ = start(cluster, memory=4)
        network.cut([cluster.node(members[0])], cluster.nodes("etcd"))
        cluster.kill(members[1])
        wait_until(lambda: takes_a_write(cluster))


def test_they_go_on_if_another_copy_cannot_reach_etcd(tmp_path):
    in_own_process(write_while_a_copy_lacks_etcd, tmp_path)


def test_a_note_unmasks_two_disks_that_go_back_to_their_marks(new_cluster, tmp_path):
    cluster = new_cluster
    (*two, third), _ = start(cluster, memory=4)
    cluster.kill("etcd-0")
    cluster.kill(third)
    for name in two:
        freeze(cluster, name)
        shutil.copytree(cluster.dir / name, tmp_path / name)
        cluster.kill(name, signal.SIGCONT)
    cluster.patient().set("key", "new")
    for name in set(names(cluster)) - {third}:
        cluster.kill(name)
    for name in two:
        shutil.rmtree(cluster.dir / name)
        shutil.move(tmp_path / name, cluster.dir / name)
    for name in ("etcd-0", *names(cluster)):
        cluster.start(name)
    assert wait_until(lambda: outcome(cluster)) == "closed"


def test_after_a_power_cut_the_status_names_an_awaited_witness(new_cluster):
    cluster = new_cluster
    _, (witness,) = start(cluster, memory=4)
    for name in reversed(names(cluster)):
        cluster.kill(name)
    for name in names(cluster):
        if name != witness:
            cluster.start(name)
    wait_until(lambda: any(
        f"the witness {witness}" in problem["cause"] and f"node lost {witness}" in problem["remedy"]
        for problem in cluster.status()["problems"]))
    cluster.run("node", "lost", witness)
    assert cluster.patient().get("key") == b"old"


def test_a_copys_node_is_declared_lost_while_the_witness_is_down_too(new_cluster):
    cluster = new_cluster
    members, (witness,) = start(cluster, memory=4)
    for name in reversed(names(cluster)):
        cluster.kill(name)
    for name in names(cluster):
        if name not in (members[0], witness):
            cluster.start(name)
    said = cluster.run("node", "lost", members[0])
    assert f"back or declared lost: {witness}" in said.stdout + said.stderr
    cluster.run("node", "lost", witness)
    assert cluster.patient().get("key") == b"old"


def test_a_drain_waits_for_the_notes_of_a_joined_range(new_cluster):
    cluster = new_cluster
    members, _ = start(cluster, memory=6)
    cluster.run("split", "m")
    witnesses = wait_until(lambda: len(named := cluster.status()["ranges"][-1]["witnesses"]) == 2
                           and named)
    leaving = witnesses[0]
    # No note is freed while this node is silent.
    spare, = {node["name"] for node in cluster.nodes("memory")} - {*members, *witnesses}
    cluster.kill(spare, signal.SIGTERM)

    def has_a_note():
        cluster.patient().set("x", "new")
        return cluster.metrics(leaving)["weir_witness_kept_notes"] > 0

    cluster.kill(members[0], signal.SIGTERM)
    wait_until(has_a_note)
    cluster.start(members[0])
    cluster.patient().delete("x")
    wait_until(lambda: starts(cluster.status()) == [b""], timeout=120)

    def is_only_kept_for_notes():
        status = cluster.status()
        node, = (node for node in status["nodes"] if node["name"] == leaving)
        assert not node["drained"]
        return node["draining"] and leaving not in status["ranges"][0]["witnesses"]

    with ThreadPoolExecutor() as pool:
        drain = pool.submit(cluster.run, "node", "drain", leaving)
        wait_until(is_only_kept_for_notes)
        cluster.start(spare)
        assert "notes of joined ranges" in drain.result().stdout + drain.result().stderr


def test_a_drained_node_is_no_witness_and_forgets_its_notes(new_cluster):
    cluster = new_cluster
    members, (leaving, _) = start(cluster, memory=6)

    def has_a_note():
        cluster.patient().set("key", "new")
        return cluster.metrics(leaving)["weir_witness_kept_notes"] > 0

    cluster.kill(members[0], signal.SIGTERM)
    wait_until(has_a_note)
    cluster.start(members[0])
    cluster.wait_healthy()
    cluster.run("node", "drain", leaving)
    witnesses = cluster.status()["ranges"][0]["witnesses"]
    assert witnesses and leaving not in witnesses
    wait_until(lambda: cluster.metrics(leaving)["weir_witness_kept_notes"] == 0)
    for name in reversed(names(cluster)):
        cluster.kill(name)
    for name in names(cluster):
        if name != leaving:
            cluster.start(name)
    assert cluster.patient().get("key") == b"new"
