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

**A design that needs no order (not built).** Two histories of which neither descends from the other can both be kept.

1. Each recovery draws a random id. A range's **lineage** is the set of recoveries that it descends from or that an operator gave up for it. A split copies it, and a join keeps it for each part's keys.
2. A range replaces another only if its lineage includes the other's. A plan includes that of every copy, route and order that it saw for those keys.
3. If neither includes the other, they are rivals. Neither is freed, and one that is not being served stays closed. The status names both.
4. The operator names the one to keep. That is one more recovery, whose lineage includes both.

The lineage must be in the log, the range state, removal marks, routes and recovery orders, so each of those formats changes. Ranges that were reopened before have none, and keep the order of their epochs.
All that compares `joined` or epochs across ranges must use it: `successor_range.h`, `RouteMap::Learn`, `RecoveryOrders::GiveUp`, `quorum::LatestCopy`, `quorum::Freeing` and the cluster view.
Barring only the take-over would not do, as a rival's route with a higher epoch would still hide the served one from clients.
A recovery that keeps its range's id needs the check at the fence too.

The ancestor's id alone is too little: the test's first history has two recoveries, and only the last one's copies are left.

**Tests.** `test_the_nodes_of_a_recovery_that_etcd_forgot_do_not_undo_the_next` in `tests/test_stale_recoveries.py`, and `ALaterPlanLeapsFurtherThoughNothingTellsOfTheEarlier`.
`tests/test_open_recovery_clock.py` shows the open part, and is expected to fail.
