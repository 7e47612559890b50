# A new compute node was its own witness for 2 s

**Found by** an independent tester (a model), on the core.

**How it showed.** A node started while it was cut off from the others. A client gave up on it and wrote elsewhere. After the heal the first write landed on top, in 10 runs of 10.

**Cause.** To spare its first clients a `BUSY`, a new process confirmed its own lease for 2 s, and the first real answers continued that term.

**Fix.** The shortcut is deleted.

**Cost.** A connection that was made over 45 ms before the node's first lease gets `BUSY` for its first writes.

**Test.** `ANewProcessHasNoTermUntilItsWitnessesAnswer` in `src/protocol/lease/lease_periods_test.cc`, which fails without the fix.
