# A copy that missed a join is never freed (open)

**Found by** an independent tester (a model), on missed splits and joins. Release 0.1.2 has it too.

**How it shows.** A node is away while its range is joined. Its two peers are then drained and declared lost, and it returns. Its old copy stays, and a drain of the node says
that it is empty while the status keeps it `draining`. No old key came back, also after a split, restarts and a recovery.

**Cause**, by reading. The planner evicts no copy of a joined range, and a take-over buries an unsealed one only once it has heard all of its members.

**Not tried**, for lack of time.

**Test.** `tests/test_open_joins.py`.
