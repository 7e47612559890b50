# A test took a mark in etcd for a renewal of the folders

**Found by** the project's CI, under TSan.

**How it showed.** `test_a_half_that_was_copied_while_the_node_ran_is_refused` started a node on a half that was under a second old, and the node did not refuse.

**Cause.** Two halves can be told apart once the node has renewed their generation, every 2 s. The test waited for two marks, each of which used to follow a renewal. Owners now [ask for marks](two-disks-that-go-back-lose-writes.md) between those.

**Fix.** The test waits for two renewals themselves. Their period has not changed, and neither have its checks.
