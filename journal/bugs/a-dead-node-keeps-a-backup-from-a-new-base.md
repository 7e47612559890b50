# One dead memory node kept a backup from starting its new base

**Found by** an independent tester (a model), on backups.

**How it showed.** A share returned after the retention, while one of four memory nodes was dead. For 70 s it said only that this node may keep the changes.

**Cause.** The feed is `BUSY` while a silent node may have the changes, and the backup tried again for ever.

**Fix.** It starts a new base once the feed has given nothing for 30 s and through ten points. The points show that all ranges were served, so an outage alone starts none.

**Cost.** If the node does have the changes and returns later, the base was not needed.

**Test.** `test_a_dead_node_that_may_have_the_changes_does_not_stop_a_backup`.

That rule [caused a bug of its own](a-cut-off-share-gives-up-a-kept-feed.md).
