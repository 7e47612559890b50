"""Fixtures with real clusters. A crash or a sanitizer's report in a node's log fails the test."""

import contextlib
import shutil

import pytest

from cluster import Cluster
from sanitizers import SANITIZED

# Of the recorded tests, which are all long.
LONGEST = {"test_crashes", "test_partitions"}


@contextlib.contextmanager
def managed_cluster(folder):
    cluster = Cluster(folder)
    try:
        yield cluster
    finally:
        cluster.close()
        # pytest keeps the folders of its last runs. The logs are worth that; the data is not.
        for data_dir in [*folder.glob("memory-*"), *folder.glob("etcd-*")]:
            shutil.rmtree(data_dir, ignore_errors=True)


@pytest.fixture
def new_cluster(tmp_path):
    """A cluster that is not started yet, for a test that passes its own flags to `up()`."""
    with managed_cluster(tmp_path / "cluster") as cluster:
        yield cluster


@pytest.fixture
def cluster(new_cluster):
    """A running cluster with tiny settings."""
    new_cluster.up()
    return new_cluster


@pytest.fixture(scope="module")
def shared_cluster(tmp_path_factory):
    """One running cluster for all of a file's tests that harm no node and use their own keys."""
    with managed_cluster(tmp_path_factory.mktemp("shared") / "cluster") as cluster:
        cluster.up()
        yield cluster


def shares_fixtures(test):
    return any(fixture.scope == "module"
               for overrides in test._fixtureinfo.name2fixturedefs.values()
               for fixture in overrides)


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(config, items):
    """Shares the tests out under `--dist loadgroup`, so that the workers end together."""
    if not hasattr(config, "workerinput"):
        return
    recorded, grouped, short = [], [], []
    for test in items:
        if shares_fixtures(test):
            # One worker runs all such tests of a file, in their order.
            test.add_marker(pytest.mark.xdist_group(test.path.stem))
            grouped.append(test)
        else:
            (recorded if test.path.stem == "test_promises" else short).append(test)
    recorded.sort(key=lambda test: test.originalname not in LONGEST)
    count = config.workerinput["workercount"]
    if SANITIZED:
        # Each then takes six cores, and a worker has four. So fewer workers run them all.
        for number, test in enumerate(recorded):
            test.add_marker(pytest.mark.xdist_group(f"recorded-{number % max(count * 3 // 8, 1)}"))
    # Each worker is dealt two tests at the start, and no long one should wait for another.
    items[:] = recorded[:count] + short[:count] + recorded[count:] + grouped + short[count:]
