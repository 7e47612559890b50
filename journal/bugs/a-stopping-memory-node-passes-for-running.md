# `weir local start` took a stopping memory node for running

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** Right after a `SIGTERM`, the command said "already running" and exited with 0, in 5 of 6 restarts. The node then ended and stayed down.

**Cause.** It waited only for a compute node whose first port was closed. It also called that one running once the wait had timed out.

**Fix.** It waits for both kinds of node, and fails if one neither listens nor ends in time. `weir local up` waits too.

**Limit.** A node that has yet to act on its signal, and a stopping etcd, still pass for running. To be sure, wait for the process to end.

**Cost.** None.

**Test.** `test_start_does_not_take_a_stopping_memory_node_for_running` fails without the fix.
