# A copy that was just imported never got its flush

**Found by** an independent tester (a model), on the storage of 0.1.0.

**How it showed.** On a busy node with slow syncs, copies stayed at "catching up" after their files had arrived, and the journal grew without bound.

**Cause.** An imported copy takes no records until its first flush. Due flushes went by size, and it had nothing to flush, so it was always last.

**Fix.** A flush that a checkpoint or a repair waits for goes first. That change was made before the find; with it the tester's steps were healthy under load after 7 and 13 s.

**Test.** `ReplicaTest.AnImportedCopyIsFlushedBeforeFullMemtables`.
