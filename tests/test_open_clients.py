"""Open bugs that clients meet."""

import signal
import socket
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from greedy import ask, command, connections
from open_bugs import open_bug, promise
from waiting import wait_until


@open_bug("a write that the network delays can overwrite its client's later write")
def test_a_write_on_a_closed_connection_never_lands_after_a_later_one(shared_cluster):
    client = shared_cluster.patient()
    with socket.create_server(("127.0.0.1", 0)) as proxy:
        with socket.create_connection(proxy.getsockname()) as abandoned:
            abandoned.sendall(command("SET", "state", "open"))
        with proxy.accept()[0] as accepted, accepted.makefile("rb") as stream:
            delayed = stream.read()
    assert client.set("state", "paid")

    def deliver():
        with connections([shared_cluster.node("compute-0")["resp"]], 1) as [upstream]:
            return not ask(upstream, delayed).startswith(b"-BUSY")

    wait_until(deliver)
    promise(client.get("state") == b"paid", "the abandoned write landed last")


@open_bug("a client that stands still through a planned stop drops a reply, and resends", race=True)
def test_a_client_that_pauses_through_a_stop_learns_that_its_write_won(cluster):
    words = ["node", Path(__file__).parent / "node/paused.js", cluster.node("compute-0")["resp"]]
    with subprocess.Popen(words, text=True, stdin=subprocess.PIPE,
                          stdout=subprocess.PIPE) as client:
        assert client.stdout.readline() == "sent\n"
        cluster.kill("compute-0", signal.SIGTERM)
        cluster.start("compute-0")
        assert cluster.patient().set("other", "v")
        result = client.communicate(timeout=60)[0]
    promise(result != "null\n", "the only SET NX of its key was told that it lost")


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
