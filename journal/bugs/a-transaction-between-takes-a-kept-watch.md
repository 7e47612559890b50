# Another transaction took the watches that were kept for a resend

**Found by** an independent tester (a model), on the fixes to clients.

**How it showed.** The only command of a watched transaction got `NOPERM`. The right came back, and the connection ran another transaction in that group. The first was then sent again, and overwrote a balance that had changed.
After a `BUSY` for lack of memory, a transaction that differed only in the refused command did the same.

**Cause.** [A resend is known by its steps](a-resent-exec-loses-its-watch.md), and those of refused commands were left out. So other transactions of the group passed for the resend, and used up or replaced its watches.

**Fix.** A command that gets `NOPERM` has been read, so its steps count. One that gets `BUSY` for lack of memory is skipped, and its arguments are hashed as they go by.
Only a transaction with the same commands and arguments ends the watches.

The first one that differs only in the skipped commands is guarded too, since its client may have made them smaller. It gets a copy of the watches, and ends only that.

**Not chosen.** To guard only the exact resend would run a smaller one unguarded. To guard every similar one would give a pooled connection's other users nil for as long as the watches are kept.

**Cost.** Each queued command is hashed, which was not measured.

**Tests.** `Revocation.LeavesAWatchToTheResendAndNotToATransactionBetween`, `RefusedExec.KeepsThemThroughOtherCommandsIfNoneOfItsOwnWasRead` and `RefusedExec.KeepsThemThroughOneThatDiffersOnlyInWhatWasNotRead`.
