# Replies renewed a write that its client had given up

**Found by** three independent testers (models), in five forms.

**How it showed.** With default settings, a write that was given up after 100 ms replaced a later, acknowledged one, or landed after a read that had missed it.

| The client | Rounds |
| --- | --- |
| Shares a connection that is never idle, with at most 12 commands waiting | 5 of 5, and 9 of 10 behind a slow owner |
| Has a write behind 16 MiB of replies, and its link is cut | 4 of 4, and 8 of 8 |
| Has a full receive buffer when its link is cut | 4 of 4 |
| Is behind a relay that reads replies and passes none on | 4 of 4 |
| Writes steadily, and meets one stall | No loss, but every later write waited 92 ms, in 8 of 8 |

**Cause.** The port guessed from a connection's history that it carried long work, and from TCP's acknowledgments that its client still heard replies. It then moved the due times of that connection's writes, and kept replies back to have some to send in a stall. Each guess was wrong for some client.

**Fix.** [Nothing moves a birth](../true-births.md). A connection is still taken for a load, but only so that it is slowed and not refused, and only by what waits on it at one time.

**Tests.** `Fence.NoReplyMovesTheBirthsOfAPipelineHoweverLong`, `Fence.AClientThatBeginsToReadItsRepliesMovesNoBirth`, `Fence.EachReplyToASteadyWriterLeavesAtOnceAfterAStall` and `PatienceTest.NorIsABusyConnectionWithFewWritesWaiting`.
