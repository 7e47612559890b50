# In a cluster that was ever recovered, one node's failure gives `UNKNOWN`

**Found by** a model tester, in the fix that has [a transaction name its home's recovery](../cut-transactions.md#applying-twice).

**How it showed.** Long after a recovery, `MSET`s through a proxy got `UNKNOWN` when one compute node was paused.

**Cause.** A client named recovery 0 for each range that had not yet corrected it. If that attempt went to the failed owner it was in doubt, and so could not take the right number.

**Fix.** Until an attempt may have landed, the client names the number in its route's epoch, unless it was told a higher one.

**Test.** `TurnsTest.OneInDoubtOutlastsARecoveryFromBeforeItsRoute`.
