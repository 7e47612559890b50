# One short stall refused a steady writer for minutes

**Found by** an independent tester (a model), on leases.

**How it showed.** A client sent ten `SET`s of 1,300 bytes a second, without waiting for replies. After one stall of 120 ms, all got `BUSY` for the remaining 39 s of the run.

**Cause.** Packets that were seven eighths full [counted as a backlog](old-input-passes-for-new.md). Only a pause of 250 ms, or 16 MiB, then ended the search for old input.

**Fix.** TCP cuts a backlog where a packet or a buffer ends, whatever the commands are. A client that has caught up stops where a command ends. So the search also ends after eight rounds in a row
whose input ends with a line, leaves nothing unread, and is no multiple of a packet or a page.

**Not chosen.** A bound in time would let the rest of a backlog land on any link that is slow enough.

**What remains.** A client whose commands each fill their packets exactly, and that never pauses, still looks like a backlog, and is refused for up to 16 MiB.
The node cannot tell them apart: a backlog of those commands on a slow link gives it the same bytes, in the same packets, at the same times. Any rule that served the first sooner would let old writes of the second land.
A test that is expected to fail shows it. The client can pause for 250 ms, or connect anew.

**Cost.** None was measured. It is still an inference: a relay that trickles old input out in whole commands passes for a client that has caught up, as it already did with small commands.

**Tests.** `src/proxy/resp/connection/fence_test.cc`.

## Under the rule for late writes

That client's input still counts as old for up to 16 MiB. But [old writes are now passed on](../births.md), and get `BUSY` only if others may have used their keys since the fence. On a lane that is busy with other keys, most still do after some seconds. The test is now an ordinary one.
