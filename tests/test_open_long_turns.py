"""A known issue of commands that keep a lane busy for a lease period."""

from contextlib import ExitStack

from open_bugs import open_bug, promise
from recorded.recorder import encode
from test_fencing import connect, reply_to


@open_bug("large commands fence their own node", race=True)
def test_large_deletes_do_not_cost_a_node_its_lease(new_cluster):
    new_cluster.up(compute_lanes=1)
    command = encode((b"DEL", *(b"{g}%x" % (i * 2654435761 % 2**32) for i in range(131_000))))
    for _ in range(4):
        with ExitStack() as stack:
            clients = [stack.enter_context(connect(new_cluster)) for _ in range(3)]
            for client in clients:
                client.sendall(command)
            replies = [reply_to(client) for client in clients]
        promise(not any("lease" in reply for reply in replies), replies)
