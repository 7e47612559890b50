# One read carried a wrong time into another range, and erased its keys

**Status: fixed.** Since 0.5.0 all ranges go by [one steady time](../steady-time.md), so no range takes another's word, and the refusals under right clocks have ended. The rest of this note describes 0.4, and some of the tests that it names have gone or have new names.

**Found by** an independent tester (a model), on the fixes to the core.

**How it showed.** A key had an hour to live. Two machines, each with a memory and a compute node, restarted three hours ahead. Another range got its first deadline, and so logged the wrong time.
The third memory node stopped. After one `MGET` of both ranges the key was gone for good, in 3 of 3 runs.

**Cause.** An owner took a reader's word that another range had reached a time, unless a replica that answered denied it. But that range had had only its owner's clock for it.

**Fix.** Some memory node must bear the time out, and it need not be a replica of the range. One that has run since the range's known time is a witness.
One that started later bears out a step as long as it has run, short of its own start. The time serves that one read, and does not become known, so steps do not add up.

**Failed attempts.**

- Believing any step of up to ten minutes, by which idle ranges' logged times differ. An error of eight minutes still erased a key with four to live.
- Believing no other range. After a stop of all replicas, with one away, scans were then refused under right clocks: both tests of right clocks below fail.
- A step that may pass the node's start. The next owner then took that node for a witness, and an error of 2 minutes erased a key after about 75 s.

**Cost.** If all of a range's replicas have stopped and one stays away, it may lag behind another range by more than its nodes have run. A read that would show the difference then gets `BUSY`, even with right clocks.
That lasts until the range has closed its gap or the node is back, unless the owner's lane knows a memory node that ran through the stop.
Some such refusal cannot be avoided. A range that gets its first deadline after a stop looks the same to everybody as one that gets it after two machines have started ahead.

**Open: right clocks get `BUSY` for minutes.** An independent tester (a model), on this fix, stopped all nodes cleanly and started all but one memory node. `RANGE`, `SCAN`, `DBSIZE`, `SNAPSHOT OPEN` and some `MGET`s then waited 2 s and got `BUSY`, where 0.4.0 answers at once. No answer was wrong.
That lasted 55 s after a stop of 60 s, and 80 s after a stop of 5 s that followed 80 idle seconds. With a fourth memory node it ended after `--replace-after`. Otherwise it lasts as long as the stop plus the age of the range's logged time, which is up to ten minutes.
One range has the true time, as all its replicas are back or it got its first deadline after the start. `BorneOutBy` stops short of a node's start, so the range that lags can believe no such time.
No further fix was tried. To pass the start is the third failed attempt above, which erased a key, and so the refusal stays. `OpenBugRightClocksStopNoReadOfARangeThatGotItsFirstDeadlineAfterAStop` shows it.

**What remains** (read). A step is logged, so the next owner starts from it, and closes its gap that much sooner. To use that, a range must have a wrong time that is smaller than the error of the clocks.

**Tests.** `AReadCarriesNoTimeThatIsFarAheadIntoAnotherRange`, `NorOneThatIsAheadByMoreThanTheFaultHasLasted` and `RangesThatLagByDifferentGapsAreReadTogetherOnceTheirNodesHaveRunAsLong` in `src/testing/sim/scenarios/expiry_test.cc`,
and `RightClocksStopNoReadThoughOneRangeLacksAWitness`.
