# A range whose first key a rival recovery has reopened is dropped whole

**Found by** an independent tester (a model), on the fixes of recoveries. 0.4.0 does the same.

**How it showed.** One history had reopened all keys, and the planner had joined them into one range. The other had reopened only the keys below `m`. After a merge, `z` went back to its value from before both recoveries, under a healthy status (2 of 2 runs).
With the first history served, the keys from `m` on closed until a loss was accepted (3 of 3). Without the join, `z` was kept.

**Cause.** A log is barred as a whole once a later range has its first key. The [split of reopened keys](two-owners-after-a-merge-of-histories.md) covers only later keys.

**Failed attempt.** A developer (a model) let a reopened range bar a log only if it reaches that log's end. The owner then split off the keys above it first.
At first the bar fell before the split had been applied, and the upper part never came to be. With the bar held back, the scenario kept `z`. But two of the 46 scenarios on recoveries failed:

- A recovery had reopened all keys, the new range had split, and its upper part's nodes were away. The log that it gave up was served again, and a read gave an overwritten value.
- The source of a recovery in two steps was no longer freed (`ARecoveryThatStopsHalfwayLeavesItsSourceWhole`).

The first is the obstacle. In both cases the nodes that answer show a reopened range that ends inside the old log. Nothing on them says how far the recovery reached. A fix would have to store that, which takes a new level.

**Since 0.5.** By [the rule of histories](../histories.md), histories are never merged. `ItMergesNeitherClustersNorHistories` and `tests/test_rival_histories.py` test the refusal.
