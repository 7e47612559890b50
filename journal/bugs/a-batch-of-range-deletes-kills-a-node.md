# A batch of range deletes kills a compute node

An independent tester (a model), on limits, called `EraseRange` 200,000 times and then `Drain`. The owner's lane hung for 30 s and its process exited.
With 20,000 to 60,000 calls, ten times the limit were accepted, and all three memory nodes stood still for seconds.

## Cause

Nothing bounded the clears of one turn. Each walked every waiting group, and each was a waiting group itself. The limit of 2,048 went by the replicas' last count, which cannot change within a turn.
A replica copies its list of clears for each new one, which is cheap only below that limit.

## Fix

Appends were already paced by the bytes that nobody foresaw, 256 KiB for each commit. A clear now counts as 4 KiB of those, and as more for long bounds and for each batch that it must visit.
So about 64 are logged for each commit, and the replicas' count arrives in between. A clear visits only the batches that read. At most 4,096 wait, and further ones get `BUSY` at once.

I considered a bound on all open batches of a range. It would have let cold reads hold up hot counters, and increments did not need it.

It costs a burst of range deletes one commit for each 64. A new owner has no count at first, so each take-over lets a few more rounds pass.
`Scenario.OneBurstOfRangeDeletesKeepsToTheirLimit` shows it: 3,911 passed before the fix.
