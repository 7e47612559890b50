# A recovery passed over a closed range whose swap had just ended

**Found by** an independent tester (a model), in the simulator: seed 5002256 of release 0.2.0, beyond the promises.

**How it showed.** Every take-over of a range advised `weir recover --accept-loss`, and that found nothing closed.

**Cause.** Two of four copies were lost. One of the others had logged the end of the swap, after which a quorum is three. Owners and the status share `quorum::Decide`, but gave it different evidence.
Owners rank copies by the ends of their logs. The status ranked them by what they had applied, went by the copy that was still in the swap, and found two enough.

**Fix.** The status ranks by the ends of the logs too. With that change alone, the seed takes the same course up to the recovery, which reopens the range.

**Failed attempts.** None. The tester's reading was right.

**What is left.** An inventory has only the node identities that a copy has applied, and a take-over also sees those that are only logged. No run has shown a range that stays closed by that.

**Cost.** None.

**Test.** `ARangeIsClosedOnceOneLogHasEndedItsSwapThoughNoneHasAppliedThat`.
