# A purge succeeded, and a merge kept the deleted values

**Found by** an independent tester (a model), on expiry and purges.

**How it showed.** `DELRANGE` and `weir purge` ran while a merge of that range did. The purge exited with 0, and the values lay in a live file of every memory node. No fault was needed.

**Cause.** The purge's flush dropped the files that the range delete covered, although the merge was reading them. The copy then had no file with those keys, and passed for clean. The merge had been planned before the delete, so it wrote the values again.

**Fix.** A copy keeps the list of files from its merge's start, and the purge looks at those too. The rewrite then follows the merge.

**Not taken.** Waiting until no merge runs: a busy copy may never be seen without one.

**Cost.** A file that a flush drops during a merge stays on the disk until the merge ends, even if it is no input.

**Test.** `APurgeOutlastsAMergeThatReadsTheDeletedValues`.
The tester's own script could not be used to check the fix: on a loaded machine its merge never began, with the old program or the new.
