# A renamed node left a ghost

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** A compute node started under a new name at its old address. Both names were up, ranges moved without end, and
`weir node lost` refused the old name. After etcd was restored, a memory node at a removed node's address was locked out the same way.

**Cause.** An answer was credited to the name that had been asked, whoever gave it.

**Fix.** The [handshake names the node](one-process-counts-as-two-copies.md), so the old name is down and can be declared lost. The
memory node registers again once it is.

**Test.** `tests/test_newcomers.py` has the compute node, and fails with 0.1.0. The memory node was checked with the tester's script.
