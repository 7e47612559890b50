# A node that cannot replicate is given ranges (open)

An independent tester (a model), on the core, dropped packets of over 1,500 bytes between one compute node and the memory nodes. Up to 8 of 24 ranges took no write, the worst for 42 s. Dropping all packets cost 0.1 s.

By the code and the logs, only the lease's small messages decide whether a node can serve. A lane without ranges records no stall, so the planner keeps giving them back. A take-over has no time limit once it has adopted the log.

`test_a_node_that_cannot_replicate_gives_way` shows it, and is expected to fail. A first form of it with one range passed.

## A failed attempt

Some beats of the lease and their echoes carried 9 KiB of ballast, as did each connection's first beat, so that such a path would count as cut.

- In a module test, a node whose large requests were lost gave way within 3 s, and stayed out until the path was mended.
- One whose large replies were lost had not given up all its ranges after 30 s. Its beats still arrive.
- The test of real processes failed in 2 of 2 runs, with a lease of 2 s. In the run that was looked at, the node refused the planner's moves, but took at least three ranges 0.4 s later. Others got them only after 6.5 s.

That was not traced. The ballast was a hint of wire version 12, and may have been left out of the first beat, which is encoded before the handshake ends.
