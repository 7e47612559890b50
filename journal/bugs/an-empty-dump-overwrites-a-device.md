# A dump of an empty cluster overwrote a backup on a device

**Found by** an independent tester (a model), who tried to break the fixes to dumps.

**How it showed.** `weir dump DEVICE`, typed for `restore` on a new cluster, exited with 0. The device then held a whole dump of no keys.

**Cause.** The guard against that slip looked at the size of a file, and only after the dump was written.

**Fix.** Nothing is written before the first row is known. If there is none, a device that holds a dump with rows is kept.

**Cost.** None.

**Test.** `test_a_block_device_is_synced_and_can_be_read_back` in `tests/test_dump_files.py`, which fails without the fix.
