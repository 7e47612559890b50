# A restore succeeded although a recovery had dropped its rows

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** Two disks were lost during a restore, and `weir recover --accept-loss` ran within its patience. It reported 11,400 keys, and the cluster had 9,579.

**Cause.** The restore sent its writes again through the outage, and trusted the earlier acknowledgments.

**Fix.** After loading, it looks whether the epoch of any of its keys has leapt. If so it compares the cluster as `--resume` does, loads what is missing, and looks again.

**Not taken.** Failing, as a purge does. A join to a range that was reopened earlier shows the same leap, and restoring a part after a recovery is plain use.

**Cost.** Two more reads of the status for each restore.

**Beside it.** A dump whose snapshot a recovery had ended blamed `--patience`. It cannot tell why a snapshot is gone, so it now names each possible cause.

**Test.** `tests/test_restore_recovery.py`.
