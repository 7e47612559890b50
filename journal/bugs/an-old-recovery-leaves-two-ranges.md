# Two ranges serve the same keys after a recovery by 0.1.0

**Found by** a reviewer (a model), as a lead: the status does not report such overlaps. It was then shown on real processes.

**How it showed.** With 0.1.0, a copy from before a split was reopened with all its keys, and an upper key was overwritten. After the upgrade, with the given-up nodes running, one compute node read the new value and
the other the old one. The status was healthy, and restarts changed nothing.

**Cause.** Later recoveries log a join, which ends any older range with some of the keys. Nothing added it to the logs that 0.1.0 had reopened.

**Fix.** A take-over adds that join to a log whose epoch is beyond a leap that its last join is not. The old range then stops and is freed like any that was given up, so the status has nothing to report.

**Cost.** What the old range had acknowledged since that recovery is dropped. This fix alone left it served until the reopened range had an owner: see [the sequel](a-left-over-range-outlives-the-upgrade.md).

**Test.** `ARangeThatAnOldRecoveryLeftBehindIsEnded` in `src/testing/sim/scenarios/given_up_test.cc`.
