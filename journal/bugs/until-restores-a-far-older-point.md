# `--until` restored a far older state, and exited with 0

**Found by** a developer (a model), by reading the backup's use of clocks.

**How it showed.** Times of points only rise. So after the backup's clock had been far ahead, every later point had a time in the future. A restore to a true time then chose the last point before the leap, however old.

**Cause.** The restore took any gap between two points for a time in which the backup did not run, and went back to its start unasked.

**Fix.** One rule for both: it refuses a time that is over ten seconds into a gap, and names the point before.

That made it refuse the true times of all points after a leap. Now the header of each file of changes has what the clock read at its point, in place of when the file was begun. If no point has about the time that is asked for, a restore applies the same rule to those readings, and refuses with the name of the point, if exactly one fits.

**A fix that failed.** At first it restored that point by itself. An independent tester (a model), on these fixes, then had it restore later writes with exit code 0: a clock that is slow later leaves the same folder as one that was fast before.
It also went back past a missing file. So the choice is the operator's.

**Not taken.** Telling a leap from a stop by the run of points that are 1 ms apart. That guesses, and an hour's silent loss after a stop is no better. Nor using the headers of earlier releases: a backup that is behind begins a file long after its point, so the restore would silently be too old. They are told apart by their nanoseconds.

**Cost.** A restore to a time at which the backup was stopped needs a second command.

**What is left.** Such points keep their wrong names. The last one, and those that earlier releases saved, are found only by those.

**Tests.** `NoneIsRestoredForAMuchLaterTime` and `ThoseAfterALeapOfTheClockAreNamedButNeverChosen` in `folder_test.cc`, and `test_points_after_a_fast_clock_are_named_for_their_true_times`.
