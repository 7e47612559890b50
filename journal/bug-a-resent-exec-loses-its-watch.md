# A transaction that was sent again after BUSY ran without its WATCH

**Found by** an independent tester (a model), on clients, as a lead. A process test then showed it, by freezing the node between `WATCH` and `EXEC`.

**Cause.** Any `EXEC` ended the watches, and the manual says to send again after `BUSY`. A program that repeated `MULTI` to `EXEC` then wrote a stale balance unguarded.

**Fix.** After `BUSY` or `UNKNOWN`, the connection keeps those watches for a transaction with the same steps. Keeping them for any transaction would give a pool's next borrower [a nil that it misreads](bug-a-refused-watch-swallows-a-payment.md).

A review of the first version found that it missed an `EXEC` which is refused before it has been read whole, and that a closed connection kept those watches.

**What is left.** Only the last watched transaction of a connection is remembered. A resend on another connection has no guard. Nor has one whose `WATCH` was refused too, and overlooked: that looks just like the next borrower's repeat, which must succeed.
An independent tester (a model), on this fix, showed one more: a queued command gets `BUSY` before it is read, and the `EXECABORT` ends the watches, as in Redis. The resend cannot be recognised, since one of its commands was never seen.
The manual could be read as allowing a resend from `MULTI` there, and now says to begin at `WATCH`.

**Cost.** Each watched transaction is encoded and hashed once more. That was not measured. The connection holds its last watches until the next ones.

**Test.** `RefusedExec.KeepsItsWatchesForTheSameTransactionOnly`.
