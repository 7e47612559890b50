# One more recovery lifted the refusal of a rival's nodes

**Found by** an independent tester (a model), on the fixes of recoveries.

**How it showed.** A recovery at level 1 left no record. A recorded one of the same keys followed, which knew nothing of it, by a clock an hour behind. The first one's nodes were [rightly refused](a-forgotten-recovery-undoes-the-next.md). But:

1. After one more recovery, of other keys and by a good clock, they started unasked. A key went back to its given-up value, under a healthy status.
2. The refusal said to start them first on an empty etcd, and the manual that one can change back. The other nodes then merged with them in silence, and their history was gone.
3. The manual's merge, with the file in one node's folder, left the other two refused.
4. A refused node had already registered. That undid `weir node lost`, and the status turned `DEGRADED`.

**Cause.** The check compared only with the latest recovery. The advice was written for recorded rivals, but a recovery without a record keeps nobody out, and its merge is not recorded either.

**Fix.** The check compares with every recorded recovery that the node has missed. A promise in the leap of a recorded recovery passes.
Without that exception it would refuse the nodes that follow the first of a merge, and one that served two recoveries without reaching etcd.
The refusal and the manual now give such nodes their own advice: start no other memory node with them, change back with only the others, and create the file on each.

**Wrong guess.** The first advice let the operator change back by starting the others first. But that is a race. In the build that was tried, they waited 6 s before they put their record into an empty etcd. Refused nodes that were started 6 s later got in, and the histories merged (1 run).
Started 15 s later, they were refused, and both histories were whole (2 of 2 runs).

**Since 0.5.** By [the rule of histories](../histories.md), nodes are refused for not being named, which takes no look at their copies. So that happens before they register, and the check of promises is gone. `ARivalIsRefusedAndLeavesNoTrace` tests that.
