# A sealed range that a recovery had given up was joined

**Found by** an independent tester (a model), on the disaster procedures.

**How it showed.** A range was sealed, and its nodes were lost before the join. `weir recover --accept-loss` gave its keys to a new range, and clients wrote to it.
The old nodes came back, and the range below took in the old rows. In the simulator's scenes that happened in three ways: on a lane without the new route, and
on a lane that had read the rows before the recovery, with the sealed copies alive or dead.

**Cause.** Only a route barred a sealed log. A take-over's search of the memory nodes left sealed logs out, as they serve nothing. And a lane that had read the rows
needed nothing more of the sealed range, however long ago that was.

**Fix.** The search bars a sealed log by the same rule as a route does. A join goes only behind a log of the range below that this lane has served itself, at the seal or during a check.
The check is a round on the sealed range's replicas, and then a search. A lane that serves the range below is in touch with memory nodes, which pass on the route of any later recovery.

Reading found a fourth way, with a range that had been joined, and whose sealed copies were left over. The range below had since split off some of those keys, and was then recovered. The second join took those keys
from the living range. A join now ends where the check finds a later range to start.

**Not chosen.** A search inside the take-over of the range below would pause that range for 0.5 s whenever a memory node is silent. A record in the log below that forbids the join would need no
search. But an interrupted recovery, or a route that has outlived restored disks, would then have the only copies of the sealed range freed.

**Cost.** None for a join that is not interrupted. Otherwise one more take-over of the range below and two round trips, or 0.5 s for the sealed keys if a memory node is silent. Such a join also needs a quorum of the sealed range.

**Limits.** They are those of [any range that was given up](cut-off-nodes-serve-after-a-recovery.md): two sealed copies run, the lane has not heard of the recovery, and no node that it knows answers with a copy of the new range.
A join that is made then is not undone.

**Tests.** The first four in `src/testing/sim/scenarios/missed_joins_test.cc`. The fix was not tried on real processes, where a join follows its seal within milliseconds.
