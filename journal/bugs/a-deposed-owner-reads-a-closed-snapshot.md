# A deposed owner read a snapshot that had been closed

**Found by** the project's own recorded test of partitions, once, on a busy machine.

**How it showed.** While a partition split the cluster, `SNAPSHOT CLOSE` got `OK` on one node. A `RANGE … AT` that snapshot, sent 25 ms later to another, got rows and not `EXPIRED`.
The rows were the snapshot's own.

**Cause.** A page of a lasting snapshot never changes, so the owner read it without checking that it still was the owner. But whether the snapshot is open does change,
and a deposed owner still had the pin. The opposite answer, `EXPIRED`, was already confirmed first.

**Fix.** Such a page is confirmed by two replicas in the same round trip, like a read of the latest data.

**Failed attempts.** The first three forms of the test passed without the fix. The simulator's cuts go one way, so the old owner heard of its successor at once; the test now stalls that thread.

**Cost.** Pages of snapshots and dumps need the range's quorum, and one more small message to each replica.

**Test.** `ADeposedOwnerDoesNotReadASnapshotThatItsSuccessorHasClosed` in `src/testing/sim/scenarios/pins_test.cc` fails without the fix.
