# One closed range prevented a demotion

**Found by** an independent tester (a model).

**How it showed.** With two of seven memory nodes dead, `weir demote` failed and left every range writable. One key then took writes on both clusters.

**Cause.** A phase was proposed only once all ranges had entered the last, and only to the first range.

**Fix.** Only one phase can follow a writable one, so the command derives it from the first answer, and carries it to each range by itself. Its error names the keys that are left.

**Test.** `test_a_demotion_reaches_the_other_ranges_while_the_first_is_out_of_service`.
