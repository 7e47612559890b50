"""The procedures of docs/secondary.md, and what `weir promote` refuses."""

import contextlib
import fcntl
import itertools
import os
import shutil
import signal
import subprocess
from threading import Event

import pytest
import redis

from admin import everything
from background import in_background
from cluster import LONG_LEASE, WEIR
from conftest import managed_cluster
from continuous import Backup, time_after
from open_bugs import open_bug, promise
from test_backup import refusal
from test_secondary import (Following, assert_read_only, catch_up, following_of, primary,
                            shown_point, switch_secret)
from waiting import wait_until

__all__ = ["primary"]

pytestmark = pytest.mark.long_lease


def test_a_switch_after_a_rehearsal_has_every_acknowledged_write(primary, cluster, tmp_path):
    def refused(*flags):
        said = refusal(secondary.run("promote", folder, *flags, check=False))
        assert not primary.status()["read_only"]
        return said

    def pay():
        client = primary.patient()
        for number in itertools.count():
            try:
                client.mset({"a": number, "z": number})
            except redis.ReadOnlyError:
                return
            paid.append(number)
            if stop.wait(0.002):
                return

    secondary, folder, secret = cluster, tmp_path / "backup", switch_secret(tmp_path)
    paid, stop = [], Event()
    primary.run("split", "m")
    with Backup(primary, folder, secret).running() as backup:
        with in_background([pay], stop):
            backup.next_point()
            assert "follows no backup" in refused(secret)
            assert "no whole point" in refusal(secondary.run("promote", "--as-is", check=False))
            with Following(secondary, folder) as following:
                catch_up(secondary)
                assert "has not been demoted" in refusal(secondary.run("demote", check=False))
                assert "without --switch-secret-file" in refused()
                assert "not signed" in refused(switch_secret(tmp_path, "of a stranger"))
                assert_read_only(secondary.patient())

                secondary.run("promote", "--as-is")
                assert following.process.wait(60) == 0
            secondary.patient().set("rehearsed", 1)
            count = len(paid)
            wait_until(lambda: len(paid) > count + 1)
            backup.next_point()
            assert "lacks the later writes" in refused(secret, "--without-primary")
            secondary.run("demote", "--to-follow", folder)

            with Following(secondary, folder, secret) as following:
                catch_up(secondary)
                assert "has been demoted" in secondary.run("promote", folder, secret).stderr
                assert following.process.wait(60) == 0
        last = b"%d" % paid[-1]
        assert everything(secondary.patient()) == {b"a": last, b"z": last}
        assert_read_only(primary.patient())
        # A repeat believes no earlier answer.
        primary.run("promote")
        said = secondary.run("promote", folder, secret).stderr
        assert "promoted earlier" in said and "has been demoted" in said
        assert_read_only(primary.patient())


def test_only_a_live_request_stops_a_primary_and_it_has_one_successor(primary, cluster, tmp_path):
    secondary, folder, secret = cluster, tmp_path / "backup", switch_secret(tmp_path)
    request = folder / "switch/request"
    with Backup(primary, folder, secret).running() as backup, \
            managed_cluster(tmp_path / "rival") as rival:
        rival.up(compute=1, **LONG_LEASE)
        backup.next_point()
        for one in (secondary, rival):
            one.run("demote", "--to-follow", folder)
        answer, = folder.glob("keys-*/answer")
        before = answer.read_bytes()
        backup.send_signal(signal.SIGSTOP)
        with subprocess.Popen([WEIR, "promote", folder, secret, f"--dir={secondary.dir}"]) as first:
            wait_until(lambda: request.exists() or first.poll() is not None)
            first.kill()
        backup.send_signal(signal.SIGCONT)
        assert request.exists()
        wait_until(lambda: answer.read_bytes() != before)
        backup.next_point()
        assert primary.patient().set("still", "writable")

        secondary.run("promote", folder, secret)
        said = refusal(rival.run("promote", folder, secret, check=False))
        assert secondary.status()["cluster_id"] in said and "call the switch off" not in said
        with Backup(primary, tmp_path / "other", secret, name="other").running() as other:
            other.next_point()
            rival.run("demote", "--to-follow", other.folder)
            said = refusal(rival.run("promote", other.folder, secret, check=False))
        assert "another folder" in said and "call the switch off" not in said
        assert_read_only(rival.patient())

    # Nothing of the old state is loaded over the new primary, so the mistake can be undone.
    secondary.patient().set("own", "write")
    secondary.run("demote", "--to-follow", folder)
    secondary.run("promote")
    assert everything(secondary.patient()) == {b"own": b"write", b"still": b"writable"}


def test_a_repeated_promotion_leaves_its_notice_for_a_primary_that_returns(primary, cluster,
                                                                           tmp_path):
    secondary, folder, secret = cluster, tmp_path / "backup", switch_secret(tmp_path)
    with Backup(primary, folder, secret).running() as backup:
        backup.next_point()
        secondary.run("demote", "--to-follow", folder)
        primary.kill("compute-0")
        for _ in range(2):
            assert "may still take writes" in secondary.run(
                "promote", folder, secret, "--without-primary").stderr
        primary.start("compute-0")
        wait_until(lambda: backup.said("is now read-only"))
        assert_read_only(primary.patient())


def test_a_notice_outlasts_a_switch_that_was_called_off_unseen(primary, cluster, tmp_path):
    secondary, folder, secret = cluster, tmp_path / "backup", switch_secret(tmp_path)
    with Backup(primary, folder, secret).running() as backup:
        backup.next_point()
        wait_until(lambda: list(folder.glob("keys-*/answer")))
    primary.run("demote")
    primary.run("promote")
    secondary.run("demote", "--to-follow", folder)
    assert "A notice" in secondary.run("promote", folder, secret, "--without-primary").stderr
    with backup.running():
        wait_until(lambda: backup.said("is now read-only"))
    assert_read_only(primary.patient())


@open_bug("a primary takes writes without its backup, which alone could tell it of a promotion")
def test_a_primary_whose_backup_is_down_stops_when_its_secondary_is_promoted(primary, cluster,
                                                                             tmp_path):
    secondary, folder, secret = cluster, tmp_path / "backup", switch_secret(tmp_path)
    with Backup(primary, folder, secret).running() as backup:
        backup.next_point()
    secondary.run("demote", "--to-follow", folder)
    secondary.run("promote", folder, secret, "--without-primary")
    assert secondary.patient().set("a", "here")
    with contextlib.suppress(redis.ReadOnlyError):
        promise(not primary.patient().set("a", "there"), "both clusters take writes")


def test_a_notice_that_is_put_back_stops_no_primary(primary, cluster, tmp_path):
    secondary, folder, secret = cluster, tmp_path / "backup", switch_secret(tmp_path)
    with Backup(primary, folder, secret).running() as backup:
        backup.next_point()
        answer, = wait_until(lambda: list(folder.glob("keys-*/answer")))
    secondary.run("demote", "--to-follow", folder)
    secondary.run("promote", folder, secret, "--without-primary")
    copies = {path: path.read_bytes() for path in (answer, *folder.glob("switch/notice-*"))}
    with backup.running():
        wait_until(lambda: backup.said("is now read-only"))
    primary.run("promote")
    for path, contents in copies.items():
        path.write_bytes(contents)
    with Backup(primary, folder, secret, name="later").running() as later:
        wait_until(lambda: later.said("is now read-only|dropping the notice"))
    assert primary.patient().set("still", "writable")


def let_it_change(path, process, has_overrun):
    """The process is frozen before and after."""
    def content():
        with contextlib.suppress(FileNotFoundError):  # A promotion that ends removes its request.
            return path.read_bytes()

    before = content()
    process.send_signal(signal.SIGCONT)
    wait_until(lambda: has_overrun() or content() != before)
    process.send_signal(signal.SIGSTOP)


def kill_a_promotion_after_its_notice(primary, secondary, folder, secret):
    """False if the promotion got to its notice before the backup was frozen for good."""
    def has_notice():
        return bool(list(folder.glob("switch/notice-*")))

    def has_overrun():
        return has_notice() or promotion.poll() == 0

    request, backup = folder / "switch/request", Backup(primary, folder, secret)
    with contextlib.ExitStack() as stack:
        backup.start()
        stack.callback(backup.kill)
        backup.next_point()
        answer, = wait_until(lambda: list(folder.glob("keys-*/answer")))
        secondary.run("demote", "--to-follow", folder)
        backup.send_signal(signal.SIGSTOP)
        promotion = stack.enter_context(subprocess.Popen(
            [WEIR, "promote", folder, secret, f"--dir={secondary.dir}", "--patience=1h"]))
        stack.callback(promotion.kill)
        wait_until(request.exists)
        promotion.send_signal(signal.SIGSTOP)
        let_it_change(answer, backup, has_overrun)
        while not backup.said("is now read-only"):
            let_it_change(request, promotion, has_overrun)
            let_it_change(answer, backup, has_overrun)
        if has_overrun():
            return False
        backup.send_signal(signal.SIGCONT)
        backup.next_point()
        backup.send_signal(signal.SIGSTOP)
        # The kernel kills the promotion as it reads its notice back.
        watch = os.open(request.parent, os.O_RDONLY)
        stack.callback(os.close, watch)
        fcntl.fcntl(watch, fcntl.F_SETSIG, signal.SIGKILL)
        fcntl.fcntl(watch, fcntl.F_SETOWN, promotion.pid)
        fcntl.fcntl(watch, fcntl.F_NOTIFY, fcntl.DN_ACCESS)
        promotion.send_signal(signal.SIGCONT)
        assert promotion.wait(120) in (0, -signal.SIGKILL)
        return promotion.returncode != 0 and has_notice()


def test_a_switch_can_be_called_off_after_a_notice_that_the_backup_never_saw(tmp_path):
    secret = switch_secret(tmp_path)
    for attempt in range(6):
        place = tmp_path / str(attempt)
        place.mkdir()
        with managed_cluster(place / "primary") as primary, \
                managed_cluster(place / "secondary") as secondary:
            primary.up(compute=1, **LONG_LEASE)
            secondary.up(**LONG_LEASE)
            if not kill_a_promotion_after_its_notice(primary, secondary, place / "backup", secret):
                continue
            assert_read_only(secondary.patient())
            primary.run("promote")
            with Backup(primary, place / "backup", secret, name="later").running() as later:
                wait_until(lambda: later.said("is now read-only|dropping the notice"))
            assert primary.patient().set("still", "writable")
            return
    pytest.fail("no promotion was killed just after its notice")


@pytest.mark.parametrize("their_secret", [None, "of a stranger"])
def test_a_secondary_loads_only_signed_files(primary, cluster, tmp_path, their_secret):
    secondary, folder, secret = cluster, tmp_path / "backup", switch_secret(tmp_path)
    primary.patient().set("a", "true")
    with Backup(primary, folder, secret).running() as backup:
        backup.next_point()
    # Someone without the secret adds later points, by a backup of their own.
    primary.patient().set("a", "forged")
    flags = [switch_secret(tmp_path, their_secret)] if their_secret else []
    with Following(secondary, folder, secret) as following:
        last = time_after("up to", backup.log.read_text())
        wait_until(lambda: shown_point(secondary) >= last)
        with Backup(primary, folder, *flags, name="stranger").running() as stranger:
            stranger.next_point()
        wait_until(lambda: "not signed" in following.log.read_text())
        assert "not signed" in refusal(
            secondary.run("promote", folder, secret, "--without-primary", check=False))
        assert secondary.patient().get("a") == b"true"

        # The true backup builds on none of those files either.
        primary.patient().set("a", "later")
        with backup.running():
            catch_up(secondary)
        assert secondary.patient().get("a") == b"later"


def test_a_secondary_changes_its_folder_only_when_it_is_told_to(primary, cluster, tmp_path):
    secondary, folder, client = cluster, tmp_path / "backup", primary.patient()
    client.set("a", "old")
    with Backup(primary, tmp_path / "part", "--end=m").running() as backup:
        backup.next_point("--end=m")
    assert 'lacks the keys from "m"' in refusal(
        secondary.run("demote", "--to-follow", backup.folder, "--patience=1s", check=False))
    assert not secondary.status()["read_only"]

    with Backup(primary, folder).running() as backup:
        following = following_of(backup, secondary)
    with following:
        wait_until(lambda: shown_point(secondary))
        shutil.move(folder, tmp_path / "old")
        client.set("a", "new")
        with Backup(primary, folder).running():
            assert following.process.wait(60) == 1
    assert "follows another folder" in following.log.read_text()
    assert "follows another folder" in refusal(
        secondary.run("promote", folder, "--without-primary", check=False))
    assert everything(secondary.patient()) == {b"a": b"old"}

    secondary.run("demote", "--to-follow", folder)
    # Neither waits for a cluster that has no point to show, and takes no write.
    assert "read-only" in refusal(secondary.run("restore", folder, "--patience=1h", check=False))
    assert "has been demoted" in secondary.run(
        "bench", "--keys=1000", "--patience=1h", check=False).stderr
    with following:
        wait_until(lambda: shown_point(secondary))
    shutil.rmtree(folder)
    assert "is not the folder" in refusal(
        secondary.run("promote", folder, "--without-primary", check=False))
    secondary.run("promote", "--as-is")
    assert secondary.patient().get("a") == b"new" and secondary.patient().set("a", "own")


@pytest.mark.injects_faults
def test_a_follower_takes_up_a_new_secret(primary, new_cluster, tmp_path):
    secondary = new_cluster
    secondary.up(compute=1, tls=True)
    old = secondary.credential("secret")
    with Backup(primary, tmp_path / "backup").running() as backup, \
            following_of(backup, secondary) as following:
        catch_up(secondary)
        logs = [following.log, *secondary.dir.glob("logs/[cm]*-?.log")]
        for step, text in enumerate([f"{old}\nalso: new", f"new\nalso: {old}", "new"], 1):
            (secondary.tls / "secret").write_text(text)
            wait_until(lambda: all(log.read_text().count("read the changed --secret-file") >= step
                                   for log in logs))
        secondary.kill("compute-0")
        secondary.start("compute-0")
        catch_up(secondary)
