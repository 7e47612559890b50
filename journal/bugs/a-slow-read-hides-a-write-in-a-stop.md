# In a planned stop, a slow read kept back the reply to a write

**Found by** an independent tester (a model), on the clients.

**How it showed.** A client pipelined `SNAPSHOT OPEN` and `SET`, and read all the time. One owner was far away, so the `OPEN` kept trying. The node stopped after 8 s with no reply to either, and the write had landed.

**Cause.** Replies leave in order. The stop's 8 s were chosen to outlast any write, but a read may try for 10 s, or page on for longer.

**Fix.** After 5 s of a stop, each read that is still under way gets `BUSY`, and its answer is dropped when it comes.

**Cost.** A read that would have ended between 5 and 8 s into a stop is refused.

**Test.** `StopTest.ASlowReadDoesNotKeepBackTheReplyToALaterWrite`, which failed without the fix.
