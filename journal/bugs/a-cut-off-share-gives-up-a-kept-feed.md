# A share that is cut off gives up a feed that is still kept

An independent tester (a model), on the fixes to backups, cut one of two shares off for 45 s. It said `EXPIRED` and began a new base, and the whole backup had no point until that ended.

The [rule for a dead node](a-dead-node-keeps-a-backup-from-a-new-base.md) took ten new points as proof that the cluster was in service. But the other share had taken them.

Before it gives up, a share now opens a feed on all keys itself, which waits until it reaches every range, and then reads once more. That costs one more freeze of the ranges.

`test_a_share_that_was_cut_off_carries_on_without_a_new_base` shows it.
