# A transaction that was sent again after BUSY ran without its WATCH

**Found by** an independent tester (a model), on clients, as a lead. I showed it in a unit test only.

**Cause.** Any `EXEC` ended the watches, and the manual says to send again after `BUSY`. A program that repeated `MULTI` to `EXEC` then wrote a stale balance unguarded.

**Fix.** After `BUSY` or `UNKNOWN`, the connection keeps those watches for a transaction with the same steps. Keeping them for any transaction would give a pool's next borrower [a nil that it misreads](bug-a-refused-watch-swallows-a-payment.md).

**What is left.** A resend on another connection has no guard. Nor has one whose `WATCH` was refused too, and overlooked: that looks just like the next borrower's repeat, which must succeed.

**Cost.** Each watched transaction is encoded and hashed once more. That was not measured.

**Test.** `RefusedExec.KeepsItsWatchesForTheSameTransactionOnly`.
