# SIGTERM during a needed base saved no point, and the backup exited with 0

**Found by** an independent tester (a model), on backups.

**How it showed.** After a gap of the feed, the backup exited 0.2 s after the signal with its usual summary. No write since the gap could be restored. It also exited with 0 when it gave up on a silent cluster.

**Cause.** It stopped once the changes had reached the last point, whether or not a base led there.

**Fix.** It stops once that point can be restored, and otherwise exits with 1 after its ten seconds.

**Cost.** A stop during a long first base now takes ten seconds and exits with 1.

**Test.** `test_a_stop_waits_for_the_base_or_fails`.
