"""A range has as many open snapshots as it takes."""

import re

import pytest

from waiting import wait_until


@pytest.mark.long_lease
def test_the_status_names_a_snapshot_to_close_when_a_range_has_too_many(cluster):
    def named():
        return re.search(r"SNAPSHOT CLOSE ([\w-]+)", str(cluster.status()["problems"]))

    def open_more():
        pipe = cluster.redis(socket_timeout=60).pipeline(transaction=False)
        for _ in range(100):
            pipe.execute_command("SNAPSHOT", "OPEN", "", "", "TTL", 3600)
        pipe.execute(raise_on_error=False)
        return named()

    client = cluster.patient()
    client.set("key", "value")
    client.execute_command("SNAPSHOT", "CLOSE", wait_until(open_more)[1])
    wait_until(lambda: not named())
    assert client.execute_command("SNAPSHOT", "OPEN", "", "")
