# A recovery insisted on old members without room

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** Two nodes returned on disks that were too small, beside two empty nodes with ample room. `weir recover --accept-loss` hung or failed, and never mentioned room.
A repeat said that the keys went back to the time of a join, although there had been none.

**Cause.** The plan kept every old member that answered. For other nodes it took the range's size from a voter, which a closed range seldom has, and it counted each range alone.
The repeat took the half-founded range for the closed one, and so the source for a copy of another range.

**Fix.** A new range counts with the size of its source, and one plan adds up what it gives each node. An old member that would then refuse puts yields to a node with room.
The command names the nodes that seem to lack room, the source's too, before it begins a range and if it fails.

**Rejected on paper.** To refuse when only such members are left. The size is an upper bound, and a recovery may use the room that puts may not, so recoveries that work would have been refused.

**What is left.** If no node has room, the command still waits or fails, but has said why.

**Cost.** A range may be reopened on two nodes of one zone, until the planner can move it.

**Tests.** Three in `src/control/recovery/survivors_test.cc`.
