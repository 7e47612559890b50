"""Open bugs in which one node's pause causes an UNKNOWN."""

import select
import time

from open_bugs import open_bug, promise
from recorded.history import FENCE_S
from recorded.recorder import encode
from test_fencing import connect, frozen, reply_to, write
from waiting import wait_until


@open_bug("a fence leaves a DELRANGE half done", race=True)
def test_a_delrange_that_a_pause_interrupts_gets_busy_or_its_result(new_cluster):
    cluster, keys = new_cluster, [f"key{number:02}" for number in range(30)]
    cluster.up(verb_latency="2ms")
    cluster.run("split", keys[0], *(f"--and={key}" for key in keys[1:]))
    other = cluster.patient(1)
    with connect(cluster) as client:
        write(client, keys[0].encode(), b"v")
        client.sendall(encode((b"DELRANGE", b"key", b"kez")))
        wait_until(lambda: other.get(keys[0]) is None or select.select([client], [], [], 0)[0],
                   pause=0.001)
        with frozen(cluster):
            time.sleep(FENCE_S)
        reply = reply_to(client)
    promise(reply.startswith("+OK" if other.get(keys[0]) is None else "-BUSY"), reply)
