# A purge missed a recovery, and took a join for one

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** A purge that began just after `weir recover` had reopened its first range exited with 0, though the recovery then brought a deleted value back. And a purge of an emptied range failed with a report of a recovery, when that range was joined to one that had been recovered long before.

**Cause.** The command looked for a leap above the highest epoch that the keys had at its first look. But all ranges of one plan get the same leap, and a join hands keys the epoch of the range below.

**Fix.** It fails on a leap above the highest epoch of the whole cluster at its first look, which any later plan has; on any leap of keys whose range has had no quorum since that look, which an earlier plan may name; and on a recovery order for any of the keys.

A developer (a model) later made each look that finds all the keys served count as the first. So they may also be joined to a range that is recovered during the purge.

**What is left.** It still errs, on the safe side, if no look finds the keys served between that recovery and their join. Such a recovery may have undone an earlier join of theirs, with the deletes since, and the two looks are the same in both cases. So no fix was tried: it would have to guess, or need ranges to keep a history of their recoveries.

**Test.** `RecoveryWatchTest`, whose `OpenBug` case shows what is left.
