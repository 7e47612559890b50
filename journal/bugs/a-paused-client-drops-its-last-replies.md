# A client that pauses through a planned stop drops its last replies (open)

**Found by** a reviewer (a model), who asked whether closing a connection after a quiet second can lose a reply.

**How it shows.** ioredis sends `SET NX`, and its process stands still for some seconds, in which the node stops and starts. If it then sends two more commands before it reads, the second
send fails with `EPIPE`. It drops what is in its socket and sends the `SET NX` again, which is told that it lost. With no or one further command it got its `OK`.

**Cause.** The node closes once the client's kernel has acknowledged every reply and a second has passed. The reply is delivered: on Linux a program can read it even after the reset. But TCP does not say
whether it was read, and a node that has ended cannot keep later sends from failing. The second write is [the client's own resend](an-abandoned-write-lands-late.md).

**No full fix is possible.** A pool's idle connection, which has read all and never closes, looks the same as a paused client's. So a stop that is to end must give up on both after some time.

**Considered, on paper.** Waiting the stop's whole 8 s would cover longer pauses, though not all. Every stop of a node with a pooled client, such as redis-py, would then take that long.

**Tests.** `tests/test_open_clients.py`, expected to fail. `test_a_reply_that_is_read_only_after_the_stop_is_still_there` shows that the node's part holds.
