"""What the ranges of a secondary or demoted cluster do, whichever command leads them."""

import contextlib
import shutil
import time
from base64 import b64encode
from pathlib import Path

import pytest
import redis

from admin import differences, everything, post_to_etcd, write
from continuous import Backup, time_after
from test_backup import refusal, total
from test_last_copies import split_over_six_nodes
from test_secondary import Following, assert_read_only, following_of, primary, shown_point
from test_wrong_clocks import ahead
from waiting import wait_until

__all__ = ["primary"]

pytestmark = pytest.mark.long_lease


def test_a_point_stays_whole_behind_a_load_that_is_then_given_up(primary, cluster, tmp_path):
    secondary, client, reader = cluster, primary.patient(), cluster.patient()
    rows = {key: b"shown" for key in (b"a/changed", b"a/deleted", b"b/1", b"b/2", b"c", b"z")}
    write(client, rows)
    client.pexpire("c", 3_600_000)
    secondary.run("split", "b/2")
    backup = Backup(primary, tmp_path / "backup")

    def record():
        """The points lie three hours ahead, which must end no key."""
        with skew:
            backup.start()
        stack.callback(backup.kill)

    skew = ahead(tmp_path)
    with contextlib.ExitStack() as stack:
        record()
        with following_of(backup, secondary):
            wait_until(lambda: shown_point(secondary))
            client.set("brief", "shown", px=5000)
            deadline = client.pexpiretime("brief")
            assert backup.stop() == 0
            last = time_after("up to", backup.log.read_text())
            wait_until(lambda: shown_point(secondary) >= last)
        write(client, {b"a/changed": b"later", b"a/new": b"later"})
        client.delete("a/deleted")
        client.execute_command("DELRANGE", "b/", "b0")
        loaded = total(secondary, "weir_secondary_rows_total")
        record()
        # Nothing loads the other keys.
        with Following(secondary, backup.folder, "--end=m"):
            wait_until(lambda: total(secondary, "weir_secondary_rows_total") >= loaded + 3)

    wait_until(lambda: time.time() * 1000 > deadline + 100)
    assert (reader.pttl("brief") == -2) == (reader.get("brief") is None)
    # More than a range remembers of closed snapshots.
    for _ in range(300):
        snapshot = reader.execute_command("SNAPSHOT", "OPEN", "", "")
        assert reader.execute_command("RANGE", "a/c", "a/d", "AT", snapshot)[1] == b"shown"
        reader.execute_command("SNAPSHOT", "CLOSE", snapshot)

    assert "falling back" in secondary.run("promote", "--as-is").stderr
    assert not differences(everything(reader), rows)


def test_a_load_takes_any_number_of_range_deletes_and_ends_the_feed(primary, cluster, tmp_path):
    secondary, client, reader = cluster, primary.patient(), cluster.patient()
    hashes = [b"rider/%04d/" % number for number in range(4000)]
    write(client, {start + b"name": b"x" for start in hashes} | {b"stays": b"1"})
    cursor = reader.execute_command("FEED", "OPEN", "", "")
    backup = Backup(primary, tmp_path / "backup")
    with backup.running():
        backup.next_point()
    with Following(secondary, backup.folder):
        wait_until(lambda: shown_point(secondary) >= time_after("up to", backup.log.read_text()))
        # They all fall into one point.
        for start in hashes:
            client.execute_command("DELRANGE", start, start + b"~")
        with backup.running():
            wait_until(lambda: everything(reader) == {b"stays": b"1"}, timeout=120, pause=0.5)
    secondary.run("promote", "--as-is")
    with pytest.raises(redis.ResponseError, match="EXPIRED"):
        reader.execute_command("FEED", "READ", cursor)


def test_keys_of_one_deadline_stay_together_after_a_rehearsal(primary, cluster, tmp_path):
    secondary, client, reader = cluster, primary.patient(), cluster.patient()
    secondary.run("split", "m")
    with Backup(primary, tmp_path / "backup").running() as backup:
        backup.next_point()
        deadline = int(time.time() * 1000) + 4000
        for key in "az":
            client.set(key, "held", pxat=deadline)
    wait_until(lambda: time.time() * 1000 > deadline + 100)
    # Only the lower range logs the time.
    reader.set("brief", 1, px=1)
    wait_until(lambda: reader.get("brief") is None)
    secondary.run("demote", "--to-follow", backup.folder)
    with Following(secondary, backup.folder):
        wait_until(lambda: shown_point(secondary))
        assert reader.get("a") == reader.get("z")


@pytest.mark.injects_faults
def test_a_demotion_reaches_the_other_ranges_while_the_first_is_out_of_service(new_cluster):
    cluster = new_cluster
    lower, _ = split_over_six_nodes(cluster)
    for name in lower[:2]:
        cluster.kill(name)
    said = refusal(cluster.run("demote", "--patience=1s", check=False))
    assert 'to "m" may still take writes' in said
    assert_read_only(cluster.patient(), "z")
    for name in lower[:2]:
        cluster.start(name)
    # It has missed the demotion.
    assert_read_only(cluster.patient(), "a")
    cluster.run("demote")
    assert_read_only(cluster.patient(), "a")
    cluster.run("promote")
    assert cluster.patient().set("a", 1) and cluster.patient().set("z", 1)


@pytest.mark.injects_faults
def test_it_stays_read_only_through_the_loss_of_all_copies_and_then_of_etcd(cluster):
    def have_the_hint():
        return all(Path(node["data_dir"], "files/node-phase").exists() for node in memory)

    memory = cluster.nodes("memory")
    cluster.run("demote")
    wait_until(have_the_hint)
    for node in memory:
        cluster.kill(node["name"])
    for node in memory:
        shutil.rmtree(node["data_dir"])
        cluster.start(node["name"])
    wait_until(have_the_hint)
    cluster.down()
    shutil.rmtree(cluster.node("etcd-0")["data_dir"])
    for node in cluster.nodes("etcd") + memory + cluster.nodes("compute"):
        cluster.start(node["name"])
    wait_until(lambda: "accept-loss" in str(cluster.status()["problems"]))
    cluster.run("recover", "--accept-loss", "--no-unlisted-nodes")
    assert_read_only(cluster.patient())


@pytest.mark.injects_faults
@pytest.mark.parametrize("way", ["demoted", "follows"])
def test_it_stays_read_only_if_all_copies_are_lost_before_a_planner_has_looked(
        primary, new_cluster, tmp_path, way):
    cluster = new_cluster
    cluster.up()
    planner = cluster.status()["planner"]
    other, = {"compute-0", "compute-1"} - {planner}
    cluster.run("move", "a", other)
    # A lease that outlasts the test keeps the other node from being elected.
    lease = post_to_etcd(cluster, "lease/grant", {"TTL": 3600})["ID"]
    post_to_etcd(cluster, "kv/put", {"key": b64encode(b"/weir/planner").decode(), "lease": lease,
                                     "ignore_value": True})
    cluster.kill(planner)
    if way == "demoted":
        cluster.run("demote")
    else:
        with Backup(primary, tmp_path / "backup").running() as backup, \
                following_of(backup, cluster):
            wait_until(lambda: shown_point(cluster))
    cluster.kill(other)
    memory = cluster.nodes("memory")
    for node in memory:
        cluster.kill(node["name"])
        shutil.rmtree(node["data_dir"])
    post_to_etcd(cluster, "lease/revoke", {"ID": lease})
    for node in memory + cluster.nodes("compute"):
        cluster.start(node["name"])
    wait_until(lambda: "accept-loss" in str(cluster.status()["problems"]))
    cluster.run("recover", "--accept-loss", "--no-unlisted-nodes")
    assert_read_only(cluster.patient())


def test_each_port_names_its_clusters_role(new_cluster):
    cluster = new_cluster
    cluster.up(compute=2, proxies=1)

    def roles():
        found = set()
        for name in "compute-0", "compute-1", "proxy-0":
            with redis.Redis.from_url(f"redis://{cluster.node(name)['resp']}") as client:
                greeting = client.execute_command("HELLO", 2)
                found.add((client.info("replication")["role"],
                           greeting[greeting.index(b"role") + 1]))
        return found

    assert roles() == {("master", b"master")}
    cluster.run("demote")
    wait_until(lambda: roles() == {("slave", b"replica")})
    for name in "compute-0", "proxy-0":
        cluster.kill(name)
        cluster.start(name)
    assert roles() == {("slave", b"replica")}
    cluster.run("promote")
    wait_until(lambda: roles() == {("master", b"master")})
