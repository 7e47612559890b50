# A spent WATCH failed a posting that had a guard of its own

**Found by** an independent tester (a model), on the fix for [resent transactions](a-resent-exec-loses-its-watch.md). No release had it.

A watched `EXEC` got `BUSY`. The connection later sent the same commands with no `WATCH`, as `EXEC NX receipt`. The reply was nil although there was no receipt, so the payment counted as posted.

**Cause.** The kept watches went to any transaction with the same queued commands, whatever the conditions of its `EXEC`.

**Fix.** The conditions must be the same too. Those of an `EXEC` that was refused before it was read are not known, and match any.

The first fix compared `EXEC`'s raw words. Another independent tester (a model) resent a transaction with its conditions in another order, and it ran without its watches.
Now the parsed conditions are compared, in any order. A resend that adds or drops a condition still counts as another transaction.

**Cost.** A hash of the conditions for each watched transaction. It was not measured.

**Test.** `RefusedExec.KeepsItsWatchesForTheSameTransactionOnly`.
