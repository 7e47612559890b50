"""A feed is opened at a snapshot that had to wait out an outage."""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

import redis

from open_bugs import open_bug, promise


@open_bug("a snapshot is taken even if its range never heard that it is to keep its log", race=True)
def test_a_feed_begins_at_a_snapshot_that_waited_out_an_outage(cluster):
    def send(number):
        for name in ("memory-0", "memory-1"):
            cluster.kill(name, number)

    cluster.patient().set("key", "value")
    client = cluster.redis(socket_timeout=60)
    with ThreadPoolExecutor() as pool:
        send(signal.SIGSTOP)
        time.sleep(1.5)  # The outage must last longer than a read's patience.
        opening = pool.submit(client.execute_command, "SNAPSHOT", "OPEN", "", "", "TTL", 600)
        time.sleep(5)
        send(signal.SIGCONT)
    try:
        cluster.patient().execute_command("FEED", "OPEN", "", "", "AT", opening.result())
    except (redis.ResponseError, redis.ConnectionError) as error:
        promise(not str(error).startswith("EXPIRED"), error)
