# `--keep` dropped the generation that a restore was reading

**Found by** an independent tester (a model), on the operator's tools. A developer (a model) reproduced the case of an interrupted restore.

**How it showed.** A restore of a point near the end of `--keep` failed half way on a missing file, and `--resume` found the point gone.

**Cause.** A restore opens each file as it needs it, and the backup knew of no reader.

**Fix.** A restore holds a shared lock on the folder's `cluster` file, for which it needs no right to write. A backup drops nothing while there is such a lock.

That left nothing to hold the point between an interrupted restore and its `--resume`. So a restore also makes an empty file that names its point before it loads, and removes it when it has succeeded. A backup spares that point for a day, and then removes the file. A `--resume` renews the file's time, which begins the day anew.
At first any restore did that, so daily ones would have kept an abandoned point for ever. An independent tester (a model), on these fixes, found that.

**Not taken.** Sparing it for ever. A restore that is given up would then fill the backup's disk.

**Cost.** The folder grows for as long as a restore runs, or is suspended, and for up to a day after one that failed. The day begins anew when the backup starts.

**What is left.** A restore that may not write to the folder cannot hold its point once it has ended, and warns of that. A backup of 0.4.0 ignores the file.

**Tests.** `NoneIsDroppedDuringARestore`, `OnlyAResumedRestoreBeginsItsDayAnew` and `ThatOfAnInterruptedRestoreIsKeptUntilItEndsOrForADay` in `folder_test.cc`, and `test_the_point_of_a_killed_restore_is_kept_until_it_is_resumed`.
