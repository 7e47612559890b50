# The planner closed ranges for reads while etcd and a copy were away

**Found by** an independent tester (a model), on the fixes to the core. etcd and one memory node died, and clients only read.
The planner split the range that the reads made hot, and every `GET` then got `BUSY`. Just after a compute node had joined, its moves closed 8 of 24 ranges.

**Cause.** A commit on two copies now needs etcd, but the planner still took a quorum as enough. A move fences the healthy owner, and neither it nor a split can then finish.

**Fix.** A range that lacks a copy is moved or split only if the planner's latest lease renewal succeeded, and began after the copy was first missed. Joins needed three copies already.

**Cost.** Such a range waits about a second for its first step. Without etcd it is not moved or split at all, even under `--ack memory`, where the step could finish.

**Still open.** The hot range now stays readable: 3.3 million `GET`s, none refused. But a fault just after a compute node has joined still closed 2 of 24 ranges, in four runs of four.
One look's two moves failed, and no more followed. Probably they began before the planner could see the fault; that was not traced.
In one of those runs, on a busier machine, all 24 were unreadable at the second check (18 without the fix). The cause is not known.
The rule also misses the time until a renewal fails, and an etcd that renews leases but takes no writes. It does not hold back changes of copies, or an operator's moves and splits. No test shows these yet.

**Tests.** `MovesNoRangeThatLacksACopyUntilEtcdHasAnsweredSince` and `WithoutEtcdSplitsOnlyRangesThatHaveThreeCopies` in `src/compute/planner/planner_test.cc`.
