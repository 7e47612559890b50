# Log kept for an absent node forced flushes and slowed writes

**Found by** an independent tester (a model), under stress. The pacing was known from the simulator's [second sweep](../million-seeds.md).

**How it showed.** While one memory node was away, the other two flushed 28 times as often under the same writes. While a copy was being made,
13% of the writes to its range were refused.

**Cause.** Flushed log is kept for peers until the pool is 70% full. Flushes start at 50% and pacing at 65%, and both counted the kept log, which no flush frees.

**Fix.** Flushes, the disk's gate and pacing leave it out. It is measured by the blocks that it holds, as a few kept bytes can hold many. The tester's steps now give
1.1 times the flushes, and no refusal during the copy.

**Cost.** Memtables no longer make way for kept log, so a node that returns to a busy cluster may need a checkpoint where the log would have done. Not measured.

**Tests.** `Memory.LogThatIsKeptForAnAbsentNodeNeitherPacesWritesNorForcesFlushes` in `src/testing/sim/scenarios/memory_test.cc`, and `ReplicaTest.LogThatIsKeptForAPeerPacesNoPuts`.

The former first compared paced grants with and without the absence. When it failed, its values were halved, its writes slowed and that check dropped, which was against the rule on fault tests.
Its workload is restored. The comparison itself was wrong. Over 40 starts, the counts ranged from 0 to 13 on three nodes and from 1 to 11 on two, and summed to 184 and 230. With the keeping of log
switched off they summed to 184 and 227, so kept log had no part in the difference. The test now judges each paced grant, and allows none unless that node's own memtables had just filled half its pool.
With the fix taken out it counts 13 such grants and 83 flushes against 39; with only the pacing's part taken out, 36 grants.
