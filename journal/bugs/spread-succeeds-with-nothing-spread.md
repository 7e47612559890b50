# `weir spread` succeeded with nothing spread

**Found by** a tester (a model).

**How it showed.** After some stalls and a memory node's return, it exited with 0 while one of three compute nodes owned all twelve ranges. The copies were still on three of six nodes 45 s later.

**Cause.** The command took three seconds without a move for the end, but the planner rests for longer when it has spent its budget of moves. And the planner evened out the sum of all spread prefixes' expected loads. So two prefixes could each keep half of the nodes, though either may get its load alone.

**Fix.** The planner weighs a copy against its own prefix's expected load. The command waits while a node has under half of its share, and fails after 30 s without a move.

**Test.** `Planner.EvensOutTheCopiesOfEachSpreadByItself`. No test makes the command meet a resting planner; the tester's script does.
