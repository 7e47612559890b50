# A recovery gave up nodes that etcd had forgotten

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** etcd came back empty while the three nodes of a range were still switched off. The status said that all nodes were up and that all copies
were gone. `weir recover --accept-loss` started the keys empty, with no node declared lost, and the intact copies were freed when their nodes returned.

**Cause.** Keys may start empty once every memory node answers or is declared lost. That rests on etcd's list of nodes, which after a wipe has only those that have run since.

**Fix.** A node that writes the cluster's record into an empty etcd marks it `rewritten`. From then on the status says to start every memory node, and the command
refuses to start unknown keys empty until the operator confirms, with `--no-unlisted-nodes`, that there are no others.

**Failed attempts.** Asking for `weir node lost` on each missing node does not work: nobody can count them, and an unrelated lost node would satisfy the count.
Asking for the flag at every gap needs no mark, but would break the documented steps where etcd's list is whole.

**What is left.** An etcd that is restored from a backup older than some nodes also lacks them, and nothing marks that. There the
[tombstones of the former nodes](a-recovery-overlooks-where-tombstones-point.md) name them.
That was [not enough](a-recovery-gives-up-nodes-that-a-backup-of-etcd-lacks.md), and the mark is gone.

**Cost.** One more flag in that disaster, and one optional field in etcd.

**Test.** `test_nodes_that_a_wiped_etcd_does_not_list_are_given_up_only_on_request` in `tests/test_recovery.py` fails without the fix.
