# `weir recover` rebuilt ranges that were serving

**Found by** an independent tester (a model), on deployment.

**How it showed.** The certificates of two memory nodes expired. Their open connections went on, and no write failed. But `weir status` called
the ranges closed and advised `weir recover --accept-loss`, which rebuilt them from the third copy. That one was behind, and 17,780 to 29,040 acknowledged writes were gone.

**Cause.** A copy counted only if the asking program itself could reach it, whatever its owner said.

**Fix.** In two steps. The commands first learnt to give up nothing while a node refuses their credentials, or while etcd and an owner hear from it.
That stopped the loss, but the ranges were still shown as unserved, and the guard rested on etcd. Now a command asks each owner whose quorum it cannot see to prove it, with
a round to the replicas. Such a range is shown as served, and is never reopened.

**Not chosen.** The owner's list of caught-up copies proves nothing, as an idle owner does not know that its replicas have frozen.

**Cost.** One more call for each such range. While two replicas are frozen, each look may take a second longer.

**Test.** `test_a_range_that_its_owner_serves_is_neither_shown_closed_nor_recovered` in `tests/test_recovery.py`.
