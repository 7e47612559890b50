# The numbers of points could go back

**Found by** a developer (a model), by reading, while making those numbers [name a secondary's points](../one-check-for-a-promotion.md).

**How it showed.** After a clock that was ahead, a backup whose folder `points` had been removed numbered its new points by the true time. They lay before its progress, so it saved none of them.

**Cause.** Only the last file in `points` kept the numbers rising.

**Fix.** New points also come after the latest that any share had reached when the backup started.

**Test.** `test_points_rise_after_a_fast_clock_although_their_files_have_gone`.
