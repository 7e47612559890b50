# Deletes end as UNKNOWN on a healthy cluster

An independent tester (a model), on what the journal admits, piped 24,000 `DEL`s of cold keys at disks of 1,000 reads a second. Half got `UNKNOWN`.
Another, on upgrades, got `UNKNOWN` for `DEL`s around a join that followed a recovery. The simulator had also lost a `DEL`'s outcome in a few seeds.

## Two causes

A lone `DEL` was [logged before its key was read](../counted-erases.md). From then on it could not be refused, so a read that was slow, refused or no longer possible left only `UNKNOWN`.

And the writes that queue behind a group's batch had no time limit. A group reads 64 keys at a time, so thousands of them outlasted their client's five seconds.

## Attempts

I first kept the shortcut, and took it only while the lane had under 256 reads for writes open and none had lately been slow. A test with disks of 100 reads a second still gave `UNKNOWN`.
I blamed the fixed bound, and deleted the shortcut. The tester's script then got worse: 22,464 of 24,000. Only then did I see that all its keys were in one group, which probably failed the first attempt too.

## Fix

A write that has queued for 2 s when its batch would begin is refused, by the limit that paced appends already had. The script then gave no `UNKNOWN`.

The shortcut stays deleted, as no bound mends the join or a read that fails for good. A `DEL` reads first, like every other write that reports something.
Open outcomes that 0.2.0 stored are now just bytes in the retry table. No client can ask for them, as the upgrade ends all connections of that release.

A `DEL` takes two round trips to the memory nodes again, as in 0.1.3, and the replies behind it on its connection wait for both. It no longer writes a tombstone for an absent key.
The scenario that demanded one round trip went with the shortcut.

`Scenario.WritesThatQueueTooLongInOneGroupAreRefusedInTime` shows the second cause. The first has no test of its own, as its code is gone; the tester's script for the join passes.
