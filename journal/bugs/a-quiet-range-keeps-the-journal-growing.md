# A quiet range kept the journal growing

**Found by** an independent tester (a model), on operations.

**How it showed.** With no fault, a memory node's journal grew until the disk was full. It took one write to a range that was then left alone, and other ranges
that filled their memtables faster than the disk flushed them.

**Cause.** The quiet range's flush was due, since it held the journal back. But due flushes went by size, and a larger one was always waiting. The same order had
once starved [an imported copy](an-imported-copy-is-never-flushed.md), and that fix had covered only flushes that something waits for.

**Fix.** After those, the range that is furthest beyond its limit on the journal goes first.

**Failed attempts.** All were the test's. The first failed because its pool filled. The second also failed with the fix, because its own look at the replica passed 0 as the
journal's end, which a quiet replica takes as its need. The third passed without the fix, as two busy ranges leave a job free now and then. It takes several for each job.

**Cost.** Up to 3% of the writes, in a rough trial. With 20 ms syncs, nine busy ranges and `--journal-size 16MiB`, two runs of 25 s took 23,265 and 23,384 writes before, and 22,498 and 23,227 after.
The journal ended at 185 and 187 MiB before, and at 23 and 20 MiB after.

**Test.** `ReplicaTest.AQuietRangeLetsTheJournalGoWhileOthersAlwaysHaveFullMemtables` failed 20 of 20 runs without the fix.
