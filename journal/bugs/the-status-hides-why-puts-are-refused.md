# The status did not say what kept puts refused

**Found by** a check of the released build; the second part when that check was run again.

**How it showed.** A client opened a snapshot for a day and lost its id. The disks filled, and the operator deleted every key, as `weir status` advised. Puts stayed
refused, and the status named no snapshot. And with keys of 4 kB that share all but their ends, the files' indexes outgrew the pool: memory stayed
bounded, since puts were refused, but the status listed no problem.

**Cause.** Memory nodes reported neither their snapshots nor that bound.

**Fix.** For each range on a full disk the status names the oldest snapshot, with an id that `SNAPSHOT CLOSE` takes. A node whose indexes are over their bound shows as having a full pool.

**Cost.** Eight bytes for each copy in an inventory, in wire version 7.

**Tests.** `test_the_status_tells_how_to_close_a_snapshot_that_keeps_the_disks_full` in `tests/test_space.py`, and `Memory.IndexesThatOutgrowTheirShareStopPutsButNotDeletes`.
