# Another transaction took the watches that were kept for a resend (partly open)

**Found by** an independent tester (a model), on the fixes to clients.

**How it showed.** The only command of a watched transaction got `NOPERM`. The right came back, and the connection ran another transaction in that group. The first was then sent again, and overwrote a balance that had changed.

**Cause.** [A resend is known by its steps](bug-a-resent-exec-loses-its-watch.md), and those of refused commands were left out. With none left, every transaction of the group passed for the resend, and used up or replaced its watches.

**Fix.** A command that gets `NOPERM` has been read, so its steps now count, and the resend must have exactly the same. A command that gets `BUSY` for lack of memory is skipped unread. There the names of all commands must match too, in their order.

**What is left.** After such a `BUSY`, a transaction of the group that differs only in what was not read still takes the watches. Hashing the bytes as they are skipped would tell the two apart. That has not been tried.

**Cost.** The name of each queued command is hashed, which was not measured.

**Tests.** `Revocation.LeavesAWatchToTheResendAndNotToATransactionBetween` and `RefusedExec.KeepsThemThroughOtherCommandsIfNoneOfItsOwnWasRead`. `RefusedExec.OpenBugKeepsThemThroughOneThatDiffersOnlyInWhatWasNotRead` shows what is left.
