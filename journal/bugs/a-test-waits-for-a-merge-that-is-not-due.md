# A test waited for a merge that was not due

**Found by** a run of CI. Under TSan, `test_a_merge_finds_a_bad_sector` overwrote every second key for a minute, and no merge read the damaged file.

**Cause,** as far as we can tell. A sweep takes the runs that free the most for their cost. The old file stayed half alive, while the newer runs died whole in each round, so they could win every time.
We did not get the failure again. With a paced writer, the damage was found after 3, 3 and 10 rounds.

**Fix.** The test overwrites all keys but the damaged one. The same writer then needed 2, 2 and 2 rounds. Its checks and its time limit are unchanged.
