# A recovery put the new range on a node whose disk hung

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** Three runs in a row failed after about 25 s with "has promised a later epoch", although three sound nodes were up.

**Cause.** The plan preferred the old members, and passed over only those that were absent or short of room. A recovery needs a promise from every replica that its order does not list as absent, and a hung disk stores none.

**Fix.** A node whose disk hangs or has failed counts like one that does not answer. It may only stand in for the third replica, and is not waited for.

**Failed attempts.** The first fix only put such a node last, so a cluster without a spare still failed.

**Cost.** The range has two copies until the disk works or the node is replaced.

**Tests.** `AMemberWhoseDiskHangsGivesWayToASoundNode`, `AMemberWhoseDiskHangsIsNotWaitedFor`, and `test_a_recovery_goes_on_without_a_hung_disk` in `tests/test_hangs.py`.
