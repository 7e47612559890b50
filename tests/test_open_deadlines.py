"""A known issue of deadlines that are set by only two clocks."""

import os
import signal
from unittest import mock

import redis

from open_bugs import open_bug, promise
from preload import preload


@open_bug("of two clocks that disagree, a TTL counts from the later", race=True)
def test_a_wrong_clock_lengthens_no_life_while_a_replica_is_away(cluster, tmp_path):
    cluster.kill("memory-0", signal.SIGTERM)
    with mock.patch.dict(os.environ):
        preload("skewed_clock", tmp_path)
        cluster.start("memory-0")
    cluster.wait_healthy()
    cluster.kill("memory-2", signal.SIGTERM)
    try:
        cluster.redis().set("lock", "held", ex=600)
    except redis.ResponseError:
        return  # A refusal lengthens nothing.
    cluster.start("memory-2")
    cluster.wait_healthy()
    promise((life := cluster.patient().ttl("lock")) < 660, f"600 s have become {life}")
