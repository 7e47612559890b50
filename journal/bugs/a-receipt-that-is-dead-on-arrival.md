# A guarded user's receipt could be dead on arrival

**Found by** two testers (models), independently.

**How it showed.** A guarded user sent `SET receipt 1 PXAT` with a time in seconds, or `EXPIRE receipt 0`, under `EXEC NX receipt`. The transaction was allowed, its receipt never existed, and each resend paid again.

**Cause.** The rule looked only at the steps that change a key's value, and passed over deadlines.

**Fix.** An `NX` counts as spent only if no step gives its key a deadline that has passed. The user gets `NOPERM`.

| Option | Why, or why not |
| --- | --- |
| Refuse all absolute deadlines on a receipt | It needs no clock, but breaks programs that use `EXAT` rightly. |
| Fail the transaction where the owner evaluates it, by the cluster's time | Exact, but it needs a new kind of failure in the stored outcomes, which released clients cannot read, and the owner does not know the user of a write that a proxy forwards. |
| Compare with the wall clock of the node that checks the rule | Chosen. A clock that is ahead only refuses. One that is behind by some time lets pass a receipt that has been dead for less than that time, so the two common slips, which give dates in 1970, are always caught. |

**Test.** `Guards.AReceiptMustOutliveItsTransaction`.
