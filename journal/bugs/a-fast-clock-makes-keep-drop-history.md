# One share's fast clock made `--keep` drop every share's history

**Found by** an independent tester (a model), on backups.

**How it showed.** One of two processes ran for a second with a clock 30 days fast. The other, with `--keep 7d` and a right clock, then removed points that were 20 s old.

**Cause.** `--keep` counted back from the newest point's time, which any process may stamp. It also dropped a generation without reading the one that replaced it.

**Fix.** Each share records how long it has run since its points, by the monotonic clock, and `--keep` goes by that alone. `--base-period` comes due by it too. Before a drop, the base and the changes that take over are read, and an older base stays if they are damaged.

**Not chosen.** The earlier of the point's time and the process's own clock. A lone process with a fast clock would still drop all, and so would one whose clock had been slow.

**Cost.** Time for which the process is stopped does not count, so a backup that runs only now and then keeps more. After the upgrade nothing is dropped for one `--keep`. Each drop reads one base.

**Tests.** `test_a_fast_clock_drops_no_history_and_hides_no_dead_share`, `NoneIsDroppedForABaseThatCannotBeRead` and `BackupAges`.
