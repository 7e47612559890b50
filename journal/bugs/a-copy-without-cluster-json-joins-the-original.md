# A copy without `cluster.json` wrote to the original

**Found by** an independent tester (a model), on an operator's slips.

**How it showed.** A stopped local cluster with five memory nodes was copied without `cluster.json`, and the copy was started on other ports with three. Writes to the copy overwrote
400 of 400 keys of the original, in 3 of 3 runs.

**Cause.** `weir local up` took the folder for new. The copied etcd listed the two other memory nodes at the original's addresses, and they had the same cluster id.

**Fix.** `up` makes no new cluster on an etcd folder that has data. The memory nodes' folders alone tell of no addresses, so they still open after `cluster.json` is lost.

**Failed attempt.** The first form also refused the try after a failed first `up`, if etcd's folder had been made beforehand. Another tester (a model) found that. The undo now removes what etcd made there.

**Cost.** After losing `cluster.json`, the etcd folders must be emptied too.

**Tests.** `test_a_copy_without_its_cluster_file_is_no_new_cluster` fails without the fix, and `test_a_failed_first_up_does_not_pass_for_an_earlier_cluster` with its first form.
