# A backup's lag was negative while it saved nothing

**Found by** an independent tester (a model), on backups.

**How it showed.** After one run with a clock an hour fast, the lag was -3580 after 16 s without a point.

**Cause.** It was the wall clock minus the point's time, and the times of points never fall.

**Fix.** It is the monotonic time since the point was last seen to be absent from the folder. For a point from before the process, it is the process's age, or what the wall clock says if that is more.

**Test.** `test_a_backup_knows_its_cluster_and_its_lag_through_outages`.
