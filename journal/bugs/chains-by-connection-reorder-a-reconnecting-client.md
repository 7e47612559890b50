# Chains by connection reordered the writes of a client that reconnects

**Found by** an independent tester (a model), on the fix for [waiting loads](a-waiting-load-harms-other-clients.md). No release had it.

Clients with time-outs of 20 to 50 ms wrote rising numbers through one proxy lane, and reconnected after each time-out, while two nodes were killed and restarted.
In 4 runs of 6 an abandoned `SET` replaced a later, acknowledged one. Before that fix it did so in 0 of 5.

**Cause.** That fix gave each connection its own chain of writes for a group. The closed connection's write was still being retried, with a longer pause than the new connection's.
We had judged the lost order harmless, since the manual does not promise it.

**Fix.** A lane's connections share each chain again. Writes now pass a waiting load [only if they have other keys](a-waiting-load-harms-other-clients.md).

Two other ways were considered and not built.

- Stop retrying once the connection has gone. A write that is in doubt could still land late, and a client that only half closes would get `BUSY` at each fail-over.
- Give own chains only to loads. A connection turns out to be a load only after its first writes have joined the shared chain, and it cannot leave that while any of them is open.
  It would have to pause until they are answered, and a load that reconnects would still be reordered.

**Test.** `PatientPartyTest.AtAPortALaterConnectionsWriteDoesNotOvertakeIt`.
