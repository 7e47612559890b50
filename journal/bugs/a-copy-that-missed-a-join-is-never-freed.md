# A copy that missed a join was never freed

**Found by** an independent tester (a model), on missed splits and joins. Release 0.1.2 has it too.

**How it shows.** A node is away while its range is joined. Its two peers are then drained and declared lost, and it returns. Its old copy stays, and a drain of the node says
that it is empty while the status keeps it `draining`. No old key came back, also after a split, restarts and a recovery.

**Cause**, by reading. The planner evicts no copy of a joined range, and a take-over buries an unsealed one only once it has heard all of its members.

That was half of it. A lane also began a take-over only on offers from most of the range's replicas, so none ever began.

**Fix.** One offer is enough if a later range has the first key, and the burial no longer waits for silent members. See [when a copy may be freed](../freeing-copies.md).

**Test.** `tests/test_missed_joins.py`, and `ACopyThatMissedAJoinIsFreedThoughItsPeersHaveLeft` in `src/testing/sim/scenarios/freeing_test.cc`.
