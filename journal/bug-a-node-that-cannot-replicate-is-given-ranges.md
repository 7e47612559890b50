# A node that cannot replicate is given ranges (open)

An independent tester (a model), on the core, dropped packets of over 1,500 bytes between one compute node and the memory nodes. Up to 8 of 24 ranges took no write, the worst for 42 s. Dropping all packets cost 0.1 s.

By the code and the logs, only the lease's small messages decide whether a node can serve. A lane without ranges records no stall, so the planner keeps giving them back. A take-over has no time limit once it has adopted the log.

No fix has been tried. `test_a_node_that_cannot_replicate_gives_way` shows it, and is expected to fail. A first form of it with one range passed.
