# After a fast clock, a restore went back to a dead share's last point unasked

**Found by** an independent tester (a model), on backups.

**How it showed.** A share whose clock was two minutes fast was killed, and the other ran on for 25 s. The restore exited with 0, and had none of the 50 keys of that time.

**Cause.** The ten seconds that shares may be apart were measured in the points' times. After a fast clock those rise by 1 ms a point.

**Fix.** Each process notes by its monotonic clock when points appear in the folder. Its progress says which of them it knows to be within ten seconds of its last. A restore refuses to go back to any other by itself.

**Not chosen.** Counting points. Each share takes one as it stops, so forty that stop together are forty points apart. And one that runs for a moment, an hour later, is only two ahead.

**Cost.** A process knows nothing of the points from before its start. So if one share is started again while another is stopped, a restore needs `--until`, even within ten seconds.

**Tests.** `test_a_fast_clock_drops_no_history_and_hides_no_dead_share`, `AnIntervalMayBeFarBehindAlthoughTheTimesAreClose` and `BackupSightings`.
