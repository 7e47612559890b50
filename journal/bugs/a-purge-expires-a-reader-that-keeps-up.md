# A purge expired a backup that kept up

**Found by** an independent tester (a model), on expiry and purges.

**How it showed.** `weir backup` got `EXPIRED` beside a purge when it was 3.1 s behind. Readers are promised ten seconds.

**Cause.** The purge removed each piece of the log that was begun before its mark and closed by the end of the ten seconds. So a flush in between cost the newest changes, though their piece had begun after the purge's own flush.

**Fix.** The purge lists the closed pieces when the ten seconds begin, and removes only those.

**Test.** `APurgeKeepsTheChangesThatWereMadeWhileItWaitedForReaders`.
