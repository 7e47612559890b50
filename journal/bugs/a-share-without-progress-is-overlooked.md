# A backup overlooked a share whose progress file was gone

**Found by** an independent tester (a model), on the fixes to backups.

One share was stopped and its `progress` removed, as the manual advises after damage. The other gave no warning, and at its stop exited with 0 and named a point that a restore refused.

**Cause.** A running share judges the others by a quick look, `Catalog::SkimShare`, which left out any without that file. A restore counts them by their generations.

**Fix.** Such a share is read in full, by the restore's own code.

**Cost.** While the file is missing, the others list that share's files at each look. That was not measured.

The quick look also [missed removed files](a-backup-overlooks-missing-files.md).

**Test.** `BackupPoints.AShareReachesOnlyAsFarAsTheOthers`.
