# A node that restarted during `weir node lost` stayed lost

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** A hung node was restarted in the second for which the command waited for an answer. It then ran with a lease, but stayed marked as lost, and nobody connected to it.

**Cause.** The mark was written without a condition, and the lease that was revoked was the old one. So nothing made the node register again.

**Fix.** The mark is written only if the node's record is as it was before the node was found silent. Otherwise the command says that the node has registered again.

**Test.** `test_a_node_that_restarts_while_it_is_being_declared_lost_does_not_stay_lost` in `tests/test_recovery.py`.
