# Old input passed for new after a fence

**Found by** two independent testers (models), in three ways: one worked on the core, and one checked a record of requests. Each time a write that was sent to a frozen
or cut-off node overwrote a newer, acknowledged one.

| How it showed | Cause |
| --- | --- |
| After a partition, on 21 of 112 pipelining connections | A write that was buffered before the cut began the search for the end of old input. Nothing arrived, as the client's TCP was backing off, and that counted as a pause. |
| After a freeze, at 20 or 40 Mbit/s, every time | The search ended after eight rounds, or in a gap between TCP's bursts. |
| After a freeze, on 12 to 30 of 800 connections with 200 KB each | The node's own window was shut with under 16 KiB unread, so the client could not send. |

All three take a client's silence to mean that it has nothing queued.

**Fix.** Silence counts only if the kernel agrees. Data must have arrived in the new term. Nothing may be unread at either end of the round. And after full packets,
which a sender with a backlog sends, the pause must last 250 ms.

**Failed attempt.** We believed the first tester's cause for the slow link, and only kept full packets from ending the search after eight rounds. The script still failed 5 of 5. We infer that
the sender's bursts of 64 KiB, 26 ms apart, passed for pauses. The long pause mended it.

**Cost.** A connection that sent during a freeze may get `BUSY` twice, where it was once. After large writes the first `BUSY` comes 250 ms later. A client that sends only full packets and
never pauses is refused for up to 16 MiB.

**What remains.** It is still an inference. A proxy that holds old bytes for longer than the pause, or repeated loss, looks like a client that sends anew; see
[the abandoned write](an-abandoned-write-lands-late.md).

**Tests.** `src/proxy/resp/connection/fence_test.cc`. The tests of buffered input and of a slow link failed without the fix. That of a shut window was written with it. The three scripts showed the bug before, and do not now.
