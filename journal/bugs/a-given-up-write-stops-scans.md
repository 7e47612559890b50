# While etcd and a copy were away, one write stopped its range's scans

**Found by** an independent tester (a model), on the core. After one `SET` had got `UNKNOWN`, reads of that key and all scans of the range got `BUSY` until etcd was back. No answer was wrong.

**Cause.** The write lay uncommitted in the log. Its node had given it up, and so no longer extended its deadline at the owner.
The owner could not tell that from a fence, after which no read may miss a write that can still commit.

**Fix.** The owner's rule stays. The sender goes on extending the deadline for as long as its lease period lasts and the owner says that it has an uncommitted write of that period.
That question and its answer are hints in `wire::Extend`. An extension says only what is true, that the sender has not been fenced, so a fence stops the reads as before.

Putting off only the scans that cover the key was not built. It would have left `SCAN`, `DBSIZE` and the key's own reads stopped.

**Cost.** One small call every 20 ms from each lane with such a write to its owner, and for 5 s more if that falls silent.

**What is left.** The reads still wait if the sender is fenced, stops or restarts, as the promise demands. They also wait if it has not heard from the owner for 5 s, or if either runs 0.4.0.

**Tests.** `GivenUpWrite` in `src/client/writes/given_up_test.cc`, and `FencedWrites.TheSenderIsToldUntilItsWriteCommits`.
