# A replaced process took its name back from a wiped etcd

**Found by** an independent tester (a model), who tried to break the fix for replaced processes.

**How it showed.** The old process reached the empty etcd first. Its successor was told that the name was in use. No data was lost.

**Cause.** A lease at another address refused every process, whichever had started later.

**Fix.** A running process takes the name from one that started earlier, which then stops.

**Cost.** None seen.

**Test.** `AReplacedNodeThatReachesAWipedEtcdFirstLosesTheNameAgain` in `src/control/membership/membership_test.cc`, which fails without the fix.
