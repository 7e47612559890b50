# A range that an interrupted recovery had founded replaced later writes

**Found by** an independent tester (a model), on the disaster procedures.

**How it showed.** `weir recover --accept-loss` began to start a range empty on spare nodes, and its compute node died. The spares froze. The old nodes came back and were served,
and clients wrote. When the spares woke, the empty range replaced the old one, with those writes.

**Cause.** A founded range [ends the old one from the start](an-interrupted-recovery-bars-nothing.md), but only the spares knew that it existed.

**Fix.** Before its first order, the command writes the bounds and the epoch to etcd, and it deletes them once the range is reopened. Meanwhile no lane serves a log of those keys from
an earlier epoch, and the status calls the range closed. The next recovery leaps over the note, and uses the best copies that answer by then. The note is written only while the command still
holds its lock, so a command that was frozen for long does nothing.

**Failed attempts.** Two ideas were dropped on paper. A founded range that has logged no write could yield, but the copies that answer cannot always prove that it has none. The note
could be an ordinary route, but the next plan would take that for a lost join, and drop the upper part of a split that the copy holds.

**Cost.** After an interrupted recovery, old nodes that come back no longer reopen the range by themselves. The command must be run again.

**What stays open.** The note reaches owners through etcd. Old nodes are still served by a compute node that is cut off from etcd, or that has started since etcd lost the note. That is
[the open bug of given-up nodes](cut-off-nodes-serve-after-a-recovery.md) that hear of no recovery.

**Tests.** `test_spares_that_wake_with_a_half_founded_range_replace_no_later_write` in `tests/test_stale_recoveries.py`, `src/control/recovery/recovery_orders_test.cc`, and
`CopiesThatAnUnfinishedDecreeGivesUpServeOnlyAfterAnotherRecovery`.
