# Weir's own retry pays twice after a recovery

**Found by** a model tester. It had been listed as a known issue that nobody had reproduced.

**How it showed.** A C++ client's transfer of 100 landed, and its reply was lost. Its home then lost that write with two disks, and was recovered through a compute node whose clock was two minutes behind. The client's retry got `OK`, and the payee, in another range, had 200.

**Cause.** A recovered range refused the writes whose numbers were below its new owner's wall clock. The retry's number was above that.

**Fix.** [A transaction names its home's recovery](../cut-transactions.md#applying-twice), and no clock takes part.

**Tests.** `CutTransfers.OneInDoubtIsNotAppliedAgainInTheGroupThatKeptIt`, whose client is a day ahead, and `TurnsTest.OnlyOneThatCannotHaveLandedGoesOnAfterItsHomesRecovery`.
