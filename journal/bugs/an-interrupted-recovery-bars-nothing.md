# A range that an interrupted recovery had founded did not bar the old one

**Found by** an independent tester (a model), who tried to break the fixes to recoveries.

**How it showed.** `weir recover` started a range empty, and the compute node died before the first commit. The planner later opened the new range, and writes were acknowledged.
When the given-up nodes returned while two new ones were away, old values were served, and a write to them vanished.

**Cause.** What ends the old range is the epoch of the join that a recovery logs. The founding fences make the copies before that, and an ordinary take-over of their empty log adds no join.

**Fix.** The new range's descriptor has that epoch from the start.

**Failed attempts.** None. The tester warned against adding the join at any take-over in a leapt epoch: a given-up log could then end the live range.

**Cost.** None.

**Test.** `ARangeThatIsFoundedAnewEndsTheOldOneFromTheStart` in `src/control/recovery/reopening_test.cc` fails without the fix. The tester's script, on real processes, showed the bug without it and not with it.
