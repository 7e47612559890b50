# `--verify` passed a folder that no secondary could use

**Found by** a tester (a model).

**How it showed.** With one bit of the file `cluster` flipped, `weir restore --verify` exited with 0. `weir promote` and `weir restore --follow` refused the folder.

**Cause.** It read only what a restore needs. For the same reason it passed a damaged `progress` of one of several shares.

**Fix.** It reads both, and says how to get a new `cluster`. A folder of version 1 has no such file, and still passes.

**Test.** `BackupPoints.VerifyingReadsTheRecordsThatOnlyASecondaryNeeds`.
