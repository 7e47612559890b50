# A busy lock went only to transactions that were then refused

**Found by** a model tester, with 300 Redis connections that each sent `INCR counter` and a `SET` of another group.

**How it showed.** None succeeded after the first second, while 20 connections had 240 to 600 a second. The counter stayed exact.

**Cause.** The lock went to the oldest waiter, which was always overdue, and others had used its key since. It took the lock, logged its intent, and was refused at its home. So a refusal held the lock for as long as a success, and the queue never got shorter.

**Fix.** A Prepare says how soon it is due. One that has to wait is refused as overtaken, without a lock, if others have used its keys since that time. While 16 or more wait in the range, that time is moved forward by a margin. The home still judges, so the rule for late writes does not rest on this guess.

The margin is an eighth of the lease and one commit. It must be generous, because in an overload the waiter that gets the lock always has just the margin left.
At first it applied without a crowd too. The simulator then found a healthy cluster refusing a transaction that was not yet due, in 1 of 2,000 seeds.
Counting a Prepare as a use only once it has its lock would not do: the holder before an overdue waiter has still used the key.

**Cost.** A transaction that waits in such a crowd is refused after about five sixths of the time that it had.

**Test.** `Intents.ALockGoesOnlyToThoseThatCanStillBeDecided`.
