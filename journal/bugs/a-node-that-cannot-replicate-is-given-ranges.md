# A node that cannot replicate is given ranges (partly open)

An independent tester (a model), on the core, dropped packets of over 1,500 bytes between one compute node and the memory nodes. Up to 8 of 24 ranges took no write, the worst for 42 s. Dropping all packets cost 0.1 s.

By the code and the logs, only the lease's small messages decide whether a node can serve. A lane without ranges records no stall, so the planner keeps giving them back. A take-over has no time limit once it has adopted the log.

## Fix

Before a move fences anybody, its lane sends each replica a call of 4 KiB, and goes on only if they answer. So the ranges that the standbys have taken stay away.
With three compute nodes and 16 ranges, no write then failed from the fourth second on, in three runs of three. Without the fix all three had failures.
A move costs 12 KiB more. `test_no_range_is_moved_to_a_node_that_cannot_replicate` shows the fix.

A standby takes only so many stuck ranges, lest a few quick machines get more than they can carry. So a node that had most of them kept some, for as long as the fault lasted.
Now a range that has been stuck for 64 times the standby's patience, about a second, is taken like that of a silent owner, for which there is no limit. No machine that is merely slow lags for so long.
In `Standby.TakesAllRangesOfAnOwnerThatStaysStuck`, writes to eight ranges took the fault's 8 s before, and now take under 1.5 s. That scenario replaces a test of real processes with dropped packets, which had been expected to fail, and passed three runs of three.

## What is left

A fail-over may still go to such a node, and so may a move if only its large replies are lost (both read).

## An earlier attempt that failed

Some beats of the lease and their echoes carried 9 KiB of ballast, as did each connection's first beat, so that such a path would count as cut.

- In a module test, a node whose large requests were lost gave way within 3 s, and stayed out until the path was mended.
- One whose large replies were lost had not given up all its ranges after 30 s. Its beats still arrive.
- The test of real processes failed in 2 of 2 runs, with a lease of 2 s. In the run that was looked at, the node refused the planner's moves, but took at least three ranges 0.4 s later. Others got them only after 6.5 s.

That was not traced. The ballast was a hint of wire version 12, and may have been left out of the first beat, which is encoded before the handshake ends.
