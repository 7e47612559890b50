# A recovery that etcd had forgotten undid the next (partly open)

**Found by** an independent tester (a model), on the disaster procedures.

**How it showed.** A range was reopened. Its new nodes went away, etcd lost its data, and another recovery went back to the older copies. Clients wrote. When the nodes of the
first recovery returned, their data replaced those writes.

**Cause.** A recovery leapt from the highest epoch that it could see. Nothing that answered knew of the first leap, so the second was no higher.

**Fix.** It leaps from the wall clock if that is higher: each second since 2025 counts as one leap. Epochs have 64 bits, and stay below 2^53 until 2042.

**Failed attempts.** None.

**Cost.** Epochs of reopened ranges have 16 digits, and take a few more bytes in messages.

**What stays open, and why.** The same happens if the clock of the second command reads earlier than that of the first did. The two recoveries share no node and no etcd, so nothing but a clock can tell
which came later.

**Tests.** `test_the_nodes_of_a_recovery_that_etcd_forgot_do_not_undo_the_next` in `tests/test_stale_recoveries.py`, and `ALaterPlanLeapsFurtherThoughNothingTellsOfTheEarlier`.
`tests/test_open_recovery_clock.py` shows the open part, and is expected to fail.
