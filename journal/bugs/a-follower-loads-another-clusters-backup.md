# A follower loaded another cluster's backup

**Found by** a tester (a model).

**How it showed.** The primary was lost and deployed anew, and its new backup took the old folder's path. The running follower loaded all keys anew from it, which erased the only copy of 1,000 keys outside the old folder.

**Cause.** It read the folder's file `cluster` only at its start.

**Fix.** A secondary is bound to its primary's and its folder's ids. A follower compares both after each check of a point's files, and exits with 1 at another folder.

**Tests.** `FollowedFolder.GivesNothingOnceAnotherHasTakenItsPath` and `test_a_secondary_changes_its_folder_only_when_it_is_told_to`.
