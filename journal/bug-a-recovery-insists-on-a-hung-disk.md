# A recovery put the new range on a node whose disk hung

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** Three runs in a row failed after about 25 s with "has promised a later epoch", although three sound nodes were up.

**Cause.** The plan preferred the old members, and passed over only those that were absent or short of room.

**Fix.** For a new range, an old member whose disk hangs or has failed comes after all other nodes.

**What is left.** With no other node to take, it is still chosen, and by the code the run fails as before. Stop that node first. Why the founding does not end with two of three was not traced.

**Test.** `AMemberWhoseDiskHangsGivesWayToASoundNode` in `reopening_test.cc`.
