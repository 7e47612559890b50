"""The planner keeps three copies of the change feed's log."""

import json
import os
import shutil
import signal
import subprocess
from base64 import b64encode

from admin import post_to_etcd, write
from cluster import LONG_LEASE, WEIR
from recorded.damage import flip
from waiting import wait_until

OLD_NODES = ("memory-0", "memory-1", "memory-2")


def stored_changes(cluster):
    """Returns a cursor before 100 changes that only the feed's files hold."""
    client = cluster.patient()
    cursor = client.execute_command("FEED", "OPEN", "k", "l")
    write(client, {b"k%d" % index: b"v" for index in range(100)})
    write(client, {b"z%d" % index: os.urandom(100_000) for index in range(10)})
    wait_until(lambda: all(stored_positions(cluster, name) for name in OLD_NODES))
    return cursor


def stored_positions(cluster, name):
    """The start and the end of each of its files, which are all of one stream."""
    folder = cluster.dir / cluster.node(name)["data_dir"]
    return sorted([int(part, 16) for part in file.name.split("-")[2:4]]
                  for file in folder.rglob("feed1-*"))


def feed_files(cluster, name):
    """Those of one stream are in its order."""
    return sorted((cluster.dir / cluster.node(name)["data_dir"]).rglob("feed1-*"))


def covers(files, reached, wanted):
    for start, end in files:
        if start <= reached:
            reached = max(reached, end)
    return reached >= wanted


def mark_as_draining(cluster, name):
    """All that `weir node drain` has done if it is interrupted at once."""
    entry = {"key": f"/weir/drains/{name}", "value": json.dumps({"node": name, "version": 1})}
    post_to_etcd(cluster, "kv/put", {field: b64encode(text.encode()).decode()
                                     for field, text in entry.items()})


def replace_disk(cluster, name):
    cluster.kill(name)
    shutil.rmtree(cluster.dir / cluster.node(name)["data_dir"])
    cluster.start(name)


def count_changes(cluster, cursor):
    count = 0
    while True:
        cursor, page = cluster.patient().execute_command("FEED", "READ", cursor)
        if not page:
            return count
        count += len(page)


def begin(cluster, *args):
    return subprocess.Popen([WEIR, *args, "--dir", cluster.dir], stdout=subprocess.PIPE, text=True)


def test_a_drain_does_not_take_a_silent_node_for_empty(new_cluster):
    cluster = new_cluster
    cluster.up(compute=1)
    stored_changes(cluster)
    first_file = stored_positions(cluster, "memory-0")[0]
    cluster.run("local", "add", "memory")
    cluster.run("node", "drain", "memory-0")
    # Its log is owed again, and there is no planner to hand it over.
    for name in ("compute-0", "memory-3"):
        cluster.kill(name, signal.SIGTERM)
    for file in list((cluster.dir / cluster.node("memory-3")["data_dir"]).rglob("feed1-*")):
        file.unlink()
    cluster.start("memory-3")
    with begin(cluster, "node", "drain", "memory-0") as drain:
        assert any("Handing over" in line for line in drain.stdout)
        cluster.kill("memory-0")
        assert drain.stdout.read() == "Waiting for memory-0 to answer.\n"
    assert drain.returncode == 1
    cluster.up()
    assert "is empty" in cluster.run("node", "drain", "memory-0").stdout
    assert covers(stored_positions(cluster, "memory-3"), *first_file)


def test_a_lost_node_is_followed_until_its_log_is_copied_again(new_cluster):
    cluster = new_cluster
    cluster.up(compute=1)
    stored_changes(cluster)
    first_file = stored_positions(cluster, "memory-1")[0]
    cluster.run("local", "add", "memory")
    cluster.kill("memory-0")
    cluster.run("node", "lost", "memory-0")
    assert covers(stored_positions(cluster, "memory-3"), *first_file)


def test_a_silent_spare_is_not_taken_for_a_lack_of_room(new_cluster):
    cluster = new_cluster
    cluster.up(compute=1)
    cluster.run("local", "add", "memory")
    cluster.kill("memory-0")
    cluster.kill("memory-3", signal.SIGSTOP)
    with begin(cluster, "node", "lost", "memory-0") as lost:
        waited = any("memory-3 runs, but does not answer" in line for line in lost.stdout)
        cluster.kill("memory-3", signal.SIGCONT)
        assert waited and "No range needs memory-0" in lost.stdout.read()
    assert lost.returncode == 0


def test_a_node_is_drained_only_once_its_log_is_handed_over_even_without_the_command(new_cluster):
    cluster = new_cluster
    cluster.up(compute=1)
    cursor = stored_changes(cluster)
    for name in OLD_NODES:
        cluster.run("local", "add", "memory")
        mark_as_draining(cluster, name)
    wait_until(lambda: sum(node["drained"] for node in cluster.status()["nodes"]) == 3)
    for name in OLD_NODES:
        cluster.kill(name)
    for name in OLD_NODES:
        cluster.run("node", "lost", name)
    assert count_changes(cluster, cursor) == 100


def test_the_log_of_a_lost_disk_is_copied_again(new_cluster):
    cluster = new_cluster
    cluster.up(compute=1)
    cursor = stored_changes(cluster)
    first_file = min(stored_positions(cluster, name)[0] for name in OLD_NODES)
    for name in OLD_NODES:
        replace_disk(cluster, name)
        cluster.run("status", "--wait")
        assert covers(stored_positions(cluster, name), *first_file)
    assert count_changes(cluster, cursor) == 100


def test_an_empty_node_that_is_down_does_not_hold_that_up(new_cluster):
    cluster = new_cluster
    cluster.up(compute=1, memory=4)
    cluster.run("node", "drain", "memory-3")
    cluster.kill("memory-3")
    stored_changes(cluster)
    first_file = min(stored_positions(cluster, name)[0] for name in OLD_NODES)
    replace_disk(cluster, "memory-0")
    cluster.wait_healthy()
    wait_until(lambda: covers(stored_positions(cluster, "memory-0"), *first_file))


def test_a_replica_that_was_far_behind_gets_the_log_that_it_skipped(new_cluster):
    cluster = new_cluster
    cluster.up(compute=1, **LONG_LEASE)
    stored_changes(cluster)
    cluster.run("status", "--wait")
    cluster.kill("memory-2")
    for _ in range(20):
        write(cluster.patient(), {b"z%d" % index: os.urandom(500_000) for index in range(10)})
    files = stored_positions(cluster, "memory-0")
    cluster.start("memory-2")
    cluster.run("status", "--wait")
    assert covers(stored_positions(cluster, "memory-2"), files[0][0], files[len(files) // 2][1])


def test_the_scrub_has_damaged_files_replaced_on_one_node_after_another(new_cluster):
    cluster = new_cluster
    cluster.up(compute=1, memory_args="--scrub-period=1s", **LONG_LEASE)
    cursor = stored_changes(cluster)
    for name in (*OLD_NODES, OLD_NODES[0]):
        first_file, file = stored_positions(cluster, name)[0], feed_files(cluster, name)[0]
        flip(file, 0)
        wait_until(lambda: not file.exists())
        assert covers(stored_positions(cluster, name), *first_file)
    assert count_changes(cluster, cursor) == 100


def test_the_status_names_files_that_cannot_be_repaired(new_cluster):
    cluster = new_cluster
    cluster.up(compute=1, **LONG_LEASE)
    stored_changes(cluster)
    damaged = [feed_files(cluster, name)[0] for name in OLD_NODES[1:]]
    for file in damaged:
        flip(file, 0)
    replace_disk(cluster, "memory-0")
    assert "no sound copy: 1 on memory-1, 1 on memory-2" in " ".join(
        cluster.run("status", "--wait").stdout.split())
    assert all(file.exists() for file in damaged)


def test_no_file_is_copied_as_the_log_is_written_and_removed(new_cluster):
    cluster = new_cluster
    cluster.up(compute=1, compute_args="--feed-retention=2s " + LONG_LEASE["compute_args"])
    client = cluster.patient()
    client.execute_command("SNAPSHOT", "OPEN", "", "", "TTL", 3600)  # It keeps the stream going.

    def has_removed_up_to(position):
        write(client, {b"z%d" % index: os.urandom(100_000) for index in range(10)})
        assert "feed" not in str(cluster.status()["problems"])
        return all((stored_positions(cluster, name) or [[0]])[0][0] > position
                   for name in OLD_NODES)

    reached = 0
    for _ in range(3):
        wait_until(lambda: has_removed_up_to(reached))
        reached = max(end for name in OLD_NODES for _, end in stored_positions(cluster, name))
    assert not any(cluster.metrics(name).get("weir_replica_fetched_bytes_total")
                   for name in OLD_NODES)
