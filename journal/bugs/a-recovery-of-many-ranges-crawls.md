# A recovery of many ranges crawled

**Found by** an independent tester (a model), on what the documents admit.

**How it showed.** All nodes of an `--ack memory` cluster with 2,000 one-key ranges crashed. `weir recover --accept-loss` reopened 33 in its first minute.

**Cause.** It took one range at a time, with two surveys of the whole cluster for each. By reading, each range also waits twice for a new copy's first checkpoint,
which a node with 2,000 replicas notices only about once a second.

**Failed attempt.** Sharing the surveys among ranges that still went one after the other changed nothing: 36 and 24 in the first minute.

**Fix.** A batch has up to a sixteenth of the ranges, within 64 MiB and the nodes' room. Its ranges are reopened side by side, unless a memory node is silent or a lost one is given up.
Such a node may come back with a join, or with later writes. So those ranges go in turn, each after a check that no node has returned and that no copy of its keys has logged anything.

**Result.** 350 in the first minute, in one run on a crowded machine. That is still short of the tester's 400.

**Tried, and left out.** Having the job scheduler examine a new copy at once gave 487 in one run, and none at all in another, for a cause that we did not find.
Its timing also led a seed into [a range that stayed closed](kept-copies-wait-for-a-split-that-needs-them.md).

**Since 0.5.** By [the rule of histories](../histories.md), no silent node can come back, so all ranges go side by side. `tests/test_large_recoveries.py` tests that.

**A second cause.** Before its first fence, each range asked all memory nodes for all their copies of all keys, though it looked only at those of its own. It now names its keys.
`benchmarks/many_nodes.py 9 --ranges-per-node 220 --steps recover` wipes two zones of three. On a crowded machine the command had not ended after about 325 s, and now reopened 1,884 ranges in 117 s. That is 960 a minute, in one run each.
Meanwhile the closed ranges were offered and tried 56,000 times, which is probably most of what is left.
