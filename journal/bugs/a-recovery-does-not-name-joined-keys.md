# A recovery did not say what it gave up of joined keys

**Found by** an independent tester (a model), on the disaster procedures.

**How it showed.** A range had joined the one above, and its only copy was from before that. On real processes, the report said that the range "may have lost writes", while all the joined keys were gone.
In the plan's tests there was a second form. Sealed copies of the upper range were left and needed no recovery. They were joined again, without the later writes, and the report named only the lower keys.

**Cause.** The report was made from the bounds of the closed range, and never looked at those of the copy.

**Fix.** It names the keys that the copy lacks as starting empty, also for a copy from before a split. It names the sealed ranges just above, whose later writes may be lost. A copy no longer takes back
keys from the range above that it does not have, which had been reported as going back to a copy. Sealed copies are also used if the joined range has none left; it used to start empty with all the keys.

**Failed attempts.** An earlier fix counted the keys that may have been joined as given up. Reviewers found that this let the simulator's check forgive too much. That check still forgives only the bounds of each reopened range.

**Cost.** A sealed range above a closed one is named even if it was never joined, as nothing can tell.

**Limits.** Keys that a copy lacks start empty even if another node has them in a copy from before their split.

**Tests.** The first five in `src/control/recovery/missed_joins_test.cc`, and `test_a_recovery_says_that_the_joined_keys_start_empty` in `tests/test_missed_joins.py`.

**Since replaced** by [one rule for all recoveries](../recovery-by-founding.md), which draws on the latest copy of each key.
