# Log kept for an absent node forced flushes and slowed writes

**Found by** an independent tester (a model), under stress. The pacing was known from the simulator's [second sweep](million-seeds.md).

**How it showed.** While one memory node was away, the other two flushed 28 times as often under the same writes. While a copy was being made,
13% of the writes to its range were refused.

**Cause.** Flushed log is kept for peers until the pool is 70% full. Flushes start at 50% and pacing at 65%, and both counted the kept log, which no flush frees.

**Fix.** Flushes, the disk's gate and pacing leave it out. It is measured by the blocks that it holds, as a few kept bytes can hold many. The tester's steps now give
1.1 times the flushes, and no refusal during the copy.

**Cost.** Memtables no longer make way for kept log, so a node that returns to a busy cluster may need a checkpoint where the log would have done. Not measured.

**Tests.** `Memory.LogThatIsKeptForAnAbsentNodeForcesNoFlushes` in `src/sim/memory_test.cc`, and `ReplicaTest.LogThatIsKeptForAPeerPacesNoPuts`.
The former once also compared paced grants with and without the absence, under writes so fast that a few are paced either way. Those counts are chance, and an unrelated change of timing failed it.
