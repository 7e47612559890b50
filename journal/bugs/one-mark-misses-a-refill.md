# Under `--ack memory`, a run's one mark missed the ranges that came later

**Status: fixed.** An independent tester (a model) lost two or three of four writes in 5 of 5 runs with etcd frozen, and some in 4 of 6 with etcd up.

A node started on an empty mount point, and was refilled range by range. It and one other node acknowledged writes. All crashed, the first returned on its real disk, and the other on an empty one. Most ranges opened without the writes.

## Cause

Former folders count as lost only for the ranges that the mark lists. Under `--ack memory` a write waited only for the run's first mark, as any disk from within the run shows a crash. The former folders are not from within the run, and had stopped cleanly.

## Fix

That mark covers a range only if it lists it for all former folders. Otherwise the write waits for another. So a node that has former folders needs etcd once for each range that it gains, and any other node once in its run, as before.

Counting former folders as lost for all ranges would have been simpler. But two disks that were unmounted in turn could then close ranges that neither stand-in had held.

## Tests

`ARunsMarkCoversOnlyTheRangesThatItOutdatesOnFormerFolders`. The tester's steps now leave the writes unacknowledged with etcd frozen, and closed all four ranges in 3 of 3 runs with etcd up.
