# `weir recover` dropped keys that the answering copy held

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** A node missed a split, and then the two others died. The first recovery reopened the lower range and asked for `weir node lost`
for the upper one. The second started that one empty. 500 of 1,000 keys were gone, although the surviving node had held them all.

**Cause.** The lower range kept the upper keys only if their nodes were already declared lost. Otherwise it was reopened with its narrow bounds, which cut them off.

**Fix.** A range whose copy is the only one with the keys above is not reopened until their nodes are back or declared lost. It then takes the keys back, and the report says so.
The same holds if the keys above have no route at all.

**Cost.** The lower range stays closed until the operator has decided about the upper one.

**Tests.** `LoneCopyTest` in `src/control/recovery/reopening_test.cc`. `test_a_survivor_from_before_a_split_leaves_the_upper_range_alone` had asked for the harmful first step, and now asks for the refusal.

**Since replaced** by [one rule for all recoveries](../recovery-by-founding.md), which draws on the latest copy of each key.
