# An empty replica that had failed was in no inventory

**Found by** reading the code.

**How it showed.** In a unit test only. A copy is freed, and the write of its tombstone fails. The replica then refuses every fence until a restart, and keeps the journal from shrinking. The node reported nothing.

**Cause.** An inventory has a summary only of replicas that hold something.

**Fix.** The node reports that failure as its disk's. So the status names the node and the cause, and the planner moves its copies away and gives it no new ones.

**Failed attempts.** None.

**Cost.** One failed write of a tombstone now has all the node's copies replaced, unless it is restarted first.

**Test.** `Inventory.AnEmptyReplicaThatHasFailedShowsAsTroubleWithTheDisk` in `src/memory/replica/inventory_test.cc`.
