# Given-up nodes that are only cut off go on serving (partly open)

**Found by** a reviewer (a model) who read the documents for broken promises. They advised stopping such nodes first, and nothing else guarded against it.

**How it showed.** An owner and two replicas were cut off from the operator and the other nodes, but not from etcd. `weir recover --accept-loss` reopened the range from the third copy and exited with 0.
The old side was still a quorum. In the simulator, an owner went on serving even after it had learnt the new route.

**Cause.** The command took silence for death, and an owner believed only its own replicas.

**Fix.** The command gives up no node that holds a lease in etcd. It waits until a dead node's lease would have run out, and until a node that was just declared lost would have registered
again, and otherwise refuses. Each lane compares its ranges with the routes when it hears of a recovery, and stops serving one that a recovery has replaced.

**Cost.** A recovery takes 5 s longer if it gives up a node that was declared lost, and up to 12 s longer just after a crash.

**What stays open, and why.** Let the owner and two replicas be cut off from everything else, etcd included. They see exactly what they would see if etcd and the other nodes had died. In that case they
must go on serving, as Weir promises service without etcd and without one copy. The operator sees exactly what they would if those three had died, and must then be able to recover.
No message crosses the cut, so neither side can act differently in the two cases, and both serve. Only a permission from outside that expires could stop the old side, and that would end
service whenever etcd is down. The same holds for given-up nodes that first return while etcd has lost the route and the range's new nodes are all away: nothing that they can reach knows of the recovery. They see just what a cluster of their own would after a power cut that wiped etcd, and that must reopen. The case in which some new node is up [is fixed](bug-given-up-nodes-return-before-the-route.md).

**Tests.** `test_nodes_that_etcd_still_hears_from_are_not_given_up` in `tests/test_recovery.py`, and `AnOwnerWithAQuorumStopsOnceItHearsOfARecovery`. `tests/test_open_recover.py` shows the open part and is
expected to fail. It also requires the old side to stop once the cut has healed. A second test there shows the return to an empty etcd.
