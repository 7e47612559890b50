"""Where copies go when zones fail and disks are small, with real processes."""

import json
import os
import shutil
import signal
import subprocess
from pathlib import Path

import test_space
from admin import write
from cluster import WEIR
from waiting import wait_until

MIB = 1 << 20
PREFIXES = [b"%02d" % number for number in range(16)]

small_device = test_space.small_device


def set_flags(cluster, flags):
    """For the memory nodes that start from now on."""
    path = cluster.dir / "cluster.json"
    layout = json.loads(path.read_text())
    layout["settings"]["memory-args"] = f"--poison {flags}"
    path.write_text(json.dumps(layout))


def add(cluster, flags):
    set_flags(cluster, flags)
    cluster.run("local", "add", "memory")


def split(cluster):
    cluster.run("split", *[word for key in PREFIXES[1:] for word in ("--and", key.decode())][1:])


def start_three_zones(cluster, **flags):
    """All ranges are on memory-0 to memory-2, in the zones a to c. Added nodes stay spares."""
    cluster.up(compute=1, compute_lanes=1, memory_lanes=1, compute_args="--fixed-replicas", **flags)
    for number, zone in enumerate("abc"):
        cluster.kill(f"memory-{number}", signal.SIGTERM)
        set_flags(cluster, f"--zone={zone}")
        cluster.start(f"memory-{number}")
        cluster.run("status", "--wait")
    split(cluster)


def fill(cluster, mebibytes):
    for turn in range(mebibytes * 4):
        write(cluster.redis(), {b"%s/%d" % (prefix, turn): os.urandom(MIB // 64)
                                for prefix in PREFIXES})


def memory_nodes(status):
    return {node["name"]: node for node in status["nodes"] if node["role"] == "memory"}


def zone_counts(status):
    nodes = memory_nodes(status)
    return {len({nodes[name]["zone"] for name in entry["replicas"]}) for entry in status["ranges"]}


def test_repairs_leave_the_room_that_writes_need(new_cluster):
    cluster = new_cluster
    start_three_zones(cluster)
    fill(cluster, 32)
    add(cluster, "--zone=a --disk-limit=32MiB")
    cluster.kill("memory-2")
    assert "No memory node has room" in cluster.run("node", "lost", "memory-2").stdout
    status = cluster.status()
    assert "no other memory node has room" in str(status["problems"])
    spare = memory_nodes(status)["memory-3"]
    assert 0 < spare["ranges"] < len(PREFIXES)
    assert spare["disk_bytes_room"] > MIB


def test_a_small_device_without_a_limit_sheds_its_copies(small_device, new_cluster):
    cluster = new_cluster
    cluster.up(memory=4, compute=1, compute_lanes=1, memory_lanes=1)
    split(cluster)
    cluster.kill("memory-0", signal.SIGTERM)
    folder = Path(cluster.node("memory-0")["data_dir"])
    folder.symlink_to(shutil.move(folder, small_device))
    cluster.start("memory-0")
    fill(cluster, 40)
    # The writes did not wait for it, and a node that holds less would be left less room.
    wait_until(lambda: memory_nodes(cluster.status())["memory-0"]["disk_bytes_used"] > 26 * MIB)
    # Another program leaves the idle node less than its share needs.
    with (small_device / "filler").open("wb") as file:
        os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(small_device).free - 6 * MIB)

    def has_shed():
        node = memory_nodes(cluster.status())["memory-0"]
        return node["disk_bytes_max"] < 64 * MIB and node["disk_bytes_room"] > 2 * MIB

    try:
        wait_until(has_shed)
    finally:
        print(cluster.run("status", "--all").stdout)


def test_the_status_waits_until_no_zone_has_two_copies(new_cluster):
    cluster = new_cluster
    start_three_zones(cluster)
    fill(cluster, 16)
    add(cluster, "--zone=a")
    cluster.kill("memory-2")
    cluster.run("node", "lost", "memory-2")
    cluster.wait_healthy()
    assert not cluster.status()["complete"]

    add(cluster, "--zone=c --disk-limit=16MiB")
    wait_until(lambda: "has no room for one" in str(cluster.status()["problems"]))
    wait_until(lambda: cluster.metrics("compute-0")["weir_planner_ranges_sharing_a_zone"] > 0)
    assert not cluster.status()["healthy"]

    add(cluster, "--zone=c")
    assert zone_counts(json.loads(cluster.run("status", "--json", "--wait").stdout)) == {3}


def test_a_zone_that_was_drained_away_is_not_missed(new_cluster):
    cluster = new_cluster
    start_three_zones(cluster)
    add(cluster, "--zone=a")
    cluster.run("node", "drain", "memory-2")
    cluster.kill("memory-2", signal.SIGTERM)
    cluster.run("node", "lost", "memory-2")
    wait_until(lambda: cluster.status()["complete"])


def test_a_zone_may_fail_while_a_copy_moves_within_it(new_cluster):
    def has_four_members():
        return any(len(entry["replicas"]) == 4 for entry in cluster.status()["ranges"])

    def is_served():
        return all(entry["owner"] for entry in cluster.status()["ranges"])

    cluster = new_cluster
    start_three_zones(cluster, verb_latency="300ms")
    add(cluster, "--zone=c")
    cluster.run("status", "--wait")
    with subprocess.Popen([WEIR, "node", "drain", "memory-2", "--dir", cluster.dir]) as drain:
        try:
            wait_until(lambda: has_four_members() or drain.poll() is not None, pause=0)
            for name in ("memory-2", "memory-3"):
                cluster.kill(name)
        finally:
            drain.kill()
    wait_until(is_served)
    write(cluster.redis(), {prefix + b"/after": b"1" for prefix in PREFIXES})
