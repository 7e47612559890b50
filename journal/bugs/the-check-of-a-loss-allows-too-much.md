# The simulator's check allows too much after a loss

**Found by** a reviewer (a model) who read the changes to the tests.

**How it showed.** It did not: a value from before a recovery could have come back later without failing a run.

**Cause.** To allow for a write that lands late, the check kept every write without an answer. That included those that had been seen, and those that a later write had superseded.

**Fix.** It keeps only those that may still land, by the same rule of order that the check of groups uses. The stricter check found nothing more in the system.

**Tests.** `AWriteThatWasSeenDoesNotLandAgain` and `AWriteThatWasSupersededDoesNotLand` in `src/testing/sim/checks/loss_test.cc`.
