"""Open bugs of expiry."""

import os
import signal
from unittest import mock

from open_bugs import open_bug, promise
from preload import preload


@open_bug("a node that starts with a wrong clock has seen no leap", race=True)
def test_two_nodes_that_start_with_wrong_clocks_expire_no_key(cluster, tmp_path):
    client = cluster.patient()
    client.set("k", "v", ex=3600)
    with mock.patch.dict(os.environ):
        preload("skewed_clock", tmp_path)
        for name in cluster.status()["ranges"][0]["replicas"][:2]:
            cluster.kill(name, signal.SIGTERM)
            cluster.start(name)
            cluster.wait_healthy()
    promise(client.ttl("k") != -2, "a key with an hour to live is gone")
