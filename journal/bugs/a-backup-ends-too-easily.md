# A backup ended on SIGHUP, and when etcd was down at its start

**Found by** testers (models).

**How it showed.** The manual says that a backup waits for its cluster for ever. But it exited with 1 if etcd did not answer at its start. SIGHUP, which nodes ignore, ended it without a last point. And `--keep 1M` meant one minute, which it never said.

**Cause.** The first reading of etcd lay outside the loop that retries, and SIGHUP had its default action.

**Fix.** The backup and the follower retry that reading and ignore SIGHUP. The backup logs the time that `--keep` gives.

**Test.** `test_it_waits_for_etcd_and_ignores_sighup`.
