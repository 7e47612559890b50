# A new cluster said that it was upgrading

**Found by** an independent tester (a model), on upgrades.

**How it showed.** After a plain `weir local up`, the status said that the cluster "may still go back". Its level was 1, so no protection of level 2 was on. No release had the bug, and a developer (a model) had met it too.

**Cause.** `FoundCluster` left the level at the first.

**Fix.** A new cluster begins at the highest level that its first nodes know.

**Cost.** A cluster that 0.4 has founded cannot go back to 0.3.

**A second cause.** A new log took the level only at its owner's next review of its ranges. For up to a second its writes were at level 1, and the status said that the level "has yet to reach all data".
An owner now logs the level as it begins to serve, and the test no longer waits.

**Test.** `test_a_new_cluster_is_not_upgrading` in `tests/test_upgrades.py`.
