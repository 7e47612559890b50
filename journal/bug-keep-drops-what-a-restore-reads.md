# `--keep` dropped the generation that a restore was reading

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** A restore of a point near the end of `--keep` failed half way on a missing file, and `--resume` found the point gone.

**Cause.** A restore opens each file as it needs it, and the backup knew of no reader.

**Fix.** A restore holds a shared lock on the folder's `cluster` file, for which it needs no right to write. A backup drops nothing while there is such a lock.

**Cost.** The folder grows for as long as a restore runs, or is suspended.

**What is left.** Nothing holds the point between an interrupted restore and its `--resume`.

**Test.** `NoneIsDroppedDuringARestore` in `folder_test.cc`.
