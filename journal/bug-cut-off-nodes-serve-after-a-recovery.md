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

**A design for most of it (drafted, never run).** Service without etcd is Weir's own promise. The requirements do not ask for it, and they let a partition refuse writes. So it may give way.

An owner would refuse requests once its node has heard for 4.5 s neither from etcd nor from most memory nodes that are not declared lost. Each time counts from the question, so a frozen node wakes as isolated.
etcd counts only once the node has learnt all that it held then. The command already waits 5 s for a node that is declared lost, and a lease ends at least 8 s after a cut. So it need not wait longer.
The cost is that no range is served while etcd and half the memory nodes are away.

That would leave these cases:

- The old side has most memory nodes, as two of three. To stop it, an owner without etcd would have to hear from all of them.
- The compute node reaches most memory nodes, but neither etcd nor any node that passes the new route on.
- The given-up nodes return to an empty etcd, as above.

Before it is used, the simulator needs a model of it, and the tests that stop etcd or freeze a compute node must pass with it.

**Tests.** `test_nodes_that_etcd_still_hears_from_are_not_given_up` in `tests/test_recovery.py`, and `AnOwnerWithAQuorumStopsOnceItHearsOfARecovery`. `tests/test_open_recover.py` shows the open part and is
expected to fail. It also requires the old side to stop once the cut has healed. A second test there shows the return to an empty etcd.
