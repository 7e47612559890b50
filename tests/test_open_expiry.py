"""Open bugs of expiry."""

import time

from open_bugs import open_bug, promise


@open_bug("each range of a snapshot has its own time", race=True)
def test_keys_with_one_deadline_vanish_together_from_a_read_across_ranges(cluster):
    client, keys = cluster.patient(), "abcd"
    for index, key in enumerate(keys):
        cluster.run("split", key)
        cluster.run("move", key, f"compute-{index % len(cluster.nodes('compute'))}")
    for _ in range(100):
        deadline = int(1000 * time.time()) + 30
        for key in keys:
            client.set(key, "v", pxat=deadline)
        while rows := client.execute_command("RANGE", "", ""):
            promise(len(rows) == 2 * len(keys), rows)
