"""weir restore --follow, weir promote and weir demote, on two real clusters."""

import base64
import contextlib
import itertools
import shutil
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from random import Random
from threading import Event

import pytest
import redis

from admin import differences, everything, post_to_etcd, starts, write
from background import in_background
from cluster import CRASH, LONG_LEASE, WEIR
from conftest import managed_cluster
from continuous import Backup, rfc3339, time_after
from test_backup import filler, refusal, total
from test_last_copies import split_over_six_nodes
from waiting import wait_until

HALVES = [["--end=c/filler/100"], ["--start=c/filler/100"]]


@pytest.fixture
def primary(tmp_path):
    with managed_cluster(tmp_path / "primary") as cluster:
        cluster.up(compute=1, **LONG_LEASE)
        yield cluster


@pytest.fixture
def secondary(cluster):
    return cluster


class Following:
    """One `weir restore --follow`, which may be started again."""

    def __init__(self, cluster, folder, *flags):
        self.log = cluster.dir / "logs/follow.log"
        self.words = [WEIR, "restore", folder, "--follow", f"--dir={cluster.dir}", *flags]

    def start(self):
        with open(self.log, "a") as log:
            self.process = subprocess.Popen(self.words, stderr=log)

    def kill(self):
        self.process.kill()
        self.process.wait()

    def __enter__(self):
        self.start()
        return self

    def __exit__(self, *_):
        self.kill()
        assert not CRASH.search(self.log.read_text()), self.log.read_text()


def following_of(backup, cluster, *flags):
    wait_until(lambda: backup.said("backing up"))
    return Following(cluster, backup.folder, *flags)


def switch_secret(folder, text="shared by both clusters"):
    """The flag for a backup and for a promotion."""
    path = folder / text.replace(" ", "-")
    path.touch(0o600)
    path.write_text(text)
    return f"--switch-secret-file={path}"


def shown_point(cluster):
    return cluster.status().get("secondary", {}).get("point") or 0


def catch_up(cluster):
    began = time.time()
    wait_until(lambda: shown_point(cluster) > began, timeout=120, pause=0.2)


def assert_read_only(client, key="stray"):
    with pytest.raises(redis.ReadOnlyError):
        client.set(key, 1)


def test_a_switch_by_hand_loses_nothing_and_is_reversed(primary, secondary, tmp_path):
    first, second, far = primary.patient(), secondary.patient(), 4_000_000_000_000
    there, back = tmp_path / "there", tmp_path / "back"
    write(first, filler(1))
    secret = switch_secret(tmp_path)
    backup = Backup(primary, there, secret)
    with backup.running(), following_of(backup, secondary) as following:
        catch_up(secondary)
        assert "secondary of the cluster" in secondary.run("status").stdout
        assert_read_only(second)
        for words in (["INCR", "n"], ["DELRANGE", "a", "b"], ["PEXPIRE", "a/filler/000", 1],
                      ["MSET", "a", 1, "z", 1]):
            with pytest.raises(redis.ReadOnlyError):
                second.execute_command(*words)
        with pytest.raises(redis.ResponseError, match="no change feed"):
            second.execute_command("FEED", "OPEN", "", "")

        # Range deletes, with and without keys that outlive them.
        first.execute_command("DELRANGE", "a/filler/010", "a/filler/020")
        first.execute_command("DELRANGE", "b", "d")
        write(first, {b"": b"first", b"\xff" * 4096: bytes(1 << 20), b"b/filler/100": b"anew",
                      b"c/filler/100": filler(1)[b"c/filler/100"], b"a/filler/001": b"changed"})
        first.delete("a/filler/002")
        first.pexpireat("a/filler/003", far)
        first.set("a/filler/004", "brief", px=1)
        catch_up(secondary)
        assert not differences(everything(second), everything(first))
        assert second.pexpiretime("a/filler/003") == far

        first.set("last", "word")
        primary.run("demote")
        assert_read_only(first)
        assert backup.stop() == 0
        last = time_after("up to", backup.log.read_text())
        assert "--as-is" in refusal(secondary.run("promote", check=False))
        promote = ["promote", there, secret, "--without-primary", "--at-least"]
        assert "before --at-least" in refusal(
            secondary.run(*promote, rfc3339(last + 1), check=False))
        said = secondary.run(*promote, rfc3339(last)).stderr
        assert time_after("at the point", said) == last and following.process.wait(60) == 0
        assert "may still take writes" in said and "does not run" in said
        assert "before --at-least" in refusal(
            secondary.run(*promote, rfc3339(last + 1), check=False))
    assert not differences(everything(second), everything(first))
    assert "promoted" in refusal(secondary.run("restore", there, "--follow", check=False))

    second.delete("last")
    write(second, {b"a/filler/001": b"again", b"only/here": b"1"})
    with Backup(secondary, back, secret).running() as backup:
        wait_until(lambda: backup.said("backing up"))
        assert "--to-follow" in refusal(primary.run("restore", back, "--follow", check=False))
        assert "own backup" in refusal(primary.run("demote", "--to-follow", there, check=False))
        primary.run("demote", "--to-follow", back)
        with Following(primary, back):
            catch_up(primary)
            assert total(primary, "weir_secondary_rows_total") == 3
        primary.run("promote", back, secret)
        assert_read_only(second)
    assert not differences(everything(first), everything(second))
    # Processes that are still started for the first direction.
    assert list(there.glob("switch/notice-*"))
    with Backup(primary, there, secret).running():
        wait_until(lambda: not list(there.glob("switch/notice-*")))
    assert first.set("writable", 1) and not primary.status()["read_only"]
    assert "not empty" in refusal(secondary.run("restore", there, "--follow", check=False))


def test_a_restore_that_was_paused_amid_a_load_writes_nothing_after_a_promotion(
        primary, secondary, tmp_path):
    folder, client = tmp_path / "backup", secondary.patient()
    write(primary.patient(), filler(1))
    secret = switch_secret(tmp_path)
    with Backup(primary, folder, secret).running() as backup:
        backup.next_point()
    with Following(secondary, folder, "--rate=1MB", "--jobs=1") as following:
        wait_until(lambda: total(secondary, "weir_secondary_rows_total") > 0)
        following.process.send_signal(signal.SIGSTOP)
        with pytest.raises(redis.ResponseError, match="BUSY.*no whole point"):
            secondary.redis().get("a/filler/000")
        assert "no whole point" in refusal(secondary.run("promote", "--as-is", check=False))
        assert "give --without-primary" in refusal(
            secondary.run("promote", folder, secret, check=False))
        secondary.run("promote", folder, secret, "--without-primary")
        assert not differences(everything(client), filler(1))
        with backup.running():
            wait_until(lambda: backup.said("is now read-only"))
            assert_read_only(primary.patient())
        # It heeds a promotion only once.
        primary.run("promote")
        with backup.running():
            wait_until(lambda: backup.said("dropping the notice"))
        assert primary.patient().set("again", 1)
        rows = {key: b"own" for key in filler(1)}
        write(client, rows)
        secondary.down()
        secondary.up()
        following.process.send_signal(signal.SIGCONT)
        assert following.process.wait(120) == 0
    assert not differences(everything(secondary.patient()), rows)


def test_a_half_loaded_point_with_a_damaged_file_is_undone(primary, secondary, tmp_path):
    folder, client, rows = tmp_path / "backup", primary.patient(), {b"a": b"1", b"z": b"1"}
    write(client, rows)
    backups = [Backup(primary, folder, *half, name=f"backup-{index}")
               for index, half in enumerate(HALVES)]

    def record():
        with contextlib.ExitStack() as stack:
            for backup in backups:
                backup.start()
                stack.callback(backup.kill)
            backups[0].next_point()
            with ThreadPoolExecutor() as pool:
                assert list(pool.map(Backup.stop, backups)) == [0, 0]

    record()
    with Following(secondary, folder, *HALVES[0]):
        with Following(secondary, folder, *HALVES[1]) as following:
            last = time_after("up to", backups[0].log.read_text())
            wait_until(lambda: shown_point(secondary) >= last)
            following.process.terminate()
            assert following.process.wait(60) == 0
        loaded = total(secondary, "weir_secondary_rows_total")
        write(client, {b"a": b"later", b"b": b"later", b"z": b"later"})
        record()
        wait_until(lambda: total(secondary, "weir_secondary_rows_total") > loaded)
        assert everything(secondary.patient()) == rows
        spoilt, = (path for path in folder.glob("*/*/changes-*")
                   if b"\1z\5later" in path.read_bytes())
        spoilt.write_bytes(spoilt.read_bytes().replace(b"later", b"wrong"))
        said = refusal(secondary.run("promote", folder, "--without-primary", check=False))
        assert spoilt.name in said
        assert_read_only(secondary.patient())
        secondary.run("promote", folder, "--without-primary", "--accept-loss-after",
                      rfc3339(time_after("--accept-loss-after", said)))
    assert everything(secondary.patient()) == rows


def test_it_loads_anew_after_a_gap_and_after_a_recovery(primary, secondary, tmp_path):
    def is_reopened():
        secondary.run("recover", "--accept-loss", check=False)
        return secondary.status()["healthy"]

    folder, client = tmp_path / "backup", primary.patient()
    write(client, {b"gone": b"1", b"kept": b"1", b"changed": b"1"})
    backup = Backup(primary, folder)
    with backup.running():
        following = following_of(backup, secondary)
    with following:
        wait_until(lambda: shown_point(secondary) >= time_after("up to", backup.log.read_text()))
        client.delete("gone")
        write(client, {b"changed": b"2", b"new": b"2"})
        # The next base then begins without the changes since the last point.
        next(folder.glob("keys-*/progress")).unlink()
        with backup.running():
            catch_up(secondary)
            assert everything(secondary.patient()) == everything(client)
            assert following.log.read_text().count("all keys anew") == 2

            following.process.send_signal(signal.SIGSTOP)
            for name in ("memory-0", "memory-1", "memory-2"):
                secondary.kill(name)
            for name in ("memory-1", "memory-2"):
                shutil.rmtree(secondary.node(name)["data_dir"])
            secondary.up(check=False, timeout="3s")
            wait_until(is_reopened, timeout=120)
            assert_read_only(secondary.patient())
            assert "no whole point" in refusal(secondary.run("promote", "--as-is", check=False))
            client.set("kept", "3")
            following.process.send_signal(signal.SIGCONT)
            catch_up(secondary)
            assert everything(secondary.patient()) == everything(client)
            assert following.log.read_text().count("all keys anew") == 3


def lose_and_recover(cluster, nodes):
    for name in nodes:
        cluster.kill(name)
    for name in nodes:
        shutil.rmtree(cluster.node(name)["data_dir"])
        cluster.start(name)
    wait_until(lambda: "accept-loss" in str(cluster.status()["problems"]))
    cluster.run("recover", "--accept-loss", "--no-unlisted-nodes")


def phase_in_etcd(cluster):
    reply = post_to_etcd(cluster, "kv/range", {"key": base64.b64encode(b"/weir/phase").decode()})
    return "".join(base64.b64decode(entry["value"]).decode() for entry in reply.get("kvs", []))


def assert_hidden(cluster, key):
    assert_read_only(cluster.patient(), key)
    with pytest.raises(redis.ResponseError, match="BUSY.*no whole point"):
        cluster.redis().get(key)


def test_it_stays_a_secondary_although_no_copy_of_any_key_is_left(primary, secondary, tmp_path):
    primary.patient().set("z", "precious")
    with Backup(primary, tmp_path / "backup").running() as backup:
        with following_of(backup, secondary):
            wait_until(lambda: shown_point(secondary))
    wait_until(lambda: primary.status()["cluster_id"] in phase_in_etcd(secondary))
    lose_and_recover(secondary, ["memory-0", "memory-1", "memory-2"])
    assert_hidden(secondary, "z")
    for name in ("memory-0", "memory-1", "memory-2", "compute-0", "compute-1"):
        secondary.kill(name)
    secondary.up()
    assert_hidden(secondary, "z")
    secondary.run("promote", backup.folder, "--without-primary")
    assert everything(secondary.patient()) == {b"z": b"precious"}


def test_a_recovery_amid_a_shared_load_is_mended(primary, new_cluster, tmp_path):
    secondary, rows = new_cluster, {b"a": b"precious", b"z": b"precious"}
    write(primary.patient(), rows)
    _, upper = split_over_six_nodes(secondary)
    secondary.patient().delete("z")
    with Backup(primary, tmp_path / "backup").running() as backup, \
            following_of(backup, secondary, "--start=m") as first:
        wait_until(lambda: "no process has loaded" in first.log.read_text())
        lose_and_recover(secondary, upper)
        assert_hidden(secondary, "z")
        with following_of(backup, secondary, "--end=m"):
            wait_until(lambda: shown_point(secondary))
            secondary.run("promote", backup.folder, "--without-primary")
    assert everything(secondary.patient()) == rows


def test_keys_expire_with_its_points_and_emptied_ranges_are_joined(primary, secondary, tmp_path):
    client, reader = primary.patient(), secondary.patient()
    write(client, {b"a": b"1", b"m": b"1", b"z": b"1"})
    secondary.run("split", "m", "--and", "y")
    backup = Backup(primary, tmp_path / "backup")
    with backup.running():
        following = following_of(backup, secondary)
        deadline = int(time.time() * 1000) + 5000
        for key in "az":
            client.pexpireat(key, deadline)
    last = time_after("up to", backup.log.read_text())
    if last * 1000 >= deadline:
        pytest.skip("this test stalled for five seconds")
    with following:
        wait_until(lambda: shown_point(secondary) >= last and time.time() * 1000 > deadline + 100)
        assert reader.mget("a", "z") == [b"1", b"1"] and reader.pexpiretime("z") == deadline
        client.delete("m")
        client.set("y", "stays")
        with backup.running():
            wait_until(lambda: b"m" not in starts(secondary.status()), timeout=120)
            client.set("n", "later")
            catch_up(secondary)
            assert everything(reader) == {b"n": b"later", b"y": b"stays"}


class Books:
    """Accounts all over the key space, between which one client moves money."""

    def __init__(self, name):
        self.keys = [b"%c/account/%d/%d" % (area, name, number)
                     for area in b"abcde" for number in range(3)]
        self.chance = Random(name)
        self.history = [dict.fromkeys(self.keys, b"1000 0")]

    def transfer(self, client):
        payer, payee = self.chance.sample(self.keys, 2)
        amount = self.chance.randrange(100)
        rows = {key: b"%d %d" % (int(self.history[-1][key].split()[0]) + change, len(self.history))
                for key, change in ((payer, -amount), (payee, amount))}
        self.history.append(self.history[-1] | rows)
        client.mset(rows)

    def step_of(self, rows):
        """The rows must be as they were at some moment."""
        own = {key: rows[key] for key in self.keys}
        step = max(int(value.split()[1]) for value in own.values())
        assert own == self.history[step]
        assert sum(int(value.split()[0]) for value in own.values()) == 1000 * len(own)
        return step


def test_reads_show_whole_points_through_faults(primary, secondary, tmp_path):
    folder, stop, books = tmp_path / "backup", Event(), [Books(name) for name in range(2)]
    keys = [key for one in books for key in one.keys]
    write(primary.patient(), filler(0) | books[0].history[0] | books[1].history[0])
    primary.run("split", "b", "--and", "d")
    seen = set()

    def transfer(one):
        client = primary.patient()
        while not stop.wait(0.002):
            one.transfer(client)

    def churn():
        for seed in itertools.count(1):
            if stop.wait(1):
                return
            write(primary.patient(), filler(seed))

    def from_snapshot(client):
        name = client.execute_command("SNAPSHOT", "OPEN", "", "")
        try:
            flat = [word for area in "abcde" for word in client.execute_command(
                "RANGE", f"{area}/account/", f"{area}/account0", "AT", name)]
        finally:
            client.execute_command("SNAPSHOT", "CLOSE", name)
        return dict(zip(flat[::2], flat[1::2]))

    def audit():
        least = 0
        for turn in itertools.count():
            if stop.wait(0.002):
                return
            client = secondary.redis(turn % 2)
            try:
                if turn % 7 == 0:
                    rows = from_snapshot(client)
                else:
                    rows = dict(zip(keys, client.mget(keys)))
                step, _ = (one.step_of(rows) for one in books)
                assert step >= least
                seen.add(step)
                least = max(step, int(client.get(keys[turn % 15]).split()[1]))
                assert_read_only(client, keys[turn % 15])
            except (redis.ConnectionError, redis.ResponseError) as error:
                assert isinstance(error, redis.ConnectionError) or str(error).startswith(
                    ("BUSY", "UNKNOWN", "EXPIRED")), error

    def amid_a_load():
        before = total(secondary, "weir_secondary_rows_total")
        wait_until(lambda: total(secondary, "weir_secondary_rows_total") != before, pause=0.005)

    with contextlib.ExitStack() as stack:
        backup = stack.enter_context(Backup(primary, folder).running(may_lag=True))
        first, second = (stack.enter_context(following_of(backup, secondary, *half))
                         for half in HALVES)
        catch_up(secondary)
        jobs = [audit, churn, *(lambda one=one: transfer(one) for one in books)]
        with in_background(jobs, stop) as running:
            amid_a_load()
            first.kill()
            secondary.run("split", "b", "--and", "d", "--and", "e/account/1")
            secondary.kill("compute-0")
            secondary.start("compute-0")
            first.start()
            amid_a_load()
            second.process.send_signal(signal.SIGSTOP)
            with Following(secondary, folder, *HALVES[1]):
                secondary.kill("memory-0")
                secondary.kill("compute-1")
                secondary.start("memory-0")
                secondary.start("compute-1")
                catch_up(secondary)
            second.process.send_signal(signal.SIGCONT)
            amid_a_load()
            first.kill()
            secondary.down()
            secondary.up()
            before = len(seen)
            first.start()
            catch_up(secondary)
            wait_until(lambda: len(seen) > before or any(job.done() for job in running))
        said = secondary.run("promote", folder, "--without-primary").stderr
        promoted = time_after("at the point", said)
        assert first.process.wait(60) == 0 and second.process.wait(60) == 0
    assert len(seen) >= 3
    with managed_cluster(tmp_path / "restored") as restored:
        restored.up(compute=1, **LONG_LEASE)
        restored.run("restore", folder, "--until", rfc3339(promoted))
        rows = everything(secondary.patient())
        assert not differences(rows, everything(restored.patient()))
    assert books[0].step_of(rows) >= max(seen)
