# A home expired another range's key

**Found by** two model testers, with right clocks and no fault.

**How it showed.** Two keys had one deadline, and a transaction of another home read one of them as it passed. In 7% to 32% of the `MGET`s, scans and snapshots at that time, that key was gone and its twin alive.
A `WATCH` across groups on a key that had expired unseen also failed its `EXEC`, 20 times of 20.

**Cause.** The home judged a part's deadlines by its own time, and delivered an erasure. The part's time did not move, so the twin lived on, and the erasure passed a reader's stop of that time. It also counted as a write, and ended the watch that the same command had begun.

**Fix.** [Only its own range's logged time ends a key](../expiry-across-groups.md).

**Tests.** `Intents.AKeyThatAnotherHomeReadsExpiresOnlyWithItsRangesTime`, `APartLogsADeadlineThatPassesBeforeTheDecisionThoughItsTimeIsStopped` and `AWatchOfAKeyThatHasExpiredUnseenHolds`.
