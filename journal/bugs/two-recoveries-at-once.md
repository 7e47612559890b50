# Two recoveries could run at once

**Found by** an independent tester (a model), as a lead that it had no time for.

**How it showed.** Two commands that were started together both planned a recovery of the same range, and both reported it. No loss was seen. By the code, two that see different nodes answer can give the same keys to different replicas.

**Cause.** Nothing kept them apart.

**Fix.** The command holds a key in etcd under a lease, and plans only once it has it. It renews the lease before each step, and stops if that has run out.

**Cost.** After a recovery was killed, the next waits up to 20 s.

**Test.** `test_of_two_recoveries_at_once_only_one_acts` in `tests/test_recovery.py`.
