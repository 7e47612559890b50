# A recovery went back past a join without the flag

**Found by** a tester (a model), while it checked [an earlier fix](a-left-over-copy-hides-the-last-members.md).

**How it showed.** A node was away while a key was deleted, its range was joined, and the keys were split again further up. The new range's members were lost, and the old node returned.
`weir recover --accept-loss` brought the deleted key back, did not ask for `--no-unlisted-nodes`, and called the copy one from before a split. The same happened without the second split, if the node had its copies of both old ranges.

**Cause.** Only one path set the sign that a copy was from before a join: a range without copies that yields its keys to one that begins inside it. Any other shape of the ranges passed.

**Fix.** `PredatesJoin` asks the question itself, for the source of each part and for the sealed ranges above it. It is true if etcd's routes or the cluster's view have another range with those keys and a later join, or if a removal mark says that the copy's range was joined. The refusal and the report both use it.

**Not chosen.** The flag could be required for every source of another range. But a member that has merely not applied the last split is the usual survivor, and is no older than any copy that is a little behind.

**Cost.** A survivor that has missed a join now needs the flag too. `test_the_last_copy_of_a_joined_range_is_kept_for_the_recovery` had relied on its absence, and now expects the refusal first. Two tests in `test_voting.py`, which put disks back from before a join, now give it.

**Tests.** That one, `test_a_copy_from_before_a_join_needs_the_flag_if_it_begins_below_the_range`, and the three tests with `Flag` in `missed_joins_test.cc`.
