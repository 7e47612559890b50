# A failed read broke a backup's chain of points

**Found by** a tester (a model).

**How it showed.** A running backup got `EIO` for three seconds on its generation's record `base`. It said that files had gone, and began a new base after a gap. No later point could be restored until that was finished, and a secondary stood still as long.

**Cause.** The backup's files were opened with the error codes of a memory node's disk, where `EIO` is `DataLoss`. So every reader of the folder took a read that failed for a damaged file.

**Fix.** For a backup's files, `DataLoss` now means only that bytes were read and are wrong. The catalog keeps a failed read apart from damage, and fails where such a read may hide a later point. A running backup then begins a base at its last saved point, so the chain stays whole whether or not the file is sound. At its start it exits with 1 instead.

The same mistake was in four more places, which the same change mends: a point's file was skipped, a start began a new base after a gap, `--keep` spared a file for good as damaged, and a lock that could not be opened counted as free, so `--keep` could drop files under a restore.

**Cost.** A false alarm costs one base. A bad sector in `progress`, in the current `base` or in the last file of `points/` keeps the backup from starting until that file is removed.

**Tests.** `test_a_read_that_fails_leaves_no_gap` and `BackupPoints.ARecordThatCannotBeReadIsNotTakenForALostOne`.
