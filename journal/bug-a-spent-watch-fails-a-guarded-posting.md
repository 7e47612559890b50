# A spent WATCH failed a posting that had a guard of its own

**Found by** an independent tester (a model), on the fix for [resent transactions](bug-a-resent-exec-loses-its-watch.md). No release had it.

A watched `EXEC` got `BUSY`. The connection later sent the same commands with no `WATCH`, as `EXEC NX receipt`. The reply was nil although there was no receipt, so the payment counted as posted.

**Cause.** The kept watches went to any transaction with the same queued commands, whatever the conditions of its `EXEC`.

**Fix.** The conditions must be the same too. Those of an `EXEC` that was refused before it was read are not known, and match any.

**Cost.** A hash of the conditions for each watched transaction. It was not measured.

**Test.** `RefusedExec.KeepsItsWatchesForTheSameTransactionOnly`.
