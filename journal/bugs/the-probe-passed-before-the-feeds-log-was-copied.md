# The readiness probe passed before the feed's log was copied

**Found by** an independent tester (a model).

**How it showed.** Four memory nodes moved to empty disks, each once `/readyz` had passed for the last. A cursor from seconds before then got `EXPIRED`.

**Cause.** The probe asked only about the ranges' copies. The status looked at the log only if all else was well, and `weir node lost` had a third rule.

**Fix.** All three wait for the repair of the log, unless `IsFeedRepairHeldUp` says that it needs an operator.

**Test.** `test_a_node_on_an_empty_disk_is_ready_only_with_the_feeds_log`.
