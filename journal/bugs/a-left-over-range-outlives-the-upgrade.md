# A range that 0.1.0 left behind is served after the upgrade, and a recovery keeps it

**Found by** an independent tester (a model), who tried to break the fixes to recoveries.

**How it showed.** A cluster had [two ranges with the same keys](an-old-recovery-leaves-two-ranges.md), and was upgraded. While one node of the reopened range was late, the left-over range
answered with old values, and acknowledged a write that vanished later. If two nodes never returned, `weir recover --accept-loss` cut the upper keys off the live copy, and the old values stayed for good.

**Cause.** Only a take-over of the reopened range logged the missing join. Until then the owners and the chart looked at `joined` alone, although the route in etcd covered the keys in an epoch beyond a leap.

**Fix.** `HasLeaptOver`: a route that was served beyond a leap, without a join, bars any other range that starts within it and is from before that leap. The chart leaves such a range out, if a copy of the
reopened one has applied that leap too. Nothing is freed on this evidence. That still takes the logged join, confirmed by its owner.

**Failed attempts.** The first version let the chart go by a copy's log alone. It passed the process tests and 10,000 seeds, and was dropped on reading: a recovery that is half done has leapt too, and its copy from before
a split may not have logged the split that leaves the live upper range alone.

**Cost.** The keys are closed until the reopened range has an owner. The rule needs that range's route: if etcd has lost its data as well before the first take-over, the left-over range may still be served or kept. See [the sequel](a-left-over-range-outlives-a-wiped-etcd.md).

**Test.** `tests/test_left_over_range.py`, on folders that 0.1.0 wrote; `ARangeThatAnOldRecoveryLeftBehindIsBarredByTheRouteAlone` in `src/testing/sim/scenarios/given_up_test.cc`; and
`ARangeIsObsoleteOnceAnotherWasServedWithItsKeysBeyondALeap` in `src/control/view/cluster_view_test.cc`.
