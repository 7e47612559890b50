# A running backup overlooked missing files

**Found by** a developer (a model), by reading, beside [a like bug](a-share-without-progress-is-overlooked.md).

**How it showed.** One file of changes was removed. No later point could be restored until the next base, up to a day later. The backup went on as before.

**Cause.** It listed its files only at its start, and judged all shares by their records.

**Fix.** Each share lists its own latest generations, and starts a new base if its last point lacks a file. At a stop it lists those of all shares, with the restore's code, so exit 0 means that the files are there.

The first fix listed the files only while no base was being copied. An independent tester (a model) removed one just then, and the lag stayed at 0.

**Cost.** The listing takes at most a hundredth of the recorder's time, by construction. A loss stays unnoticed for a hundred times as long as one listing takes, and at least 3 s.

**Tests.** `test_a_running_backup_starts_a_new_base_if_a_file_goes`, the test after it, and `BackupPoints.AListingReachesOnlyAsFarAsTheFiles`.
