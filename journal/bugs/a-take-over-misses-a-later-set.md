# A take-over never asked the replica set by which the status judged its range

**Found by** the simulator, in seed 30065187 of 76fbfdb.

**How it showed.** A range moved from nodes 0, 1 and 2 to 0, 2 and 3. Then 0 went back to a disk from before the move, and 1 and 2 lost data. The range had no owner for 51 s, and
`recover --accept-loss` found nothing closed. The range above it waited for that one.

**Cause.** The status asks all nodes, saw node 3's log, and rightly found that set to have lost only one copy. The take-overs had begun with the old set, and no log or tombstone there named node 3.
Offers kept them running, a running one ignores the set in a later request, and the planner leaves a range alone while a lane is taking it.

**Fix.** A take-over that has found nothing to adopt for about a quarter of a second asks all memory nodes, once, for a later log of its range. Its next attempts fence those that have one. The rule for adopting is unchanged.

**Failed attempts.** Taking up the set of a later request was the first idea. It would have mended the seed and not a real cluster, whose planner sends no such request.

**Cost.** While a range is closed, each lane that tries for it asks every memory node for an inventory once in 5 s. A lane's ranges share these calls.

**Test.** `Scenario.ATakeOverFindsALaterReplicaSetThatNoneOfItsReplicasNames` in `src/testing/sim/scenarios/stays_open_test.cc`.
