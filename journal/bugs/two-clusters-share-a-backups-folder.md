# Two clusters' backups both got into one new folder

**Found by** an independent tester (a model), on backups.

**How it showed.** One backup waited for its first point, and another cluster's was pointed at the same folder. Both ran, began over 200 bases in 15 s, and were both refused at their next start.

**Cause.** Only the records of bases named the cluster, and the first comes after the first point.

**Fix.** A folder's first file names its cluster, and only one writer can create it. An older folder gets it once its bases have been checked.

**Test.** `test_a_backup_knows_its_cluster_and_its_lag_through_outages`.
