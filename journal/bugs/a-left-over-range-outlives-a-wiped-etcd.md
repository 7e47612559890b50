# A range that 0.1.0 left behind is served if etcd has lost the reopened range's route

**Found by** an independent tester (a model), on the disaster procedures.

**How it showed.** A cluster with [two ranges for the same keys](a-left-over-range-outlives-the-upgrade.md) was upgraded, and etcd was wiped. While one or two nodes of the reopened range were late, the
left-over range answered with the old value. If they never returned, `weir recover --accept-loss` kept the old value, although the answering copy had the new one. With etcd's data kept, none of six orders of starting showed it.

**Cause.** Only the route in etcd told of 0.1.0's recovery. A copy of the reopened range shows its leap too, but was not believed, as a recovery that is half done looks the same.

**Fix.** A copy now reports its settled epoch: the last in which it has logged more than the two records that come before a recovery's split. The chart leaves a range out if such a copy has leapt over it, and has applied the leap.
A take-over that asks all nodes is barred by any copy that has applied the leap, and still has the keys at the end of its log. Nothing is freed on this evidence.

**Failed attempts.** First the chart went by the applied epoch of the best copy, and only where etcd had no route. A route that was restored from before the recovery then still led to the old value. It could also have
mistaken a copy that fell behind within a recovery's first records. Then the settled epoch was that of the applied log, and the tests still read the old value.

**What is left.** If no copy of the reopened range answers either, nothing that runs knows of the recovery. That is [open for every release](cut-off-nodes-serve-after-a-recovery.md).

**Cost.** One number for each copy in an inventory. A copy that fell behind within a recovery's first records may delay the reopening of the range above it, until it has caught up.

**Test.** `tests/test_left_over_range.py` with lost and with restored routes, `ARangeThatAnOldRecoveryLeftBehindIsBarredByOneCopyAlone` in `src/testing/sim/scenarios/given_up_test.cc`, and
`ACopyWithAllOfACommittedRecoveryNeedsNoRoute` in `src/control/view/cluster_view_test.cc`.
