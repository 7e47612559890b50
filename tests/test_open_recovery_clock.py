"""The open bug of `weir recover --accept-loss` under a wrong clock."""

import os
from unittest import mock

from open_bugs import open_bug, promise
from preload import preload
from test_stale_recoveries import recover_around_a_wiped_etcd


@open_bug("only the clock orders a recovery after one that etcd forgot and whose nodes are away")
def test_a_recovery_by_a_slow_clock_is_not_undone_by_a_forgotten_one(new_cluster, tmp_path):
    with mock.patch.dict(os.environ, WEIR_TEST_CLOCK_SHIFT="-3600"):
        value = recover_around_a_wiped_etcd(new_cluster, lambda: preload("skewed_clock", tmp_path))
    promise(value == b"new", "the nodes of the earlier recovery brought back their data")
