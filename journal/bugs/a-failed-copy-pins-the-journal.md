# A failed copy pinned its node's journal

**Found by** an independent tester (a model), on storage.

**How it showed.** One sync of one sorted file failed, and the copy was replaced within seconds. The node's journal then grew by every
byte that it was sent, to 266 MiB beside its peers' 10, and the status said that all was well.

**Cause.** A failed copy keeps the journal from its last checkpoint on, for its next start. It was never evicted, as it refuses fences, and
the status looked for failures only among a range's members.

**Fix.** The eviction's fence says what it is for. A failed copy then records that it has lost writes, repeats that as the journal is
trimmed, and keeps nothing else there. The status names a node that has such a copy.

**Rejected.** Letting go at the failure could close a range that a restart would reopen. Discarding the copy needs a write to the disk
that has just failed, and would hide the failure from the planner's choice of nodes.

**What is left.** A failed copy keeps the journal while it is still a member, as when there is no spare node, or while a range that was
split off it has no checkpoint. The status names it in both cases, and a restart mends it.

**Tests.** `src/memory/replica/replica_test.cc`, `src/compute/planner/repairs_test.cc` and `src/control/status/status_test.cc`.
