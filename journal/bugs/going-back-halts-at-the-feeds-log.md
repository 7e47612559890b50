# Going back to 0.5.0 halts at the feed's log

**Found by** a model tester, which moved copies under a planner of 0.6 with a backup running, and then began to go back.

**How it showed.** The old `weir status --wait` never succeeded: it said that some of the change feed's log had too few copies. No data was at risk.

**Cause.** Release 0.5.0 wants each file whole on three nodes. 0.6 asks only that each position has three, and so its planner copied nothing.

**Fix.** Below level 4 the planner goes by files, as 0.5.0 does. That costs longer listings until the upgrade is finished.

**Test.** None in the repository, since only the old program shows it. The tester's script was run before and after.
