"""Fixtures with real clusters. A crash or a sanitizer's report in a node's log fails the test."""

import contextlib
import shutil

import pytest

from cluster import Cluster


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
