# A follower locked a cluster that it could not feed

**Found by** a tester (a model), and the second way by a reviewer (a model).

**How it showed.** Following the backup of one interval made an empty cluster read-only for good: each form of `weir promote` pointed to another. And if a first write came just as a follower began, it refused the cluster as not empty, but left it read-only.

**Cause.** It bound the cluster before it looked at the folder, and never undid its own demotion.

**Fix.** It and `weir demote --to-follow` bind a cluster only to a folder whose shares hold all keys, and name those that are missing. A follower that finds a key after its own demotion undoes that. A plain `weir promote` releases a secondary that has never begun a load.

**Tests.** `test_a_secondary_changes_its_folder_only_when_it_is_told_to` and `Promotion.WithoutAFolderNeedsAWholePointOrNoLoadAtAll`. No test hits the moment of that first write.
