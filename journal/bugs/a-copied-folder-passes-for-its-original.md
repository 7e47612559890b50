# A copied folder passed for its original

**Found by** an independent tester (a model), on the operator's tools, who tried to break [the fix for `--dir`](dir-acts-on-another-cluster.md).

**How it showed.** While a copy of the stopped cluster A ran, `dump --dir A` replaced A's backup with the copy's data. A copy whose `base-port` had been
edited ran beside A, and its clients overwrote A's keys.

**Cause.** A copy has the same cluster id and node names, so every handshake passes. On other ports, its etcd still holds the original's addresses.

**Fix.** Commands with `--dir` refuse while none of that folder's processes runs. A `cluster.json` whose `base-port` no longer fits its nodes' addresses is refused.

**What stays.** A clone of a deployed cluster's disks and etcd is that same cluster to every node. It must not be able to reach the original.

**Cost.** `dump --dir` on a stopped cluster fails at once, where it used to wait. Another user of the machine cannot see the processes, and needs `--etcd-endpoints`.

**Tests.** `test_a_folder_does_not_stand_for_its_running_copy` and `test_a_folder_keeps_its_ports` in `tests/test_identity.py`. Both fail without the fix.
