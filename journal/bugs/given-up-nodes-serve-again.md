# Nodes that a recovery gave up served the old range again

**Found by** an independent tester (a model), on the operator's tools, in two forms. A third showed while the fix for those was being checked.

**How it showed.** After `weir recover --accept-loss`, the given-up nodes were started again. In the first form, the range below had taken the keys back, and both ranges
then served them, with a healthy status. In the second, the range had been started empty, and at the next restart the old copies were served, and sometimes won for good.

In the third, the range had been reopened from one copy, and the two others had been stopped cleanly. If they answered a take-over first, their log was adopted in
an epoch above the recovery's. It then replaced all that had been written since. That was seen in the simulator. On real processes, with the new nodes 15 s late, old values were read and the writes of that time were dropped, in 2 of 2 runs.

**Cause.** A recovery left nothing that ended what it replaced. Two voters are a quorum by their own log, and a take-over asked no more.

**Fix.** A recovery ends with a join record, so its route has a higher `joined` than any log that it replaces, and a range that starts empty gets a new id. That mended the
first two forms. But only a route with another id barred a log. Now one with the same id does too, and the barred copies are marked as having lost writes, which
outlasts the route. A compute node learns the routes before the memory nodes' addresses. Without a route, a take-over whose epoch is beyond a leap that its log lacks waits for the other members.

That was not enough, as seed 21013562 showed. No route was known, the one old member with the new log was down, and its new peer was never asked. Such a take-over now asks all memory nodes.
It goes on without those that stay silent, since a join with a reopened neighbour leaps too. In that seed the old copies had also been served at their old epoch. That is the open limit for a cluster
without the route. The real command writes the route before it ends, so the simulator now lets its planner learn it first.

**Why no seed had found it.** The simulator kept one node away at most, and one is never a quorum. It now gives up two or three and brings them back. Without the fix, 2 of 1,500 seeds fail.

**Cost.** The first take-over of a range beyond a leap can take about 3 s longer if a member is frozen, and 0.5 s if another memory node is.

**Tests.** `src/testing/sim/scenarios/given_up_test.cc`, and `ARangeWhoseKeysARecoveryGaveToAnotherDoesNotReturn`. [What stays open](cut-off-nodes-serve-after-a-recovery.md) is told separately.
