# A join closes a healthy range

**Found by** the simulator, seed 30090916 at 76fbfdb, within the promised faults.

**How it showed.** The status advised giving up a range of which no copy had lost anything.

**Cause.** The status was right about what it saw: two copies had been marked as having lost writes. A lane had fenced them, and their answers were delayed. Meanwhile another lane took the range and joined its
neighbour to it. The first lane heard of that route, and then read the answers. They lacked the join, as the logs that a recovery gave up do, so its next fence marked them.

**Fix.** Any route still bars the log. But copies are marked only on a route that the lane had before it sent the fences.

**Failed attempts.** A test that only delayed all three answers passed, as the next fence was refused for its epoch. One replica must answer late, and tell the lane the new epoch.

**Cost.** One more attempt before given-up copies are marked.

**Test.** `AnswersFromBeforeAJoinDoNotPassForCopiesThatWereGivenUp` in `src/testing/sim/scenarios/given_up_test.cc`.
