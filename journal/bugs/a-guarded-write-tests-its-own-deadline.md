# A guarded transaction could test the deadline that it changes

**Found by** a tester (a model), among random guarded transactions that were sent twice.

**How it showed.** `PEXPIRE k 0 NX` and `PERSIST k` under `EXEC IFEQ k v` kept the value at the first arrival, and deleted it at the second.

**Cause.** A transaction that writes only its guard's key was allowed, since the same state gives the same result. But a guard names the value, and the deadline is state too.

**Fix.** If such a transaction has several writes and can change the value, none of them may have a condition on the deadline.

**Test.** `Guards.AValueMayNotDependOnADeadlineThatTheTransactionChanges`.
