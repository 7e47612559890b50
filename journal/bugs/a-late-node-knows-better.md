# Ranges reopened before a node that knew better had started

**Found by** reading.

**How it showed.** In two ways, each after etcd's folder had been put back and all nodes had stopped.

- Two disks went back with it. They reopened their range and answered with an overwritten value, while the third copy and a spare had yet to start.
- etcd was from before a recovery. The retired nodes started and served, while the survivors were down.

**Cause.** A compute node's [hearing](../hearing-the-memory-nodes.md) ended once it had *tried* each memory node.

**Fix.** It now also needs an answer from every listed node that is not declared lost, unless one that answers has had an owner since its own start. Such a node has run since the cluster was last served, and would have noticed a setback. So a compute node still starts beside a dead memory node in a running cluster. The status, `weir node lost` and `weir recover --trust-disks` know of the wait.

**Wrong guess.** The first version changed nothing, and all three new tests failed. A barred compute node refused requests, but still took ranges on the planner's order. That let the old copies catch up with each other, and gave the very sign that ends the wait. Now it sends no fence.

| Other option | Why not |
| --- | --- |
| Wait only if etcd's term has changed | A restore from a snapshot may begin with the same term. |
| Wait for a minute at most | The wrong answer then only comes later. |
| Only `--trust-disks` refuses | A folder that is put back needs no vouching. |

**Cost.** After a stop of all nodes, one memory node that stays away closes every range until it is declared lost, and not only its own. A compute node that starts beside a silent memory node asks the others for their inventories. Two older tests, which start a cluster from an old etcd while listed nodes are refused, now declare those lost.

**What is left.** A node that is marked as draining is not waited for, since a drained one may be switched off. If the old etcd lists none of the nodes that know better, the rest see just what they would after a power cut at that time, and must reopen. `tests/test_open_recover.py` has that case.

Vouching for the two old disks then had [a race of its own](old-disks-that-are-vouched-for-outvote-a-copy.md).

**Tests.** `test_old_disks_stay_closed_until_and_after_a_late_node_has_started` and the test of a full stop in `tests/test_setbacks.py`, and `test_retired_nodes_are_not_served_from_a_restored_etcd_that_lists_a_silent_survivor`.
