# A slow share's last point could not be restored

**Found by** an independent tester (a model), on the fixes to backups.

**How it showed.** Two shares got SIGTERM 1 to 1.5 s apart, which the manual allows. The second had syncs of 400 to 500 ms. In three runs of three it exited with 1, and a restore lacked a write from between the two signals. Its message said so.

**Cause.** `Recorder::Run` looks for the signal only between points. By the time the slow share took its last one, the other had lingered its 2 s and gone.

**Fix.** At the signal, a share takes a shared lock, which needs no sync. It holds that until it has taken its last point. A share that is stopping stays while there is such a lock, up to its own ten seconds.

**Not taken.** Taking the point as soon as the signal comes. That needs syncs too, so it would only move the limit.

**Cost.** A stop may last as long as the slowest share's.

**Test.** `test_a_share_announces_its_last_point_and_the_others_wait` in `tests/test_backup_verdicts.py`. A first form with slow syncs passed on the old program, as its library slowed only `fdatasync`. With `fsync` slowed by 400 ms, it failed 4 of 4 runs before the fix and none of 4 after. It depends on timing, so it is not kept.
