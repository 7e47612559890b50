"""The first start on folders of a 0.1 release, which have no superblocks to compare."""

import os
import shutil
import signal

import pytest

from admin import call_etcd, everything
from closures import up_on_trust
from journal_folders import journal_folder, start_with_journal_folder
from released_folders import HAS_JOURNAL_FOLDER, as_rows, unpack
from test_damage import DAMAGED
from test_folders import contents
from test_noticed_losses import NOTICED
from test_upgrade import RELEASED, RELEASES


def refusal(cluster, name="memory-0"):
    done = cluster.run("local", "start", name, check=False)
    assert done.returncode == 1
    return done.stderr


def check_whole(cluster, facts):
    if journal_folder(cluster, HAS_JOURNAL_FOLDER).exists():
        start_with_journal_folder(cluster, HAS_JOURNAL_FOLDER)
    up_on_trust(cluster)
    for node in cluster.nodes("memory"):
        page = cluster.metrics(node["name"])
        assert page[NOTICED] == page[DAMAGED] == 0
    assert everything(cluster.patient()).items() >= as_rows(facts["rows"]).items()


@pytest.mark.parametrize("case", ["disk-stopped", "disk-killed", "young"])
def test_an_unmounted_files_folder_costs_no_journal(new_cluster, tmp_path, case):
    cluster = new_cluster
    facts = unpack(RELEASED / f"0.1.0/{case}.tar.xz", cluster)
    files, journal = cluster.dir / "memory-0/files", cluster.dir / "memory-0/journal"
    files.rename(tmp_path / "unmounted")
    files.mkdir()
    before = contents(files, journal)
    assert "is empty" in refusal(cluster)
    assert contents(files, journal) == before
    (tmp_path / "unmounted").replace(files)
    check_whole(cluster, facts)


@pytest.mark.parametrize("marks", ["kept", "lost"])
@pytest.mark.parametrize("half", ["files", "journal"])
@pytest.mark.parametrize("release", ["0.1.0", "0.1.1", "0.1.3"])
def test_a_left_over_half_is_refused_and_costs_no_write(new_cluster, tmp_path, release, half,
                                                        marks):
    cluster = new_cluster
    facts = unpack(RELEASED / release / "left-over-halves.tar.xz", cluster)
    if marks == "lost":
        call_etcd(cluster, "deleterange", "journals")
    data = cluster.dir / "memory-0"
    (data / half).rename(tmp_path / "current")
    (cluster.dir / "memory-left-over" / half).rename(data / half)
    before = contents(data)
    assert f"memory-0/{half} " in refusal(cluster).partition("older than")[0]
    # Any start clears away the temporary files that a crash has left.
    after = contents(data)
    changed = [path.name for path in before if after.get(path) != before[path]]
    assert all(name.startswith(".") for name in changed), changed

    shutil.rmtree(data / half)
    (tmp_path / "current").rename(data / half)
    check_whole(cluster, facts)


def test_two_old_halves_start_once_they_are_said_to_match(new_cluster):
    cluster = new_cluster
    facts = unpack(RELEASED / "0.1.3/left-over-halves.tar.xz", cluster)
    shutil.rmtree(cluster.dir / "memory-0")
    (cluster.dir / "memory-left-over").rename(cluster.dir / "memory-0")
    assert "memory-0/folders-match" in refusal(cluster)
    (cluster.dir / "memory-0/folders-match").touch()
    cluster.up()
    assert cluster.metrics("memory-0")[NOTICED] == 1
    assert everything(cluster.patient()) == as_rows(facts["rows"])


@pytest.mark.parametrize("half", ["files", "journal"])
def test_a_hard_linked_backup_is_not_ruined(new_cluster, tmp_path, half):
    cluster = new_cluster
    facts = unpack(RELEASED / "0.1.0/disk-stopped.tar.xz", cluster)
    backup = tmp_path / "backup"
    shutil.copytree(cluster.dir / "memory-0" / half, backup, copy_function=os.link)
    before = contents(backup)
    assert "hard links" in refusal(cluster)
    assert contents(backup) == before
    shutil.rmtree(backup)
    check_whole(cluster, facts)


@pytest.mark.parametrize("release", RELEASES)
def test_an_upgraded_folder_has_only_what_earlier_releases_refuse(new_cluster, release):
    """They read `node-identity` first, and stop at any version but 1."""
    cluster = new_cluster
    unpack(RELEASED / release / "disk-stopped.tar.xz", cluster)
    cluster.start("memory-0")
    cluster.kill("memory-0", signal.SIGTERM)
    for folder in ("", "files", "journal"):
        path = cluster.dir / "memory-0" / folder
        assert (path / "node-identity").read_bytes()[24] == 2  # After the small file's header.
        assert not any(path.glob("node-pair")) and not any(path.glob("node-*run"))
