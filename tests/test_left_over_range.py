"""A range that a recovery by release 0.1.0 left behind, while the reopened one has no owner."""

import json

import pytest

from admin import call_etcd
from left_over_range import ADDED, ARCHIVE, COMPUTE_NODES, GIVEN_UP, KEPT
from released_folders import lasting_keys, post, unpack
from test_recovery import read
from waiting import wait_until

whatever_etcd_holds = pytest.mark.parametrize("routes", ["kept", "lost", "restored"])


def upgrade(cluster, memory_nodes, routes):
    unpack(ARCHIVE, cluster)
    if routes == "lost":
        call_etcd(cluster, "deleterange", "ranges")
    for key, value in lasting_keys(cluster).items():
        if routes == "restored" and key.startswith("/weir/ranges/"):
            earlier = json.loads(value) | {"epoch": 1, "replicas": [KEPT, *GIVEN_UP]}
            post(cluster, "put", key=key, value=json.dumps(earlier))
    for name in [*memory_nodes, *COMPUTE_NODES]:
        cluster.start(name)


@whatever_etcd_holds
def test_a_left_over_range_is_not_served_although_a_node_is_late(new_cluster, routes):
    cluster = new_cluster
    upgrade(cluster, [KEPT, *GIVEN_UP, ADDED[0]], routes)
    wait_until(lambda: all(upper["owner"] for upper in cluster.status()["ranges"][1:]))
    early = [read(cluster.redis(index)) for index in (0, 1)]
    cluster.start(ADDED[1])
    wait_until(lambda: read(cluster.redis()) == b"new")
    assert b"old" not in early


@whatever_etcd_holds
def test_a_recovery_does_not_prefer_a_left_over_range(new_cluster, routes):
    cluster = new_cluster
    upgrade(cluster, [KEPT, *GIVEN_UP], routes)
    for name in ADDED:
        cluster.run("node", "lost", name)
    # These folders are of an earlier release. The second command cannot end, but sets the level.
    assert "weir upgrade finish" in cluster.run("recover", "--accept-loss", check=False).stderr
    cluster.run("upgrade", "finish", check=False)
    wait_until(lambda: "Reopened" in cluster.run("recover", "--accept-loss", check=False).stdout)
    assert cluster.patient().get("z") == b"new"
