# A follower that woke late erased a promoted cluster

**Found by** an independent tester (a model).

**How it showed.** A `weir restore --follow` was paused. The secondary lost all copies, and was recovered and promoted. When the follower woke, the cluster became a secondary again, and lost all 500 writes that it had taken.

**Cause.** The recovery had set the phases' numbers back to those of etcd's hint, and a range entered any phase with a higher number.

**Fix.** Phases [rank by their role first](../secondary-roles.md#the-order-of-phases), and a proposal holds only in the phase that it was made in.

**Test.** `NoNumberOfAnEarlierRoleTakesAPromotedRangeBack`, `NoPhaseFromBeforeARecoveryFollowsTheLoadThatMendsIt`.
