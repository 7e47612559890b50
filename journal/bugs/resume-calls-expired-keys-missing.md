# `restore --resume` called a complete restore incomplete once a saved key had expired

**Found by** an independent tester (a model), on backups.

**How it showed.** With five expired keys among 5,000, it said "4 MiB were missing" at every repeat, and added nothing.

**Cause.** A page that lacked any row counted as missing with its whole size.

**Fix.** The loader reads each key with a deadline back in the transaction that puts it, and counts the keys and values that it added and that are there. So the cluster's clocks decide what has expired, and not the command's.

**Cost.** One more step for each row of a batch that has deadlines. Its time was not measured.

**Test.** `test_a_resumed_restore_goes_by_deadlines`.
