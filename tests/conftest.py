"""Fixtures with real clusters. A crash or a sanitizer's report in a node's log fails the test."""

import contextlib
import os
import shutil

import pytest

import cores
import time_limit
from cluster import Cluster
from sanitizers import SANITIZED, UNDER_TSAN

pytest_plugins = ["reporting"]

# Of the recorded tests, which are all long.
LONGEST = {"test_crashes", "test_partitions"}
# The files whose tests need more than two cores: so many usually, under ASan, and under TSan.
CORES = {
    "test_promises": (4, 6, 6),
    "test_admission": (2, 2, 4),
    "test_bench": (2, 2, 4),
    "test_limits": (2, 2, 4),
    "test_memory_budget": (2, 2, 4),
    "test_open_waits": (8, 8, 8),
    "test_scale": (4, 4, 6),
    "test_security": (2, 2, 6),
}


@pytest.fixture(scope="module", autouse=True)
def own_cores(request):
    """Only tests that run side by side need them."""
    if not hasattr(request.config, "workerinput"):
        yield
        return
    time_limit.stop()
    with cores.reserved(CORES.get(request.path.stem, (2, 2, 2))[SANITIZED + UNDER_TSAN]):
        time_limit.start()
        yield


def pytest_configure(config):
    config.addinivalue_line("markers", "long_lease: the clusters of these fixtures get LONG_LEASE")
    config.addinivalue_line("markers", "injects_faults: undoes the `long_lease` of the test's file")
    # Linux shares a core out by session, and each node has its own. So must the clients.
    if hasattr(config, "workerinput"):
        os.setsid()


@contextlib.contextmanager
def managed_cluster(folder, long_lease=False):
    cluster = Cluster(folder, long_lease)
    try:
        yield cluster
    finally:
        cluster.close()
        # pytest keeps the folders of its last runs. The logs are worth that; the data is not.
        for data_dir in [*folder.glob("memory-*"), *folder.glob("etcd-*")]:
            shutil.rmtree(data_dir, ignore_errors=True)


def has_long_lease(request):
    marks = {mark.name for mark in request.node.iter_markers()}
    return "long_lease" in marks and "injects_faults" not in marks


@pytest.fixture
def new_cluster(tmp_path, request):
    """A cluster that is not started yet, for a test that passes its own flags to `up()`."""
    with managed_cluster(tmp_path / "cluster", has_long_lease(request)) as cluster:
        yield cluster


@pytest.fixture
def cluster(new_cluster):
    """A running cluster with tiny settings."""
    new_cluster.up()
    return new_cluster


@pytest.fixture(scope="module")
def shared_cluster(tmp_path_factory, request):
    """One running cluster for all of a file's tests that harm no node and use their own keys."""
    folder = tmp_path_factory.mktemp("shared") / "cluster"
    with managed_cluster(folder, has_long_lease(request)) as cluster:
        cluster.up()
        yield cluster


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_protocol():
    time_limit.start()
    yield
    time_limit.stop()


def shares_fixtures(test):
    return any(fixture.scope == "module" and fixture.argname != "own_cores"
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
    # Each worker is dealt two tests at the start, and no long one should wait for another.
    items[:] = recorded[:count] + short[:count] + recorded[count:] + grouped + short[count:]
