# A late mount at the upgrade aged the real disks

**Found by** an independent tester (a model), on storage.

**How it showed.** Two memory nodes first ran 0.1.1 on empty mount points. With the disks of 0.1.0 back, the range stayed closed, and the
status asked for `weir recover --accept-loss`.

**Cause.** A mark of 0.1.0 names no pair of folders, so it was not kept as a former one, and the empty folders moved it on.

**Fix.** It is kept as the pair 0. Folders that were in use without an id draw one below 2^32, and such an id may claim that pair, once.

**Rejected.** Letting only the start that draws the id make the claim: if it is interrupted, the next start raises a false alarm.

**Cost.** None. It does not help a mark that 0.1.1 has already moved on.

**Tests.** `test_disks_may_be_mounted_late_at_an_upgrade` in `tests/test_folders.py`, whose case for 0.1.0 fails on 76fbfdb, and `src/memory/node/folders_test.cc`.
