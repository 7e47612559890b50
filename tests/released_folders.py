"""Folders and keys in etcd that a released program really wrote, kept in released/.

To add a release's: WEIR=PROGRAM /usr/bin/python3 tests/released_folders.py tests/released/VERSION
"""

import base64
import contextlib
import json
import re
import shutil
import signal
import sys
import tarfile
import tempfile
import threading
import time
from pathlib import Path
from typing import Any, Iterator

import redis

from admin import Rows, everything, post_to_etcd, starts, write
from cluster import Cluster
from continuous import Backup
from journal_folders import start_with_journal_folder
from patience import pipelined
from preload import preload
from waiting import wait_until

# By the name of the archive: --ack, and whether the nodes were killed under load.
CASES = {"disk-stopped": ("disk", False), "memory-stopped": ("memory", False),
         "disk-killed": ("disk", True)}
MEMORY_NODES = [f"memory-{index}" for index in range(4)]
HAS_JOURNAL_FOLDER = "memory-2"
SNAPSHOT_BOUNDS = ("c", "d")
FAR_DEADLINE_MS = 4_000_000_000_000


def as_text(rows: Rows) -> dict[str, str]:
    return {key.decode(): value.decode() for key, value in rows.items()}


def as_rows(text: dict[str, str]) -> Rows:
    return {key.encode(): value.encode() for key, value in text.items()}


def post(cluster: Cluster, method: str, **fields: str) -> Any:
    return post_to_etcd(cluster, f"kv/{method}", {name: base64.b64encode(text.encode()).decode()
                                                  for name, text in fields.items()})


def lasting_keys(cluster: Cluster) -> dict[str, str]:
    pairs = post(cluster, "range", key="/weir/", range_end="/weir0")["kvs"]
    return {base64.b64decode(pair["key"]).decode(): base64.b64decode(pair["value"]).decode()
            for pair in pairs if "lease" not in pair}


def etcd_progress(cluster: Cluster) -> tuple[int, int]:
    """Its revision, and by how much its Raft index is ahead of that."""
    status = post_to_etcd(cluster, "maintenance/status", {})
    revision = int(status["header"]["revision"])
    return revision, int(status["raftIndex"]) - revision


def advance_etcd(cluster: Cluster, revision: int, lead: int) -> None:
    """With less of either, the nodes would rightly take it for one that was restored."""
    for _ in range(revision):
        post(cluster, "put", key="filler")
    for _ in range(lead + 1):
        post(cluster, "deleterange", key="filler")


def unpack(archive: Path, cluster: Cluster) -> Any:
    """Starts only etcd, with the stored keys. Returns the archive's `facts.json`."""
    shutil.unpack_archive(archive, cluster.dir)
    facts = json.loads((cluster.dir / "facts.json").read_text())
    layout = json.loads((cluster.dir / "cluster.json").read_text())
    shift = cluster.base_port - int(layout["settings"]["base-port"])
    layout["settings"]["base-port"] = str(cluster.base_port)
    (cluster.dir / "cluster.json").write_text(json.dumps(layout))
    cluster.start("etcd-0")
    advance_etcd(cluster, *facts.get("etcd_progress", (0, 0)))  # Releases before 0.5 kept none.
    for key, value in facts["etcd"].items():
        post(cluster, "put", key=key,
             value=re.sub(r"(?<=127.0.0.1:)\d+", lambda port: str(int(port[0]) + shift), value))
    return facts


def overwrite(cluster: Cluster, rows: Rows, letters: bytes, mark: str, count: int = 300) -> None:
    """The values compress well."""
    changes = {b"%c%03d" % (letter, i): f"{mark}/{letter:c}{i}".encode().ljust(400, b".")
               for letter in letters for i in range(count)}
    write(cluster.redis(), changes)
    rows |= changes


def total(cluster: Cluster, metric: str) -> float:
    return sum(cluster.metrics(node["name"])[metric] for node in cluster.nodes("memory"))


def make_history(cluster: Cluster, rows: Rows) -> None:
    """Flushes, merges, splits, a join, deletes and moved copies."""
    for start in "bcde":
        cluster.run("split", start)
    for round_number in range(1000):
        overwrite(cluster, rows, b"abcde", f"round {round_number}")
        if total(cluster, "weir_store_merges_total") >= 6:
            break
    erased = [key for key in rows if key.startswith(b"b") or key.endswith(b"7")]
    pipelined(cluster.redis(), [("DEL", key) for key in erased])
    for key in erased:
        del rows[key]
    wait_until(lambda: b"b" not in starts(cluster.status()), timeout=120)
    cluster.wait_healthy()
    buried = total(cluster, "weir_replica_discards_total")
    cluster.run("local", "add", "memory")
    wait_until(lambda: all(node["ranges"] == 3 for node in cluster.status()["nodes"]
                           if node["role"] == "memory"), timeout=120)
    cluster.wait_healthy()
    assert total(cluster, "weir_replica_discards_total") > buried


@contextlib.contextmanager
def load(cluster: Cluster, rows: Rows, doubtful: Rows) -> Iterator[None]:
    """Writes new keys until the nodes die."""
    def run(letter: int) -> None:
        client = cluster.redis(letter % 2)
        with contextlib.suppress(redis.RedisError):
            for number in range(10**6):
                key = b"%c9/%d" % (letter, number)
                doubtful[key] = b"under load"
                client.set(key, doubtful[key])
                rows[key] = doubtful.pop(key)

    wanted = len(rows) + 500
    threads = [threading.Thread(target=run, args=[letter]) for letter in b"acde"]
    for thread in threads:
        thread.start()
    wait_until(lambda: len(rows) > wanted)
    yield
    for thread in threads:
        thread.join()


def run_case(cluster: Cluster, ack: str, killed: bool) -> dict[str, Any]:
    cluster.up(ack=ack)
    cluster.kill(HAS_JOURNAL_FOLDER, signal.SIGTERM)
    shutil.rmtree(cluster.dir / HAS_JOURNAL_FOLDER)
    start_with_journal_folder(cluster, HAS_JOURNAL_FOLDER)
    cluster.wait_healthy()
    rows: Rows = {}
    make_history(cluster, rows)
    cluster.run("dump", cluster.dir / "dump")
    dumped = dict(rows)
    snapshot = cluster.patient().execute_command("SNAPSHOT", "OPEN", *SNAPSHOT_BOUNDS, "TTL", 86400)
    for round_number in range(3):
        overwrite(cluster, rows, b"c", f"after the snapshot {round_number}")

    # From here on no checkpoint is saved, so these two splits are in the journals alone.
    stall = cluster.dir / "stall-flushes"
    stall.touch()
    for key in ("d100", "d200"):
        overwrite(cluster, rows, b"ad", f"before the split at {key}", count=250)
        cluster.run("split", key)
    overwrite(cluster, rows, b"d", "after the splits", count=220)
    cluster.wait_healthy()
    assert everything(cluster.redis()) == rows
    status = cluster.status()
    computes = [node["name"] for node in cluster.nodes("compute")]

    doubtful: Rows = {}
    if killed:
        with load(cluster, rows, doubtful):
            for name in MEMORY_NODES + computes:
                cluster.kill(name)
        stall.unlink()
    else:
        for name in computes:
            cluster.kill(name, signal.SIGTERM)
        # A node does not end before its stalled flush does.
        stops = [threading.Thread(target=cluster.kill, args=[name, signal.SIGTERM])
                 for name in MEMORY_NODES]
        for stop in stops:
            stop.start()
        wait_until(lambda: len(list(cluster.dir.glob("*/files/node-stopped-cleanly"))) == 4)
        stall.unlink()
        for stop in stops:
            stop.join()
    for start, entry in zip(starts(status), status["ranges"]):
        saved = any(cluster.dir.glob(f"*/files/range-{entry['id']}"))
        assert saved == (start not in (b"d100", b"d200")), start

    return {"time": int(time.time()), "rows": as_text(rows), "doubtful": as_text(doubtful),
            "dumped": as_text(dumped), "snapshot": snapshot.decode(),
            "starts": [start.decode() for start in starts(status)],
            "etcd": lasting_keys(cluster), "etcd_progress": etcd_progress(cluster)}


def back_up(cluster: Cluster) -> dict[str, Any]:
    """A base, and then changes of each kind."""
    cluster.up()
    cluster.run("split", "c")
    rows: Rows = {}
    overwrite(cluster, rows, b"abcd", "in the base", count=100)
    client = cluster.patient()
    with Backup(cluster, cluster.dir / "backup").running() as backup:
        point, rows_at_point = backup.next_point(), dict(rows)
        client.execute_command("DELRANGE", "b", "c050")
        client.delete("d001")
        rows = {key: value for key, value in rows.items()
                if not b"b" <= key < b"c050" and key != b"d001"}
        overwrite(cluster, rows, b"ae", "in the changes", count=50)
        client.pexpireat("a099", FAR_DEADLINE_MS)
        backup.next_point()
    assert everything(cluster.redis()) == rows
    return {"rows": as_text(rows), "point": point, "rows_at_point": as_text(rows_at_point)}


def pack(cluster: Cluster, facts: dict[str, Any], archive: Path,
         patterns: tuple[str, ...] = ("*.json", "dump", "memory-*")) -> None:
    def anonymous(member: tarfile.TarInfo) -> tarfile.TarInfo:
        member.uid = member.gid = member.mtime = 0
        member.uname = member.gname = ""
        return member

    (cluster.dir / "facts.json").write_text(json.dumps(facts))
    # Without the paths and processes of this machine.
    layout = json.loads((cluster.dir / "cluster.json").read_text())
    layout = {**{name: layout[name] for name in ("version", "etcd_token", "settings")},
              "nodes": [{"name": node["name"], "role": node["role"], "argv": []}
                        for node in layout["nodes"]]}
    (cluster.dir / "cluster.json").write_text(json.dumps(layout))
    with tarfile.open(archive, "w:xz") as tar:
        for pattern in patterns:
            for path in sorted(cluster.dir.glob(pattern)):
                tar.add(path, path.name, filter=anonymous)


def main(target: Path) -> None:
    target.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory() as scratch:
        preload("stalled_flushes", Path(scratch))
        for name, (ack, killed) in CASES.items():
            cluster = Cluster(Path(scratch) / name)
            try:
                facts = run_case(cluster, ack, killed)
            finally:
                (cluster.dir / "stall-flushes").unlink(missing_ok=True)
                cluster.close()
            pack(cluster, facts, target / f"{name}.tar.xz")
        with contextlib.closing(Cluster(Path(scratch) / "backed-up")) as cluster:
            facts = back_up(cluster)
        pack(cluster, facts, target / "backup.tar.xz", ("facts.json", "backup"))


if __name__ == "__main__":
    main(Path(sys.argv[1]))
