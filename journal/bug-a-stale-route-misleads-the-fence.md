# A stale route misled the fence

**Found by** an independent tester (a model), who read the core. A developer (a model) reproduced it in the simulator.

**How it showed.** A copy moved, and a partition then left a compute node with two nodes of the old set but only one of the new. It was not fenced, nor was its proxy.
A write that had been given up landed on an acknowledged one. It took a late route from etcd, or a partition that began just as the move ended.

**Cause.** The roll call took the replica sets from routes, which are only hints. Those of one epoch have no order, and a node may not have heard the latest.

**Fix.** Each memory node names its copies' sets in its answers to the roll call, and those count beside the routes'. An owner logs a change of the set only once a quorum has applied the last.
Quorums of successive sets overlap, so a node that reaches a quorum of an old set hears of a later one in those very answers.

A dead node takes nothing back. So a silent node's set counts only while all its members name it, or one later failure would fence the whole cluster.

**Not chosen.** A version in each route would order them, but would not help the node that has yet to hear of a change.

**Cost.** A new field in a lease message, which nodes of 0.3 neither send nor get. One more round trip for each change of a set. A left-over copy's set counts until the copy is freed,
so the fence that follows a recovery may come only then, and the return of such a copy without its peers causes one.

**What remains.** A freed copy names no set. A compute node could still be misled if two copies of a range move and are freed while it hears from no memory node and not from etcd, and it then reaches only the old nodes.

**Tests.** `src/testing/sim/scenarios/abandoned_writes_test.cc` has both cases, which failed without the fix. `src/protocol/lease/roll_call_test.cc` has the rule for silent nodes.
