# A node that was cut off with two memory nodes was never fenced

**Found by** an independent tester (a model), on leases.

**How it showed.** A zone with one compute node and two memory nodes was cut off for 3 s. A client gave its `SET` up after 1 s, and wrote the key through another zone. After the cut the first write
replaced the second, in 8 rounds of 8. `/readyz` gave 200 throughout.

**Cause.** Any two memory nodes renewed the lease. This bug, [the proxy's](two-leases-add-up.md) and [the starved lane's](a-starved-lane-is-not-fenced.md) are of one kind:
the lease proved that one thread reached some nodes. A client needs more, namely that nobody can have written its key while its own write was held up.

**Fix.** One rule replaces that. A lease period ends 90 ms after the oldest sign of life on a write's way: each loop of the node, and a quorum of each range's replicas.
Two sides of a partition cannot both have a range's quorum. So the node now asks all memory nodes that hold copies.

A range without a quorum must not stop all writes. So the next lease period names the silent nodes, each write carries their names, and an owner refuses it if its replicas need them.
When one returns, that lease period ends too, since TCP may now deliver old input.

**Not chosen,** on paper.

| Option | Why not |
| --- | --- |
| Bound each write's own age at its owner | In this bug the bytes wait in the client's kernel, so they look new when they come. And any write that waits 90 ms, as in a fail-over or a bulk load, would be refused. |
| Answers from two zones | Zones are optional, and partitions need not follow them. |
| Answers from most memory nodes | The other side needs only two, if they are the key's. The process test is that case. |
| A lease period for each range | It would spare the other ranges two fences. But deadlines are extended for a whole lane, so each range would need its own calls. |

**Cost.** When two replicas of any range are silent for 90 ms, every compute node and proxy is fenced, and again when they return. That costs each connection a `BUSY`, whatever its keys. With three memory nodes it was always so.
A compute node makes 44 round trips a second to each memory node that holds copies, where it made them to three. So that cost now grows with both kinds of node.
Four compute nodes and 24 memory nodes idled on 0.66 cores, where it was 0.27; one run each, on a crowded machine. Larger clusters were not measured.

**What remains.** A node that reaches the replicas is not fenced when only its link to the client or to the owner fails; see [the abandoned write](an-abandoned-write-lands-late.md).
A partition that began just as a copy moved was [judged by the earlier set](a-stale-route-misleads-the-fence.md).

**Tests.** `tests/test_abandoned_writes.py`, the recorded `cut_off_with_memory_nodes`, and `src/testing/sim/scenarios/abandoned_writes_test.cc`, which tries every split of five memory nodes that leaves the owner its quorum. All three failed without the fix.
