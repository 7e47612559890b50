# `weir recover` gave up a node that it did not name

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** After a power cut, a node that had been replaced came up on its old disk, and its replacement was slow to start. The recovery went back to the
left-over copy and named only the two dead nodes. The 500 writes that the replacement held were gone.

**Cause.** The replica set came from the best copy that answered. A change of replicas does not raise the epoch, so the map's newer set did not outweigh it.

**Fix.** Every silent node that the map or any copy names counts. The status names it, and the recovery waits until it answers or is declared lost, and then lists it as given up.

**Test.** `WaitsForTheNodeThatReplacedItAndNamesIt` in `src/control/recovery/reopening_test.cc`.
