# An upgrade with a change of `--ack` hid a crash

**Found by** an independent tester (a model), on operations.

**How it showed.** 0.1.0 or 0.1.1 crashed under `--ack memory`. The operator emptied etcd, and started 0.1.2 under `--ack disk`. No loss was noticed, so the ranges opened without the last writes.

**Cause.** [The earlier fix](a-change-of-ack-hides-a-crash.md) goes by the file `node-acks-from-memory`, and took its absence for `--ack disk`. Those releases never made it.

**Fix.** The crash of such a release is a loss unless etcd shows that `--ack` has not changed. A change takes an empty etcd. So it is ruled out by a mark of these folders, and by a
cluster's record with `first_range`, which one that a node wrote anew lacks. The folders of those releases have no `node-run`.

**Failed attempts.** A first version went by the mark alone. It closed the ranges after 0.1.0 had crashed under `--ack disk` within 2 s of its start, before its first mark.

**Cost.** If 0.1.0 or 0.1.1 crashes under `--ack disk`, etcd loses its data too, and the next start is the upgrade, the ranges close although nothing is lost. `weir recover --accept-loss`
reopens them. A start of the old release before the upgrade avoids that.

**Test.** `test_the_crash_of_a_release_that_left_no_record_of_its_ack_is_a_loss` in `tests/test_ack_changes.py` fails without the fix. The test after it guards the cases that must stay open.
