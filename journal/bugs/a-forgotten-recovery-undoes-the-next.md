# A recovery that etcd had forgotten undid the next

**Found by** an independent tester (a model), on the disaster procedures.

**How it showed.** A range was reopened. Its new nodes went away, etcd lost its data, and another recovery went back to the older copies. Clients wrote. When the nodes of the
first recovery returned, their data replaced those writes.

**Cause.** A recovery leapt from the highest epoch that it could see. Nothing that answered knew of the first leap, so the second was no higher.

**Failed attempts.** The first fix leapt from the wall clock if that was higher, each second since 2025 counting as one leap. A clock that read earlier than at the first recovery still undid the second. With right clocks, the first one's writes were freed unasked.
It was then held that only a clock can order the two. But they need no order.

**Fix.** A developer (a model) gave the cluster a **lineage**: the set of its recoveries, each with a random draw. It is in etcd's record, in every node's memory and on the memory nodes' disks. A recovery waits until its nodes have saved it.
A node joins only if its lineage includes etcd's, or the reverse. Otherwise it refuses before it opens its copies, and names the [three ways out](../../docs/recovery.md#rival-histories). A running node stops.
A memory node that was only cut off could be called before it reaches etcd, so a recovery removes the addresses of the silent ones until they register again. Without that, the test read the rival's value.
With only that, the range stayed closed in 6 of 8 runs: dials from before the recovery got through once the cut healed. So a compute node also drops its connections to a node without an address.

A recovery from before level 2, or by an older program, is in no lineage. A developer (a model) reproduced that its nodes still undid a later one whose clock read earlier. But its leap is on their disks.
So a memory node also refuses to start if it has missed [any recorded recovery](one-more-recovery-lifts-a-refusal.md), and yet one of its copies has promised a higher leap that has no record.

An earlier design gave each range a lineage. That would have changed five formats, and every rule that compares epochs. A node that is kept out as a whole needs none of that.

**Cost.** Two histories are rivals even if their recoveries reopened other keys, or nothing in the end. The operator must then merge them. Each node has one more thread, which asks etcd three times in about 5 s.
A recovery needs its memory nodes to reach etcd, and one that missed it needs etcd to return. Epochs of reopened ranges have 16 digits, as the clock still orders merged histories.

**Since 0.5.** By [the rule of histories](../histories.md), a recovery names its survivors, and the handshake carries the latest one. So a rival is kept out whether or not its own recovery left a record, and whether or not it reaches etcd. No clock orders recoveries any more. Recoveries that a release before 0.5 ran are settled by `weir upgrade finish`. Until then, one that left no record is no longer noticed by its leap. `tests/test_rival_histories.py`, `tests/test_retired_nodes.py` and `LineageTest` test that.
