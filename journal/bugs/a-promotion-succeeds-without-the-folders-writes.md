# A promotion succeeded without the folder's writes

**Found by** two testers (models).

**How it showed.** `weir promote FOLDER` exited with 0, and the cluster lacked writes that the folder had.

| After | Cause |
| --- | --- |
| The cluster had never followed | It returned early for any writable cluster. |
| A rehearsal with `--as-is` | It took a writable cluster with a point for a repeat, and demoted the primary for it. |
| An interrupted promotion | It finished the point that the first run had chosen. |
| One `EIO` on a sound file | It passed over the later points with a warning. |
| A start of the backup that failed between two records | The generation that this left hid the later changes from its quick look at the folder. |
| A clock that was once ahead, and a new folder | It compared the times of points from two folders, also for `--at-least`. |

**Fix.** [One check](../one-check-for-a-promotion.md) decides each success, from a fresh reading of the whole folder. A failed read is tried three times, and then is a reason to refuse. A backup removes a generation that its progress never named, and readers pass over one that an older release has left.

**Tests.** `Promotion.*`, `FollowedFolder.*`, `BackupPoints.AGenerationThatWasNeverRecordedHoldsNoneBack`, and `test_a_switch_after_a_rehearsal_has_every_acknowledged_write`.
