"""`weir status`, `split`, `move` and `recover`, and the planner, with real processes."""

import os
import shutil
import signal
import subprocess
import time

from admin import everything, fill_four_ranges, owner_of, owners, starts, write, writer
from cluster import weir
from waiting import wait_until


def test_status_describes_nodes_and_ranges(shared_cluster):
    shared_cluster.wait_healthy()
    status = shared_cluster.status()
    assert [(node["name"], node["role"], node["up"]) for node in status["nodes"]] == [
        *((f"compute-{i}", "compute", True) for i in range(2)),
        *((f"memory-{i}", "memory", True) for i in range(3))]
    assert status["ranges"][0]["start_hex"] == status["ranges"][-1]["end_hex"] == ""
    assert status["ranges"][0]["replicas"] == ["memory-0", "memory-1", "memory-2"]
    endpoint = shared_cluster.node("etcd-0")["address"]
    assert "5 of 5 nodes up" in weir("status", "--etcd-endpoints", endpoint).stdout
    for name in ("compute-0", "memory-0"):
        metrics = shared_cluster.metrics(name)
        assert metrics["process_cpu_seconds_total"] > 0
        assert metrics["process_resident_memory_bytes"] > 1e6
        assert metrics["weir_loop_turns_total"] > 0


def test_split_keeps_groups_whole_and_is_safe_to_repeat(shared_cluster):
    rows = {b"a": b"1", b"trip{7}fare": b"2", b"trip{7}state": b"3", b"z": b"4"}
    write(shared_cluster.redis(), rows)
    for key in ("trip{7}state", "trip{7}fare", ""):
        shared_cluster.run("split", key)
        assert starts(shared_cluster.status()) == [b"", b"trip{7}"]
    assert everything(shared_cluster.redis(1)) == rows


def test_bad_commands_name_their_cause(shared_cluster, tmp_path):
    def refusal(done):
        assert done.returncode == 1
        return done.stderr

    for args, cause in [(("move", "k", "compute-9"), "no compute node named"),
                        (("move", "k", "memory-0"), "no compute node named"),
                        (("split", "k" * 4097), "at most 4096 bytes"),
                        (("recover",), "--accept-loss")]:
        assert cause in refusal(shared_cluster.run(*args, check=False))
    assert "--dir or --etcd-endpoints" in refusal(weir("status", check=False))
    assert "cluster.json" in refusal(weir("status", "--dir", tmp_path, check=False))
    assert "not a URL" in refusal(weir("status", "--etcd-endpoints", "etcd", check=False))
    assert "No range is closed" in shared_cluster.run("recover", "--accept-loss").stdout


def test_splits_and_moves_under_writes_lose_nothing_and_stay(new_cluster):
    cluster = new_cluster
    cluster.up(compute_args="--lease-timeout=60s")  # A false alarm would move ranges.
    with writer(cluster.redis(0)) as acknowledged:
        for turn in range(8):
            cluster.run("split", "bkzjyacx"[turn])
            for key in (b"a", b"k", b"z"):
                cluster.run("move", key.decode(), f"compute-{turn % 2}")
                assert owner_of(cluster.status(), key) == f"compute-{turn % 2}"
    assert len(acknowledged) > 20
    assert everything(cluster.redis(1)) == acknowledged

    for start in starts(cluster.status()):
        cluster.run("move", start.decode(), "compute-1")
    time.sleep(2)
    assert owners(cluster) == {"compute-1": 9}


def test_large_ranges_split_and_spread(new_cluster):
    cluster = new_cluster
    cluster.up(range_size="1MiB")
    rows = {os.urandom(8): os.urandom(2000) for _ in range(3000)}
    write(cluster.redis(), rows)

    def settled():
        ranges = cluster.status()["ranges"]
        return len(ranges) >= 6 and all(entry["bytes"] <= 1 << 20 for entry in ranges)

    wait_until(settled)
    wait_until(lambda: set(owners(cluster)) == {"compute-0", "compute-1"})
    assert len(cluster.status()["ranges"]) <= 24
    assert everything(cluster.redis(1)) == rows


def test_a_hot_range_splits_and_spreads(cluster):
    port = str(cluster.base_port)
    load = ["redis-benchmark", "-p", port, "-t", "get", "-r", "1000000", "-P", "32", "-l", "-q"]
    running = None

    def spread():
        nonlocal running
        if running is None or running.poll() is not None:  # It ends at the first BUSY.
            running = subprocess.Popen(load, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        return {"compute-0", "compute-1"} <= set(owners(cluster))

    try:
        wait_until(spread)
    finally:
        running.kill()
        running.wait()


def test_the_ranges_of_a_killed_planner_find_a_new_owner(cluster):
    rows = fill_four_ranges(cluster)
    victim = wait_until(lambda: cluster.status()["planner"])
    survivor = 1 - int(victim[-1])
    cluster.kill(victim)
    wait_until(lambda: owners(cluster) == {f"compute-{survivor}": 4})
    assert everything(cluster.redis(survivor)) == rows
    assert f"weir local start --dir {cluster.dir} {victim}" in cluster.run("status").stdout
    assert "does not answer" in cluster.run("move", "a", victim, check=False).stderr

    cluster.start(victim)
    wait_until(lambda: owners(cluster) == {"compute-0": 2, "compute-1": 2})
    assert everything(cluster.redis(1 - survivor)) == rows


def test_a_frozen_owner_is_replaced_and_wakes_to_new_values(cluster):
    rows = fill_four_ranges(cluster)
    survivor = int(wait_until(lambda: cluster.status()["planner"])[-1])
    victim = f"compute-{1 - survivor}"
    cluster.kill(victim, signal.SIGSTOP)
    wait_until(lambda: owners(cluster) == {f"compute-{survivor}": 4})
    rows = dict.fromkeys(rows, b"new")
    write(cluster.redis(survivor), rows)
    cluster.kill(victim, signal.SIGCONT)
    assert everything(cluster.redis(1 - survivor)) == rows
    wait_until(lambda: owners(cluster) == {"compute-0": 2, "compute-1": 2})


def test_status_names_a_dead_memory_node_until_it_has_caught_up(cluster):
    cluster.kill("memory-1")
    cluster.patient().set("key", "value")
    status = cluster.status()
    assert not status["healthy"]
    assert [node["name"] for node in status["nodes"] if not node["up"]] == ["memory-1"]
    assert {problem["remedy"] for problem in status["problems"]} >= {
        f"weir local start --dir {cluster.dir} memory-1"}
    cluster.start("memory-1")
    cluster.wait_healthy()


def test_two_lost_disks_close_the_store_until_the_loss_is_accepted(cluster):
    rows = fill_four_ranges(cluster)
    cluster.wait_healthy()
    cluster.down()
    for name in ("memory-0", "memory-2"):
        shutil.rmtree(cluster.node(name)["data_dir"])
    wait_until(lambda: "recover --accept-loss" in cluster.up(check=False, timeout="5s").stderr)
    assert owners(cluster) == {None: 4}

    report = cluster.run("recover", "--accept-loss").stdout
    assert report.count("Reopened") == report.count("memory-0 and memory-2") == 4
    cluster.wait_healthy()
    assert everything(cluster.redis()) == rows
