# `--verify` called a folder whole although earlier points were lost

**Found by** an independent tester (a model), on backups.

**How it showed.** It exited with 0 without a middle generation's later changes, without that whole generation, and without the first one's `base`. Each lost 4 or 5 of 12 points.

**Cause.** A hole between generations looked like a gap of the feed, and a generation without `base` like one that was being dropped.

**Fix.** Each `base` names the point that the earlier generations had reached, and their files must lead there, as they must to the share's progress. A generation is now dropped by one rename, so one that has files but no `base` is damaged.

**Bases of version 1.** A `base` from before 0.3.0 names no such point, so a hole right before it passed for a gap of the feed until 0.5.0. The two cannot be told apart: version 1 writes the same bytes after a gap as after a base that was merely due, so the two folders are equal. A restore to a time in that hole is refused either way. `--verify` now fails on such a hole, and calls it unverifiable (`AGapBeforeABaseOfVersion1CannotBeVerified`). The price is a failure for a true gap too, until the generations before it are moved away.

**Test.** `VerifyingTellsMissingFilesFromAGapOfTheFeed`.
