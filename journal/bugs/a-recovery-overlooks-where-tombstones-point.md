# A recovery gave up three intact nodes that only tombstones named

**Found by** an independent tester (a model), who tried to break the fixes to recoveries.

**How it showed.** A range had moved to three other nodes, and one of its first nodes still had a left-over copy. etcd came back empty, or from an old backup, and the first nodes
started first. The status blamed the two with tombstones. `weir recover --accept-loss` went back to the left-over copy, and never named the three nodes that it gave up.

**Cause.** The command looks for later homes of a range in the map and in the copies. A tombstone names one too, and a take-over follows it, but an inventory had only its id.
The [guard for a wiped etcd](a-recovery-gives-up-nodes-that-etcd-forgot.md) covered only keys without any copy.

**Fix.** An inventory has the replica set of each tombstone that it lists. One that is later than the best copy makes the status name those nodes, and the command refuse until they are back or declared lost.

**Failed attempts.** Asking for `--no-unlisted-nodes` at every recovery after a wipe would not have covered a restored etcd.

**Cost.** Some tens of bytes for each listed tombstone, in wire version 8.

**Test.** `test_nodes_that_only_tombstones_name_are_not_given_up_for_a_left_over_copy` in `tests/test_left_over_copies.py` fails without the fix.
