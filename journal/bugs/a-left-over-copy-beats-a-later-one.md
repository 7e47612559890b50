# A recovery preferred a copy from before a join to a later one

**Found by** an independent tester (a model), on the disaster procedures. The three forms below were then found by reading, and shown in the plan's tests only.

**How it showed.** The recovery went further back than it had to.

| The later copy | What the plan did | Fix |
| --- | --- | --- |
| Has logged the join, and not applied it | Cut the joined keys off, and reopened the left-over range | The range keeps those keys. A join record holds all the rows of the sealed range. |
| Is from after the join and before a later split, whose upper part is lost | Let the lost range yield to the left-over one | A closed range is obsolete if any sound copy has its first key by a later join. The keys are then founded from that copy. |
| Is on a former member | Reopened the range from an older copy on a member, unless the former one was chosen as a new member | The node with the best copy is always one of the replicas. |

**Cause.** Copies were compared only with those of the range just below, by what they had applied, and only members were sure to be asked.

**Cost.** In the third form the new replicas may share a zone until the planner moves one.

**Tests.** The three `…Outweighs…` tests in `src/control/recovery/missed_joins_test.cc`.

**Since replaced** by [one rule for all recoveries](../recovery-by-founding.md), which draws on the latest copy of each key.
