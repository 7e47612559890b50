# While etcd and a copy were away, one write stopped its range's scans

**Found by** an independent tester (a model), on the core. After one `SET` had got `UNKNOWN`, reads of that key and all scans of the range got `BUSY` until etcd was back. No answer was wrong.

**Cause.** The write lay uncommitted in the log. Its node had given it up, and so no longer extended its deadline at the owner.
The owner could not tell that from a fence, after which no read may miss a write that can still commit.

**Fix.** The owner's rule stays. The sender goes on extending the deadline for as long as its lease period lasts and the owner says that it has an uncommitted write of that period.
That question and its answer are hints in `wire::Extend`. An extension says only what is true, that the sender has not been fenced, so a fence stops the reads as before.

Putting off only the scans that cover the key was not built. It would have left `SCAN`, `DBSIZE` and the key's own reads stopped.

**Cost.** One small call every 20 ms from each lane with such a write to its owner, and for 5 s more if that falls silent.

**Replaced in 0.5.0.** [The rule for late writes](../late-writes.md) has no extensions, so this fix is gone. Reads of other keys, and scans that do not cover the key, now go on whatever becomes of the sender.
The key's own reads wait, and so do `SCAN` and `DBSIZE` where they cover it. The new promise demands that: a client may give up on a write although its node is well, and a logged write cannot be withdrawn.

**Tests.** `OverdueCommits` in `src/testing/sim/scenarios/overdue_commits_test.cc`.
