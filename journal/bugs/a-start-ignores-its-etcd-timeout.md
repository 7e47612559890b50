# A start ignored `--etcd-timeout`

**Found by** a recorded check, in which one start of 49 runs gave up on etcd.

**Cause.** Joining heeded the flag, but reading and writing the node's mark had 5 s of their own.

**Fix.** Each of those calls gets the flag's time.

**Test.** `EtcdClerkTest.AStartWaitsForEtcdAsLongAsItIsTold` refuses writes for 6 s.
