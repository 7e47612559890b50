# A route without copies hid ranges that had some, and a recovery emptied them

**Found by** an independent tester (a model), on the operator's tools, in two forms. An earlier tester had twice seen a recovery across a missed join read nil, without a cause.

**How it showed.** Another cluster's route had been written into etcd. The status called a serving range closed, and after the recovery that it advised, every key read nil. In the second form, all
disks were put back to before a join and a split. The recovery then lost keys that all three snapshots held.

**Cause.** The chart let the route with the later epoch or join win, even if none of its nodes had a copy. The range with the data counted as obsolete, and was buried once its keys had been started empty.
An owner that had lost its quorum likewise outweighed the one copy that was left, if that had missed a join. That would explain the earlier lead, but was seen only in a unit test.

**Fix.** A range of which no copy is left or can turn up yields the keys that another range has copies of. Such an owner counts for no more than a route.

**Not chosen.** Preferring copies to any route. While a route's nodes are only silent, they may hold all that was written since a recovery. For the same reason the route stays in etcd until its keys are served.

**Tests.** `ARouteWithoutCopiesDoesNotOutweighAServedRange` and the two after it, in `src/control/view/cluster_view_test.cc`.
