# The tombstone of a join freed the last copy of its keys

**Found by** an independent tester (a model), on the disaster procedures.

**How it showed.** A node missed a join, and then all copies of the joined range were lost. The node came back with both ranges as they had been. A peer still had the upper range's
tombstone, so that copy was freed at once. On real processes, `weir recover --accept-loss` then reopened the lower range without the upper keys, and did not say so.

**Cause.** A final tombstone was taken for proof that no copy is needed. It only proves that the join once committed. The other way to a burial asked an owner, but for the first key alone.
And the word went to every node, so a frozen one could act on it at any later time.

**Fix.** A copy is freed only if owners have just confirmed that other ranges serve all of its keys, and only on nodes that answer just then. The owner that completes a join tells only the copies that hold the seal.
A tombstone still ends a take-over. The copies that stay are marked as having lost writes, so the status shows the range closed, and a recovery ignores the tombstone. That recovery waits until
all silent memory nodes are back or declared lost, as the keys may have been split off again to any of them. Inventories now list final tombstones for this.

**Not chosen.** To keep the take-over running until the owners have answered. Requests for those keys wait on a lane that claims the range, instead of being sent on.

**Cost.** A left-over copy stays for as long as any of its keys is not served. Freeing one takes a call to each of their owners, and one to every memory node.

**What it missed.** A sealed copy was still freed if the range below had split at the same key again, even if that upper part was lost. [One rule for all freeing](../freeing-copies.md) has closed that.

**Tests.** `ACopyThatMissedAJoinIsKeptWhileTheJoinedRangeIsLost` and `ACopyThatMissedAJoinIsFreedOnceAllItsKeysAreServed` in `src/testing/sim/scenarios/missed_joins_test.cc`,
`ARangeThatATombstoneShowsJoinedWaitsForSilentNodes` in `src/control/recovery/missed_joins_test.cc`, and `test_the_last_copy_of_a_joined_range_is_kept_for_the_recovery` in `tests/test_missed_joins.py`.
