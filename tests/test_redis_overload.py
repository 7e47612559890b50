"""Redis clients that send more than a node serves."""

import select
import time

from greedy import connections


def test_a_paced_client_that_asks_too_much_is_refused_and_catches_up(shared_cluster):
    # Each of these waits for the one before it, so no machine serves 20,000 a second.
    batch, batch_size, period_s = b"SET p v\nEXISTS p q\n" * 100, 200, 0.01
    with connections([shared_cluster.node("compute-0")["resp"]], 1) as [client]:
        began, sent_count, replies = time.monotonic(), 0, bytearray()
        while b"-BUSY commands arrive faster" not in replies or sent_count < 300 * batch_size or (
                sent_count - replies.count(b"\n") > batch_size / period_s):
            assert time.monotonic() < began + 60, "it stays over a second behind"
            client.sendall(batch)
            sent_count += batch_size
            due = began + sent_count / batch_size * period_s
            while select.select([client], [], [], max(0, due - time.monotonic()))[0]:
                assert (more := client.recv(1 << 20))
                replies += more
    assert shared_cluster.metrics("compute-0")['weir_resp_refused_total{reason="overload"}']
