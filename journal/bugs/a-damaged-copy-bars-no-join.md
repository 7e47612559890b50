# A damaged copy did not bar a second join

**Found by** an independent tester (a model), by reading. An independent reviewer (a model) showed it in the simulator. It was not tried on real processes.

**How it showed.** A range had logged a join, and the sealed copies were left over. A recovery then founded the lower keys anew, while the last copy with the join was away.
That copy returned with a damaged file. The sealed range joined its old rows to the new range, and the copy was freed, with any writes that followed the join in its log. The damaged file need not have held any of those keys.

**Cause.** `quorum::HasOrphanedJoin` counted only copies that were neither damaged nor failed. `DropJoinedAway`, in the cluster view, had the same condition, and is the older of the two.
Neither their commits nor the journal give a reason. I take it that they were meant to keep a recovery from waiting for a copy that it cannot read.
But the plan takes the latest copy whatever its health, and says what to do if it cannot use it.

**Fix.** Both count every copy. The reviewer's patch still left out failed copies, but a restart mends those, and they would then be freed too.
I read the other tests of a copy's health in the owner, the view and the plan. They decide which copy may vote or stand in for another, or which of two equal ones is used. I found none that lets older rows pass a later copy.

**Cost.** Those keys now stay closed until `weir recover --accept-loss`. If the copy has failed, or the keys need its damaged file, the operator must first mend it, or stop its node and declare it lost.

**Tests.** `ASealedRangeIsNotJoinedAgainBesideACopyThatHasOnlyLoggedItsJoin` now runs with a sound, a damaged and a failed copy, and reopens the keys from each.
`AJoinThatIsOnlyLoggedOutweighsWholeSealedCopies` and `ACopyFromBetweenTheJoinAndASplitOutweighsWholeSealedOnes` check the plan. The scenario failed without the fix for the damaged and the failed copy. In a variant that I ran once, the sealed range was joined again after that node had stopped.
1,000 seeds beyond the promises pass. No test has damage in a file of the joined keys themselves.
