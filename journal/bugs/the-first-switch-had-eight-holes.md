# The first switch that asked the old primary had eight holes

**Found by** a tester (a model), in [that design](../one-check-for-a-promotion.md#the-old-primary) as 69afdbca had it.

| What showed | Cause | Fix |
| --- | --- | --- |
| Two secondaries of one folder were both promoted, with no flag. | A demoted primary answered everyone. | The notice names one successor for each term, and only one writer can create it. For secondaries of different folders, which the tester tried next, the demoted phase names the first folder. |
| After a repeat of `--without-primary`, the old primary came back writable. | The repeat's request replaced the notice. | They are two files. |
| A process without the secret stopped the primary, by locking a request that was left over. | A lock stood for a live command. | The request must repeat a fresh challenge. |
| A promotion that was interrupted in its last step advised to promote the old primary, and both took writes. | The advice ignored that the step might still land. | It is given only while there is no notice. |
| A range of the secondary was recovered while the promotion waited, and became writable and empty. | It asked all ranges only when the phase changed. | It [asks them before each step](a-promotion-overlooked-a-recovery.md). |
| A switch was called off while the backup was down, and a later notice was void from the start. | It named the last term that the backup had seen. | A notice that was never heeded passes on to the new term, unless the cluster was promoted from a backup since. |
| A secondary loaded another cluster's base, which had been copied in beside the old file `cluster`. | Only that file was compared. | Each reading of the catalog also compares the bases' clusters. |
| A cluster that had been promoted once could not undo `weir demote --to-follow`. | The sign that a load had begun was never reset. | A demotion resets it. |

**Tests.** `test_only_a_live_request_stops_a_primary_and_it_has_one_successor`, the two tests after it, `Promotion.*` and `FollowedFolder.GivesNothingOfAnotherClusterThatWasCopiedIntoIt`. No process test interrupts the last step, or recovers a range during a promotion; the tester's scripts do.
