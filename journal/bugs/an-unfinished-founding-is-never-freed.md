# An unfinished founding was never freed

**Found by** CI's sweep of the simulator, in seed 10026 at 9c002a1a.

**How it showed.** A recovery's founding stayed unfinished, as its donor was damaged. A second recovery took the keys with other bounds. A copy of the first range stayed for ever.

**Cause.** Orders are kept by their exact bounds, so the first stayed. Every take-over of its range then stopped in `CheckFounded`, before the step that has copies freed.
By reading, a real planner ends the old order, which the simulator does not model.

**Fix.** A take-over skips that check if it knows a successor range. The seed passes at that commit with this fix and [the next](simulated-loops-spin-on-a-stopped-clock.md).

**Failed attempts.** None.

**Cost.** None is known.

**Test.** `AnUnfinishedFoundingIsFreedOnceARecoveryWithOtherBoundsHasItsKeys`.
