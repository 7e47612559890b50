# A damaged copy does not keep old rows from being joined again (open)

**Found by** an independent tester (a model), by reading. An independent reviewer (a model) showed it in the simulator. It has not been tried on real processes.

**How it shows.** Play `ASealedRangeIsNotJoinedAgainBesideACopyThatHasOnlyLoggedItsJoin`, and cut the sorted files of the copy that has logged the join. The sealed range is then joined to the recovered one, and that copy is freed.
Any writes behind the join in its log go with it, although that log was whole. It takes the loss of two disks and a recovery first.

**Cause.** `quorum::HasOrphanedJoin` passes over a copy with any damage, even in other keys.

**A fix.** Without the condition on `damage`, that scenario passes. A recovery can already draw on a damaged copy. No seeds were run with this change, so it is not applied.
