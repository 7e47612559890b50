# A stale route misled the fence

**Found by** an independent tester (a model), who read the core. A developer (a model) reproduced it in the simulator.

**How it showed.** A copy moved, and a partition then left a compute node with two nodes of the old set but only one of the new. It was not fenced, nor was its proxy.
A write that had been given up landed on an acknowledged one. It took a late route from etcd, or a partition that began just as the move ended.

**Cause.** The roll call took the replica sets from routes, which are only hints. Those of one epoch have no order, and a node may not have heard the latest.

**Fix.** Each memory node names its copies' sets in its answers to the roll call, and those count beside the routes'. An owner logs a change of the set only once a quorum has applied the last.
Quorums of successive sets overlap, so a node that reaches a quorum of an old set hears of a later one in those very answers.

A dead node takes nothing back. So a silent node's set counts only while all its members name it, or one later failure would fence the whole cluster.

A freed copy named no set. So a node was still misled if two copies moved and were freed while it heard nobody, and it then reached only the old nodes. A developer (a model) reproduced that in the simulator too.
A memory node now also names the last sets of its freed copies, with their ages. A compute node counts those that went while it heard neither that node nor all quorums, until a quorum of each has answered or etcd has told it the routes.

That rule took an unbroken lease as proof that nothing was missed. An independent tester (a model), on the fix, fitted a whole move into one lease of 30 s, and a write landed late in 4 runs of 4.
Now a silence of 500 ms counts, however long the lease is. Nothing changes at the default lease.

**Not chosen.** A version in each route would order them, but would not help the node that has yet to hear of a change.
To refuse all writes after a gap until etcd answers would need no new field, but would let any stall stop a node while etcd is down.

**Cost.** Two new fields in a lease message. Nodes of 0.3 know neither, and those of 0.4.0 only the first. One more round trip for each change of a set. A left-over copy's set counts until the copy is freed,
so the fence that follows a recovery may come only then, and the return of such a copy without its peers causes one.

**What remains.** The freed sets are kept in memory, as storing them needs a new level. So the last case is left if the old nodes also restart before the compute node hears them, or run 0.4.0.
Under a long lease it is also left if both copies move and are freed within 500 ms, or perhaps during a pause that stops the node's clock and is shorter than the lease (both read).

**Tests.** `src/testing/sim/scenarios/abandoned_writes_test.cc` has all four cases, which failed without their fixes, and `OpenBugNoneLandsIfTheirNodesHaveRestartedToo`. `src/protocol/lease/roll_call_test.cc` has the rules for silent nodes and missed sets.

**A slip in the fix.** It subtracted three seconds from the time at which etcd was last heard, which may be the earliest time that there is. The build with UBSan caught the overflow in three scenarios of isolation.

## Under the rule for late writes

A write that the port has read [no longer depends on any replica set](../births.md), so the open test passes, as `NorIfTheirNodesHaveRestartedToo`. The named and freed sets stay, for the bytes that the network holds. For those alone, the cases above remain.
