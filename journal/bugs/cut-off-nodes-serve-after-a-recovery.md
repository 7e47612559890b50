# Given-up nodes that are only cut off go on serving (partly open)

**Found by** a reviewer (a model) who read the documents for broken promises. They advised stopping such nodes first, and nothing else guarded against it.

**How it showed.** An owner and two replicas were cut off from the operator and the other nodes, but not from etcd. `weir recover --accept-loss` reopened the range from the third copy and exited with 0.
The old side was still a quorum. In the simulator, an owner went on serving even after it had learnt the new route.

**Cause.** The command took silence for death, and an owner believed only its own replicas.

**Fix.** The command gives up no node that holds a lease in etcd. It waits until a dead node's lease would have run out, and until a node that was just declared lost would have registered
again, and otherwise refuses. Each lane compares its ranges with the routes when it hears of a recovery, and stops serving one that a recovery has replaced.

That left an old side that is cut off from etcd too, which no message reaches. A developer (a model) added a permission that expires. A compute node is **isolated** once it has heard for 4.5 s neither from etcd nor from most memory nodes that are not declared lost.
It then refuses requests, lets its ranges go to nodes that are not isolated, and takes none. Each time counts from the question, so a frozen node wakes as isolated. etcd counts only once the node has learnt all that it held then.

The command also refuses while a compute node that it cannot reach holds a lease, and waits 5 s from the end of the last such lease.

An old side with most of the memory nodes that it knows, as two of three, is not isolated. It sees just what it would if etcd, one memory node and the other compute nodes had died, and reads are promised then.
The command cannot tell which memory nodes a cut-off node knows. So it **refuses** while a silent compute node and two given-up memory nodes may all still run.
A node is ruled out if its machine says that nothing listens at its address. A compute node also is once the operator declares it lost.
The other way was to stop each owner that lacks etcd and one memory node. That was not built: it would end all reads in a far more common fault, and still miss an old side that has every node.

**Wrong guesses.** This was first listed as impossible, as Weir promised service without etcd. But the requirements let a partition refuse requests.
The first design had the command wait no longer than before. An owner may keep etcd after its replicas have lost it, so the wait must count from the owner's lease.

**Cost.** No range is served while etcd and half the memory nodes are away. A recovery that gives up a silent node, or finds a gap, takes at least 5 s, and about 12 s just after a crash. If a compute machine is off or out of reach too, the operator must first declare it lost. Each request reads the clock once more, which was not measured.

**What stays open, and why.**

- The operator declares a compute node lost that still runs, a firewall refuses connections in its name, or a wiped etcd does not list it. If it reaches most memory nodes, it answers reads, and under `--ack memory` also takes writes. [`--require-etcd`](../serving-without-etcd.md) ends that.
- etcd goes back to before the recovery, and the given-up nodes start before any survivor has reached it. They see just what they would after a power cut at the time of that backup, and that must reopen. They now [wait for the survivors](a-late-node-knows-better.md) that this etcd lists. If a survivor runs and answers, it [stops their compute nodes](../hearing-the-memory-nodes.md).
  Since 0.5 an etcd that is merely empty no longer suffices, and a compute node that answers the command must confirm the recovery: see [the rule of histories](../histories.md).
- For up to 4.5 s, if the owner was declared lost (read): a pause has also stopped the owner's clock, or the owner reached etcd for a moment between the command's last look and its order.

The simulator's random runs have no isolation, as their compute nodes never lose etcd in this sense. Only the scenarios do.

**Tests.** `isolation_test.cc` and `AnOwnerWithAQuorumStopsOnceItHearsOfARecovery`. In `tests/test_recovery.py`, `test_given_up_nodes_stop_serving_although_they_are_cut_off`, which first expects the refusal, and `test_nodes_that_etcd_still_hears_from_are_not_given_up`.
`tests/test_open_recover.py` shows the first open case, and is expected to fail.
