# `--until` restored a far older state, and exited with 0

**Found by** a developer (a model), by reading the backup's use of clocks.

**How it showed.** Times of points only rise. So after the backup's clock had been far ahead, every later point had a time in the future. A restore to a true time then chose the last point before the leap, however old.

**Cause.** The restore took any gap between two points for a time in which the backup did not run, and went back to its start unasked.

**Fix.** One rule for both: it refuses a time that is over ten seconds into a gap, and names the point before.

**Not taken.** Telling a leap from a stop by the run of points that are 1 ms apart. That guesses, and an hour's silent loss after a stop is no better.

**Cost.** A restore to a time at which the backup was stopped needs a second command. Points after a leap still cannot be found by their true times.

**Test.** `BackupPoints.NoneIsRestoredForAMuchLaterTime`.
