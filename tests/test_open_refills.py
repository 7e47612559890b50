"""A known issue of copies that are filled anew."""

import itertools
import shutil
import signal
import time
from threading import Event

from background import in_background
from open_bugs import open_bug, promise
from waiting import wait_until


@open_bug("each new owner waits half a second before it fills an empty member", race=True)
def test_an_empty_copy_is_refilled_while_its_range_keeps_changing_owner(cluster):
    def keep_moving():
        for node in itertools.cycle(["compute-0", "compute-1"]):
            if stop.wait(0.05):
                return
            cluster.run("move", "key", node, check=False)

    def is_filled():
        return "memory-0" in cluster.status()["ranges"][0]["caught_up"]

    stop = Event()
    cluster.patient().set("key", "value")
    cluster.kill("memory-0", signal.SIGTERM)
    shutil.rmtree(cluster.node("memory-0")["data_dir"])
    with in_background([keep_moving], stop):
        cluster.start("memory-0")
        end = time.monotonic() + 5
        outcome = wait_until(lambda: is_filled() or time.monotonic() > end and "empty")
    promise(outcome != "empty", "one row was not copied in five seconds")
