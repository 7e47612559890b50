# Renewals of a snapshot took memory without bound

**Found by** an independent tester (a model), on backups.

**How it showed.** 5 MiB of calls took a compute node to 3 GiB.

**Cause.** Each renewal is a few bytes, but logs the whole pin with both of its bounds. Renewals passed none of the checks that hold writes back.

**Fix.** While 256 pin records of a range have yet to commit, openings and renewals get `BUSY`.

**Cost.** None seen. A dump renews every 15 s.

**Test.** `RenewalsAreRefusedWhileManyHaveYetToCommit` in `src/testing/sim/scenarios/pins_test.cc`, which fails without the fix.
