# `weir init --clone` marks nothing if the original was once a clone

**Found by** a model tester.

**How it showed.** The command said "Nothing to do" in a copy of such a cluster and its etcd. A node that had been through a recovery in the copy was then admitted by the original, whose other nodes ended as retired.

**Cause.** Any lineage with a clone's entry was taken for a repeat of the command, but that entry stays for the cluster's life.

**Fix.** The command always adds an entry. A repeat adds a second, which is harmless, and is refused once nodes run.

**Test.** `InitTest.ANodeOfACloneBringsNoRecoveryToTheOriginal`.
