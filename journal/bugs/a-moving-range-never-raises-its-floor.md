# A range that kept changing owner never raised its floor

**Found by** the [simulator](../million-seeds.md).

**How it showed.** While a range changed owner more often than every 3 s, its merges dropped no old version, and its repairs did not take effect.

**Cause.** A new owner cannot know what its predecessors' readers use, so it held the floor at 0 for its first 3 s.

**Fix.** It now holds it at the start of the sixteenth term before its own, which the log's history always has. So the floor trails by sixteen owners at most.
A pin is refused if its position was named sixteen or more epochs ago, since some owner may have let that go; the client then takes its snapshot again.
Repairs [no longer wait for the floor](a-repair-waits-for-a-snapshot.md) at all.

**Rejected on paper.** Handing the readers on through the replicas. That needs a new message that every young owner sends often, and still misses an owner's last reads.

**Cost.** A scan without a lasting snapshot starts over if its range changes owner sixteen times while it runs.

**Test.** `ARangeWhoseOwnerKeepsChangingDropsOldVersionsButKeepsItsPins` in `src/testing/sim/scenarios/moves_test.cc`.
