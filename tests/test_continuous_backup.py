"""weir backup, and weir restore from its folder, on real clusters."""

import os
import re
import time

import pytest
import redis

from admin import differences, everything, write
from cluster import LONG_LEASE, weir
from conftest import managed_cluster
from continuous import Backup, last_point, rfc3339, time_after
from patience import patiently, pipelined
from test_backup import AREAS, chains, filler, outcome, refusal, running
from waiting import wait_until

# A fence would end the DELRANGE of `emptied` as UNKNOWN.
pytestmark = pytest.mark.long_lease

HALVES = [["--end=c/filler/100"], ["--start=c/filler/100"]]


def emptied(cluster):
    for half in (("", "m"), ("m", "")):
        cluster.patient().execute_command("DELRANGE", *half)
    return cluster


@pytest.fixture(scope="module")
def target(tmp_path_factory):
    with managed_cluster(tmp_path_factory.mktemp("target") / "cluster") as cluster:
        cluster.up(compute=1, **LONG_LEASE)
        yield cluster


@pytest.fixture
def source(shared_cluster):
    write(emptied(shared_cluster).redis(), filler(1))
    return shared_cluster


def restored(target, folder, *flags):
    emptied(target).run("restore", folder, *flags)
    return everything(target.redis())


def test_a_mistake_is_undone_and_damage_is_refused(source, target, tmp_path):
    client, folder, far = source.patient(), tmp_path / "a backup", 4_000_000_000_000
    backup = Backup(source, folder)
    with backup.running():
        backup.next_point()
        assert "another backup" in refusal(source.run("backup", folder, check=False))
        assert "--until" in refusal(target.run("restore", folder, "--end=c", check=False))
        write(client, {b"": b"first", b"\xff" * 4096: bytes(1 << 20), b"a/filler/001": b"new"})
        client.delete("a/filler/002")
        client.pexpireat("a/filler/003", far)
        client.set("a/filler/004", "brief", px=1)
    before, mistake = everything(client), time.time() + 0.001
    patiently(lambda: client.execute_command("DELRANGE", "b", "e"))
    client.set("c/after", "kept")
    with backup.running():
        wait_until(lambda: backup.said("carrying on"))

    assert not differences(restored(target, folder), everything(client))
    assert target.patient().pexpiretime("a/filler/003") == far
    assert not differences(restored(target, folder, "--until", rfc3339(mistake)), before)
    assert "another cluster" in refusal(target.run("backup", folder, check=False))

    spoilt, = (path for path in folder.glob("*/*/changes-*") if b"c/after" in path.read_bytes())
    spoilt.write_bytes(spoilt.read_bytes().replace(b"kept", b"lost"))
    complaint = refusal(emptied(target).run("restore", folder, check=False))
    assert spoilt.name in complaint and everything(target.redis()) == {}
    until = rfc3339(time_after("whole up to", complaint))
    assert not differences(restored(target, folder, "--until", until), before)


def test_a_killed_base_and_a_killed_restore_carry_on(source, target, tmp_path):
    backup = Backup(source, tmp_path, "--jobs=1")
    with backup.running("--rate=1kB", "--metrics=127.0.0.1:0"):
        first = wait_until(lambda: next(tmp_path.glob("*/*/base-000001"), None))
        wait_until(lambda: first.with_name("base").stat().st_ctime_ns >= first.stat().st_ctime_ns)
        wait_until(lambda: backup.metrics()["weir_backup_lag_seconds"] >= 1)
        backup.kill()
        written = first.stat().st_mtime_ns
        assert "not finished" in refusal(weir("restore", "--verify", tmp_path, check=False))
        pipelined(source.redis(), [("DEL", key) for key in list(filler(1))[::50]])
        backup.start()
        backup.next_point()
    rows = everything(source.redis())
    copied = sum(path.stat().st_size for path in tmp_path.glob("*/*/base-*"))
    assert first.stat().st_mtime_ns == written and copied < 1.05 * sum(map(len, rows.values()))

    client = emptied(target).patient()
    with running(target, "restore", tmp_path, "--rate=1kB"):
        wait_until(lambda: client.execute_command("RANGE", "", "", "LIMIT", 1))
    assert "--resume" in refusal(target.run("restore", tmp_path, check=False))
    target.run("restore", tmp_path, "--resume")
    assert not differences(everything(client), rows)


def test_the_point_of_a_killed_restore_is_kept_until_it_is_resumed(source, target, tmp_path):
    backup, client = Backup(source, tmp_path, "--base-period=1s"), emptied(target).patient()
    with backup.running():
        until = rfc3339(backup.next_point())
    with running(target, "restore", tmp_path, "--until", until, "--rate=1kB"):
        wait_until(lambda: client.execute_command("RANGE", "", "", "LIMIT", 1))
    finished = len(re.findall("base is finished", backup.log.read_text()))
    with backup.running("--keep=1s"):
        wait_until(lambda: len(backup.said("base is finished")) >= finished + 3, timeout=120)
        backup.next_point()
        target.run("restore", tmp_path, "--until", until, "--resume")
        wait_until(lambda: not last_point(tmp_path, "--until", until), timeout=120, pause=0.3)
    assert not differences(everything(client), everything(source.redis()))


def test_old_generations_are_dropped(source, target, tmp_path):
    with Backup(source, tmp_path).running("--base-period=1s", "--keep=1s") as backup:
        wait_until(lambda: backup.said("base is finished"))
        first = time_after("new base at", backup.said("new base at .*")[0])
        source.patient().set("late", "write")
        wait_until(lambda: backup.said("dropped"))
    oldest = time_after("first point is", weir("restore", "--verify", tmp_path).stderr)
    assert oldest >= first + 1
    done = weir("restore", "--verify", tmp_path, "--until", rfc3339(oldest - 0.01), check=False)
    assert time_after("its first is", refusal(done)) == oldest
    assert not differences(restored(target, tmp_path), everything(source.redis()))


@pytest.mark.injects_faults
def test_a_shared_backup_has_exact_points_through_faults(new_cluster, target, tmp_path):
    cluster, folder = new_cluster, tmp_path / "backup"
    cluster.up(compute=3)
    for area in AREAS:
        cluster.run("split", area.decode())
    write(cluster.redis(), filler(2))
    low, high = (Backup(cluster, folder, *half, name=f"backup-{number}")
                 for number, half in enumerate(HALVES))

    moments = []
    with low.running(outlasts=True), high.running(), chains(cluster, 3) as links:
        wait_until(lambda: min(links) > 2 * len(AREAS))
        high.next_point()
        for key, victim, killed in [("d/filler/100", "compute-1", low),
                                    ("c/filler/050", "memory-0", high),
                                    ("f/filler/150", "compute-2", None)]:
            cluster.run("split", key)
            if victim.startswith("compute"):
                cluster.run("move", key, victim)
            cluster.kill(victim)
            if killed:
                killed.kill()
                killed.start()
            moments.append((high.next_point(), list(links)))
            cluster.start(victim)
            cluster.wait_healthy()

    earlier = [0] * len(links)
    for point, latest in moments:
        flags = ["restore", folder, "--until", rfc3339(point)]
        with running(emptied(target), *flags, "--end=d") as other:
            assert time_after("as of", target.run(*flags, "--start=d").stderr) == point
            assert outcome(other)[0] == 0
        rows = everything(target.redis())
        for writer in range(len(links)):
            chain = sorted(int(rows.pop(b"%b/link/%d" % (area, writer))) for area in AREAS)
            assert chain == list(range(chain[0], chain[0] + len(AREAS)))
            assert earlier[writer] < chain[-1] <= latest[writer] + 1
            earlier[writer] = chain[-1]
        assert not differences(rows, filler(2))
    assert not differences(restored(target, folder), everything(cluster.redis()))
    assert "EXPIRED" not in low.log.read_text() + high.log.read_text()


def write_until_the_feed_expires(client):
    cursor = client.execute_command("FEED", "OPEN", "", "")

    def has_expired():
        client.set("late", os.urandom(100_000))
        try:
            client.execute_command("FEED", "READ", cursor, "LIMIT", 1)
        except redis.ResponseError as error:
            return str(error).startswith("EXPIRED")

    wait_until(has_expired, pause=0.3)


def test_an_expired_feed_starts_a_new_base(new_cluster, target, tmp_path):
    cluster, folder = new_cluster, tmp_path / "backup"
    cluster.up(compute=1, compute_args="--feed-retention=5s")
    backup, client = Backup(cluster, folder), cluster.patient()
    client.set("early", "1")
    with backup.running():
        backup.next_point()
    last = last_point(folder)
    write_until_the_feed_expires(client)
    with backup.running("--metrics=127.0.0.1:0"):
        backup.next_point()
        assert backup.said("EXPIRED") and backup.metrics()["weir_backup_gaps_total"] > 0
    assert not differences(restored(target, folder), everything(client))
    done = weir("restore", "--verify", folder, "--until", rfc3339(last + 1), check=False)
    assert time_after("whole up to", refusal(done)) == last
    assert restored(target, folder, "--until", rfc3339(last)) == {b"early": b"1"}


@pytest.mark.parametrize("words, cause", [
    (["restore", "--verify", "--until=noon", "."], "such as 2027"),
    (["restore", "--verify", "--until=2027-01-08T17:30:00Z", __file__], "needs the folder"),
    (["backup", "--start=b", "--end=a", "folder"], "must come before"),
])
def test_bad_flags_are_refused(words, cause):
    assert cause in refusal(weir(*words, check=False))
