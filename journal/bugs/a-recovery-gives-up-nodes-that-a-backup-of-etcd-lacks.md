# A recovery gave up nodes that a restored etcd did not list

**Found by** an independent tester (a model), on the disaster procedures.

**How it showed.** etcd was put back to a backup from before three memory nodes had joined and a range had been split off to them. While those nodes were switched off,
`weir recover --accept-loss` started the range's keys empty, with no node declared lost.

**Cause.** The command asked for `--no-unlisted-nodes` only if the cluster's record was marked `rewritten`, which happened after [a wipe](a-recovery-gives-up-nodes-that-etcd-forgot.md).
A backup has no such mark, and its list of nodes is as incomplete.

**Fix.** Nothing in etcd can show that it is whole. So keys that no node knows of start empty only with `--no-unlisted-nodes`, and the status says so. The mark is neither written nor read.

**Failed attempts.** The first fix counted on tombstones to name such nodes. Only a range that is known is looked up in those, and their nodes may be gone too.

**Cost.** The flag is needed where etcd's list is whole too. Two tests in `tests/test_voting.py` now give it.

**Test.** `tests/test_restored_etcd.py` fails without the fix.
