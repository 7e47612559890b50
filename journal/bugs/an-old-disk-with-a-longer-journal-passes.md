# An old disk with a longer journal passed for the newer

**Found by** an independent tester (a model), on storage.

**How it showed.** A memory node crashed under load, and ran on from an older snapshot of its disk. Later the crashed disk came back, and a
second node lost its disk while the third was behind. The status was healthy, and 100 of 100 acknowledged writes read as missing.

**Cause.** A disk's age was one journal offset. The crashed journal reached beyond its last mark, and the snapshot's went on from that mark.
Offsets of two such histories do not compare.

**Fix.** Each run has a higher number than the last. A start saves it in both folders, and the mark names the run that gave it its offset. Folders with a lower number
than the mark have missed a run, and their journal counts as having lost its end. That is on disk before the new number is.

**Failed attempts.** At first every start put its number in the mark. A copy from before a run that journalled nothing then counted as lost,
which `test_a_disk_that_was_copied_at_a_clean_stop_resumes_only_once` showed.

**Rejected.**

- The life in the mark. A snapshot from within 2 s of the crash is not noticed, so both histories have the same life.
- A random id for each run. A restored etcd would name an ancestor that the disk no longer knows, and every node would raise a false alarm.
- The number in the data folder alone. The journal's disk can fork by itself.
- Taking the data folder for old, through the previous life. A journal of 0.1.0 names no life, so an interrupted start would hide the loss.

**Cost.** Two small files are written at each start, and the mark has one more field.
A run on a device with no room for the number is not told from the run before until there is room.

**Tests.** `test_a_disk_that_its_snapshot_stood_in_for_is_old_though_its_journal_is_longer` in `tests/test_folders.py` fails on 76fbfdb.
`src/memory/node/etcd_recorder_test.cc`, `src/memory/node/folders_test.cc` and `src/memory/replica/restart/recovery_test.cc` have interrupted starts, damage and full devices.
The simulator has no model of the mark's pairs or runs.
