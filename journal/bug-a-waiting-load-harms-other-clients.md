# A load that waits harms the other clients of its lane (open)

An independent tester (a model), on the [fix for bulk loads](bug-bulk-loads-need-an-option.md), found three ways in which it does.

- On a full store, 9 of 11 `DEL`s in the load's group got `BUSY`. None did before.
- On slow disks, a modest writer in the load's group waited 550 ms, against 23 ms.
- While the load waited for a closed range, a quarter of the large `GETSET`s to a healthy one got `BUSY`.

A lane's clients share one router. The waiting write holds the head of its group's chain, and the floor below which owners may forget results.

Commit 5afda5d4 gives each connection its own chains, and renumbers a write that waits. The three scripts then passed, once each. But it had no run of the simulator,
and its one run of bulk increments gave 447 `UNKNOWN`s, which nobody traced. So 3037bf4b sets it aside, together with d3b2c5a0, which mends a resent `EXEC` and a stop amid `DELRANGE`. Only its fix of a slow `MGET` was taken up.
The fix for bulk loads stays, as losing a load's commands is worse than these refusals.

`test_deletes_go_on_beside_a_load_that_waits_for_full_disks` shows the first in 5 runs of 20, and is expected to fail.
