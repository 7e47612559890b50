# A node whose disk hung counted as healthy

**Found by** two independent testers (models): on storage and on field faults.

**How it showed.** With one node's syncs never returning, the status said healthy and nothing was replaced. One more crash then stopped writes, and the
status still did not name the node.

**Cause.** Health meant a connection. Nothing timed a write that was still under way.

**Fix.** Each folder keeps the start times of the calls that wait for it. From 10 s on, the inventory says that the disk hangs. The status then names it and
is not healthy. The planner counts the node as away, and gives it no new copy. The copy still counts as caught up and does not count as failed:
moves and repairs depend on the first, and the second would have the status advise a recovery for two slow disks.

**Cost.** Two short locks for each write to a disk. A hung disk still passes for healthy for 10 s. Reads that hang are not timed.

**Tests.** `tests/test_hangs.py`, which fails without the fix, and `src/compute/planner/repairs_test.cc`.
