# A wait for a lock counted as holding it

**Found by** the nodes' counters, in the case of [300 clients on one counter](a-lock-goes-to-the-overdue.md), which kept only half of its peak. For 597 transactions that were decided, 176 locks were given up.

**Cause.** A home gives a lock up if somebody waits for it and the transaction has taken 20 ms. That time ran from the Prepare. In a crowd each Prepare waits for 60 ms, so every transaction was slow as soon as it had its lock.
One that was asked about while it waited for the witnesses lost the lock, and went to the back.

**Fix.** The time runs from the vote for that lock.

**What it gains.** These are transactions a second with `--verb-latency 1ms`, in three runs each, on four cores of a busy machine.

| Connections | Before | After |
| --- | --- | --- |
| 3 | 264, 312, 261 | 293, 228, 274 |
| 300 | 149, 146, 134 | 165, 170, 152 |

**So about 60% of the peak is kept, and the goal of 80% is missed.** The lock no longer stands idle or goes to waste, but each holder takes longer: 3.4 ms from its intent to its decision, against 2.5, and 2.0 from there to the close, against 1.9. The mean leaves out stalls of over 100 ms.
The refusals, 3,500 a second, keep the lanes half busy, and a busy lane asks the witnesses less often. A fifth of the nodes' CPU goes into looking through the waiters again after each refusal.

**Test.** `Intents.OneThatHasWaitedLongForALockDoesNotGiveItUpAsSlow`.
`Intents.ALockGoesOnlyToThoseThatCanStillBeDecided` also counted those that succeeded after the crowd had stopped. Nearly all that wait now do, which hid the ratio that it tests. It now counts only while the crowd lasts, and asks for four times as many in five times as long, where it asked for three.
