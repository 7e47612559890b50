"""Open bugs that clients meet."""

import time
from concurrent.futures import ThreadPoolExecutor

from greedy import ask, command, connections
from open_bugs import open_bug, promise
from waiting import wait_until


@open_bug("a Redis client that sends too fast falls behind, and gets no BUSY", race=True)
def test_a_paced_client_that_asks_too_much_is_answered_within_a_second(shared_cluster):
    # Each of these waits for the one before it, so no machine serves 100,000 a second.
    batch = b"SET p v\nEXISTS p q\n" * 500
    with connections([shared_cluster.node("compute-0")["resp"]], 1) as [client]:
        began, reply_count = time.monotonic(), 0
        for number in range(1, 51):
            client.sendall(batch)
            time.sleep(max(0, began + number / 100 - time.monotonic()))
        while reply_count < 50_000 and time.monotonic() < began + 1.5:
            reply_count += client.recv(1 << 20).count(b"\n")
    promise(reply_count == 50_000, f"{reply_count} of 50,000 commands were answered")


@open_bug("a DEL of very many keys holds up other writes", race=True)
def test_no_write_waits_50_ms_beside_a_del_of_130000_keys(new_cluster):
    new_cluster.up(pool_size="256MiB", memtable_size="16MiB")
    bystander, waits = new_cluster.patient(1), [0]
    delete = command("DEL", *(f"{{trip}}{number:06}" for number in range(130_000)))
    assert bystander.set("{trip}other", "v")
    with connections([new_cluster.node("compute-0")["resp"]], 1) as [deleter], \
            ThreadPoolExecutor(1) as pool:
        deleted = pool.submit(wait_until, lambda: ask(deleter, delete) == b":0\r\n")
        while not deleted.done():
            began = time.monotonic()
            bystander.set("{trip}other", "v")
            waits.append(time.monotonic() - began)
    assert deleted.result()
    promise(max(waits) <= 0.05, f"a SET waited {max(waits):.3f} s")
