# A compute node that reached no memory node counted as healthy

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** A firewall rule kept a restarted compute node from all memory nodes. It refused every write, but `weir status` said "Healthy" and `--wait`
succeeded, so a restart in turn would have gone on to break the other nodes too.

**Cause.** The status asked only whether the node answered the command. A node without ranges gave no other sign.

**Fix.** A lane's report says whether the node's lease has gone unconfirmed for a second. The status names such a node, and is not `complete`.

**Failed attempts.** None. Reporting any lapse of the lease was rejected, as a stall of 65 ms would then show as a fault.

**Cost.** A field on the wire, which is part of version 8.

**Tests.** `test_the_status_names_a_compute_node_that_reaches_no_memory_node` in `tests/test_recovery.py` fails without the fix. `StatusTest` has the wording.
