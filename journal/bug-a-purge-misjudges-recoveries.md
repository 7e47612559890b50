# A purge missed a recovery, and took a join for one

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** A purge that began just after `weir recover` had reopened its first range exited with 0, though the recovery then brought a deleted value back. And a purge of an emptied range failed with a report of a recovery, when that range was joined to one that had been recovered long before.

**Cause.** The command looked for a leap above the highest epoch that the keys had at its first look. But all ranges of one plan get the same leap, and a join hands keys the epoch of the range below.

**Fix.** It fails on a leap above the highest epoch of the whole cluster at its first look, which any later plan has; on any leap of keys whose range has had no quorum since that look, which an earlier plan may name; and on a recovery order for any of the keys.

**What is left.** It still errs, on the safe side, if the keys are joined to a range that is recovered during the same purge, or to one recovered earlier before the purge has once seen them served.

**Test.** `RecoveryWatchTest`.
