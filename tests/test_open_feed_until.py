"""A C++ reader of the feed gives an `until` that its cursor has passed."""

import subprocess

from cpp_program import build
from open_bugs import open_bug, promise
from waiting import wait_until


@open_bug("no owner can order the streams of a range that was split off and joined again")
def test_a_read_past_its_until_gives_no_change_of_a_range_that_is_gone(cluster, tmp_path):
    client = cluster.patient()
    until = client.execute_command("FEED", "OPEN", "x", "")
    client.set("x", "1")
    cluster.run("split", "m")
    client.set("x", "2")
    cursor = client.execute_command("FEED", "OPEN", "x", "")
    client.delete("x")
    wait_until(lambda: len(cluster.status()["ranges"]) == 1)
    count = int(subprocess.check_output(
        [build("read_until", tmp_path), cluster.status()["cluster_id"],
         cluster.node("compute-0")["address"], cursor, until], timeout=60))
    promise(count == 0, "the read gave a change from after `until`")
