"""weir dump and weir restore, on real clusters."""

import contextlib
import itertools
import os
import pty
import resource
import signal
import stat
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from random import Random
from threading import Event

import pytest

from admin import everything, owner_of, starts, write
from cluster import CRASH, LONG_LEASE, WEIR, weir
from conftest import managed_cluster
from patience import pipelined
from sanitizers import SANITIZED
from waiting import wait_until

# Under a sanitizer, values of a MiB would keep fencing nodes and moving ranges.
pytestmark = [pytest.mark.long_lease] if SANITIZED else []

AREAS = [b"a", b"b", b"c", b"d", b"e", b"f"]
MIB = 1 << 20


def filler(seed):
    """About 10 MB that do not compress, so that a dump cannot finish into an unread pipe."""
    chance = Random(seed)
    return {b"%b/filler/%03d" % (area, number): chance.randbytes(8000)
            for area in AREAS for number in range(210)}


def awkward_rows():
    chance = Random(2)
    longest = b"\xff" * 4095
    return {b"": b"the empty key", b"\0": b"", b"\0\0": b"\r\n\0", b"{": b"}", b"{}": b"",
            longest + b"\xfe": chance.randbytes(MIB), longest + b"\xff": bytes(MIB),
            **{b"g/{one}%05d" % number: b"%d" % number for number in range(5000)},
            **{b"h/{big}%d" % number: chance.randbytes(MIB) for number in range(9)},
            **{chance.randbytes(chance.randint(1, 40)): chance.randbytes(9) for _ in range(500)}}


def total(cluster, counter):
    return sum(cluster.metrics(node["name"])[counter] for node in cluster.nodes("compute"))


def refusal(done):
    assert done.returncode == 1, done.stderr
    return done.stderr.splitlines()[-1]


@contextlib.contextmanager
def running(cluster, *words):
    with subprocess.Popen([str(word) for word in (WEIR, *words, "--dir", cluster.dir)],
                          stdout=subprocess.PIPE, stderr=subprocess.PIPE) as process:
        try:
            yield process
        finally:
            process.kill()


def outcome(process):
    """Its exit code and standard error."""
    errors = process.communicate(timeout=300)[1].decode()
    assert not CRASH.search(errors), errors
    return process.returncode, errors


@pytest.fixture(scope="module")
def rows():
    return filler(1) | awkward_rows()


@pytest.fixture(scope="module")
def source(shared_cluster, rows):
    for area in AREAS:
        shared_cluster.run("split", area.decode())
    write(shared_cluster.redis(), rows)
    return shared_cluster


@pytest.fixture(scope="module")
def dump(source, tmp_path_factory):
    path = tmp_path_factory.mktemp("dumps") / "a dump"
    source.run("dump", path)
    return path


@pytest.fixture(scope="module")
def second_cluster(tmp_path_factory):
    with managed_cluster(tmp_path_factory.mktemp("second") / "cluster") as cluster:
        cluster.up(tls=True, **(LONG_LEASE if SANITIZED else {}))
        yield cluster


@pytest.fixture
def empty(second_cluster):
    client = second_cluster.redis()
    pipelined(client, [("DEL", key) for key in everything(client)])
    return second_cluster


def test_any_rows_come_back_exactly(dump, rows, empty):
    assert stat.S_IMODE(dump.stat().st_mode) == 0o600
    assert os.listdir(dump.parent) == [dump.name]
    assert f"is whole: {len(rows):,} keys" in weir("restore", "--verify", dump).stderr
    done = empty.run("restore", dump)
    assert "Restoring: " in done.stderr and f"Restored {len(rows):,} keys" in done.stderr
    assert everything(empty.redis()) == rows
    assert len(starts(empty.status())) > 1


def test_an_empty_store(dump, empty, source, tmp_path):
    assert "did you mean" in refusal(empty.run("dump", dump, check=False))
    assert "is whole: 0 keys" not in weir("restore", "--verify", dump).stderr
    for _ in range(2):
        assert "Dumped 0 keys" in empty.run("dump", tmp_path / "dump").stderr
    assert "Restored 0 keys" in empty.run("restore", tmp_path / "dump").stderr
    done = source.run("restore", "--resume", tmp_path / "dump", check=False)
    assert "other data" in refusal(done)


def test_a_spoilt_dump_is_refused_before_anything_is_written(dump, empty, tmp_path):
    good, path = dump.read_bytes(), tmp_path / "spoilt"
    flipped = good[:-40] + bytes([good[-40] ^ 1]) + good[-39:]
    for contents, cause in [(good[:-20], "cut off"), (good[:len(good) // 2], "cut off"),
                            (flipped, "damaged"), (good + b"\n", "damaged"), (b"", "empty"),
                            (good[:8] + b"\3" + good[9:], "newer"), (b"SET a b\n", "not a Weir")]:
        path.write_bytes(contents)
        assert cause in refusal(empty.run("restore", path, check=False))
        assert cause in refusal(weir("restore", "--verify", path, check=False))
    assert "No such file" in refusal(empty.run("restore", tmp_path / "missing", check=False))
    assert "holds no backup" in refusal(empty.run("restore", tmp_path, check=False))
    assert everything(empty.redis()) == {}


@pytest.mark.parametrize("key", [b"", b"c/filler/100", b"c/filler/100 ", b"\xff" * 4096],
                         ids=["first", "changed", "added", "last"])
def test_other_data_is_left_alone(dump, empty, key):
    write(empty.redis(), {key: b"mine"})
    assert "not empty" in refusal(empty.run("restore", dump, check=False))
    assert "other data" in refusal(empty.run("restore", "--resume", dump, check=False))
    assert everything(empty.redis()) == {key: b"mine"}


def test_an_interrupted_restore_is_finished_by_resume(dump, rows, empty):
    client = empty.patient()
    with running(empty, "restore", dump, "--rate=1kB") as restore:
        wait_until(lambda: client.execute_command("RANGE", "", "", "LIMIT", 1))
        restore.send_signal(signal.SIGINT)
        code, errors = outcome(restore)
    assert code == 1 and "--resume" in errors
    assert 0 < len(everything(client)) < len(rows)
    assert "--resume" in refusal(empty.run("restore", dump, check=False))
    empty.run("restore", "--resume", dump)
    assert everything(client) == rows
    assert "none were missing" in empty.run("restore", "--resume", dump).stderr


def test_a_restore_outlasts_a_crash_and_replaces_no_value(dump, rows, empty):
    client, last = empty.patient(), max(rows)
    with running(empty, "restore", dump, "--rate=5MB", "--jobs=1") as restore:
        wait_until(lambda: client.execute_command("RANGE", "", "", "LIMIT", 1))
        restore.send_signal(signal.SIGSTOP)
        is_mine = client.set(last, b"mine", nx=True, get=True) in (None, b"mine")
        restore.send_signal(signal.SIGCONT)
        empty.kill("compute-1")
        empty.start("compute-1")
        code, errors = outcome(restore)
    if is_mine:  # Unless this test stalled for the whole restore.
        assert code == 1 and "someone else has set" in errors and client.get(last) == b"mine"
        client.delete(last)
    empty.run("restore", "--resume", dump)
    assert everything(client) == rows


@pytest.mark.injects_faults
def test_a_restore_and_a_dump_outlast_every_compute_node(new_cluster, dump, rows):
    cluster = new_cluster
    cluster.up(compute=1)
    client = cluster.patient()

    def replace(name):
        cluster.run("local", "add", "compute")
        cluster.kill(name, signal.SIGTERM)

    with running(cluster, "restore", dump, "--rate=5MB", "--jobs=1") as restore:
        wait_until(lambda: client.execute_command("RANGE", "", "", "LIMIT", 1))
        restore.send_signal(signal.SIGSTOP)
        replace("compute-0")
        restore.send_signal(signal.SIGCONT)
        code, errors = outcome(restore)
    assert code == 0, errors
    with running(cluster, "dump", "-", "--jobs=1") as dumping:
        assert dumping.stdout.read(1)
        replace("compute-1")
        code, errors = outcome(dumping)
    assert code == 0 and f"Dumped {len(rows):,} keys" in errors, errors


def test_a_failed_dump_keeps_the_older_one(source, tmp_path):
    path, draft = tmp_path / "dump", tmp_path / "dump.weir-partial"
    path.write_bytes(b"older")

    def limit_files():
        resource.setrlimit(resource.RLIMIT_FSIZE, (MIB, MIB))

    done = weir("dump", path, "--dir", source.dir, check=False, preexec_fn=limit_files)
    assert "File too large" in refusal(done) and os.listdir(tmp_path) == ["dump"]

    with running(source, "dump", path, "--rate=1kB/s") as slow:
        wait_until(lambda: draft.exists() and draft.stat().st_size > 0)
        assert "another dump" in refusal(source.run("dump", path, check=False))
        slow.terminate()
        code, errors = outcome(slow)
    assert code == 1 and "interrupted" in errors and os.listdir(tmp_path) == ["dump"]
    assert path.read_bytes() == b"older"

    for name, cause in [(tmp_path, "Is a directory"), (tmp_path / "no/dump", "No such file"),
                        ("/dev/full", "No space left"), ("", "empty")]:
        assert cause in refusal(source.run("dump", name, check=False))


def test_a_killed_dump_lets_go_of_its_snapshot(source, tmp_path):
    path, draft = tmp_path / "dump", tmp_path / "dump.weir-partial"
    expired = total(source, "weir_owner_pins_expired_total")
    with running(source, "dump", path, "--rate=1kB", "--patience=5s"):
        wait_until(lambda: draft.exists() and draft.stat().st_size > 0)
    assert "cut off" in refusal(weir("restore", "--verify", draft, check=False))
    wait_until(lambda: total(source, "weir_owner_pins_expired_total") >= expired + len(AREAS))
    (tmp_path / "link").symlink_to(path)
    path.touch()
    source.run("dump", tmp_path / "link")
    assert sorted(os.listdir(tmp_path)) == ["dump", "link"]
    weir("restore", "--verify", path)


def test_pipes_and_terminals(source, empty):
    with running(source, "dump", "-") as piped:
        assert "is whole" in weir("restore", "--verify", "-", stdin=piped.stdout).stderr
    done = weir("restore", "-", "--dir", empty.dir, check=False, input="")
    assert "save it to a file" in refusal(done)

    screen, terminal = pty.openpty()
    words = [WEIR, "dump", "--dir", source.dir]
    assert subprocess.run([*words, "-"], stdout=terminal, timeout=300).returncode == 1
    shown = b""
    with subprocess.Popen([*words, "/dev/null"], stderr=terminal), contextlib.suppress(OSError):
        os.close(terminal)
        while more := os.read(screen, 4096):
            shown += more
    os.close(screen)
    assert b"Dumping: " in shown and b"Dumped " in shown and shown.count(b"\n") == 1


@contextlib.contextmanager
def chains(cluster, count):
    """Writer w puts link n in area n mod 6, once link n - 1 has been acknowledged."""
    stop, links = Event(), [0] * count

    def extend(writer):
        client = cluster.patient()
        for link in itertools.takewhile(lambda _: not stop.wait(0.001), itertools.count()):
            client.set(b"%b/link/%d" % (AREAS[link % len(AREAS)], writer), link)
            links[writer] = link

    with ThreadPoolExecutor(count) as threads:
        writers = [threads.submit(extend, writer) for writer in range(count)]
        try:
            yield links
        finally:
            stop.set()
    for writer in writers:
        writer.result()


@pytest.mark.injects_faults
def test_a_dump_is_one_moment_through_writes_and_faults(new_cluster, empty, tmp_path):
    cluster, before, lease_s = new_cluster, filler(3), 15
    cluster.up(compute=3)
    for area in AREAS:
        cluster.run("split", area.decode())
    write(cluster.redis(), before)

    with chains(cluster, 3) as links:
        wait_until(lambda: min(links) > 2 * len(AREAS))
        earliest = list(links)
        with running(cluster, "dump", "-", "--jobs=2", f"--patience={lease_s}s") as piped:
            # The header follows the snapshot. The dump then gets only as far as the pipe is read.
            contents = piped.stdout.read(1)
            latest, opened = list(links), time.monotonic()
            write(cluster.redis(), filler(4) | {b"f/new": b""})
            pipelined(cluster.redis(), [("DEL", key) for key in list(before)[::3]])
            for key, victim in [("d/filler/100", "compute-1"), ("e/filler/050", "memory-0"),
                                ("f/filler/150", "compute-2")]:
                cluster.run("split", key)
                if victim.startswith("compute") and owner_of(cluster.status(), b"f") != victim:
                    cluster.run("move", "f", victim)
                cluster.kill(victim)
                contents += piped.stdout.read(MIB)
                cluster.start(victim)
                cluster.wait_healthy()
            # Only renewals can have kept the snapshot.
            wait_until(lambda: time.monotonic() > opened + lease_s + 1)
            contents += piped.stdout.read()
            code, errors = outcome(piped)
            assert code == 0, errors

    (tmp_path / "dump").write_bytes(contents)
    empty.run("restore", tmp_path / "dump")
    restored = everything(empty.redis())
    for writer in range(len(links)):
        chain = sorted(int(restored.pop(b"%b/link/%d" % (area, writer))) for area in AREAS)
        assert chain == list(range(chain[0], chain[0] + len(AREAS)))
        assert earliest[writer] <= chain[-1] <= latest[writer] + 1 < links[writer]
    assert restored == before
