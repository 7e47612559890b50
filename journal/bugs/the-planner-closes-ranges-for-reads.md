# Moves, splits and stalls closed ranges for reads while etcd and a copy were away

**Found by** an independent tester (a model), on the fixes to the core. etcd and one memory node died, and clients only read.
The planner split the range that the reads made hot, and every `GET` then got `BUSY`. Just after a compute node had joined, its moves closed 8 of 24 ranges.

**Cause.** A commit on two copies needs etcd. A take-over fenced the healthy owner, and only then found that its start record could not commit. A split likewise hid the upper keys first.

**A first fix** had the planner wait until etcd had answered since a copy went. It judged by old news, and still closed 2 of 24 ranges. Once all 24 closed.
A developer (a model) got the same without the planner: a pause of 0.6 s of one compute node closed its 12 ranges, and one of the other closed the rest, in two runs of two. A busy machine makes such pauses.

**Fix.** The lane that is about to fence or split first runs a `CommitCheck`: three replicas must answer, or a quorum must be able to leave marks. That covers the operator's moves and splits too.
A fail-over does so only if a replica is out of touch, and goes by each node's last mark, so it seldom waits for etcd. While a check drags on, the lane sends clients to the old owner.
The pauses then closed no range in three runs, and the moves none in six.

A first version passed its scenarios and still closed all 24 ranges. An unsigned duration made a failed mark look recent. Only the run of real processes showed that.

**Cost.** A move or split takes one more round trip, and a call to etcd if a copy is 3 ms late. So does a fail-over beside a memory node that is away, but for the call.

## What is left

- The second fault comes in the milliseconds between the check and the commit.
- An owner stalls before the faults are noticed. That takes up to 2.5 s for etcd unless a write asks for a mark, and about half a second for a memory node that goes silent.
- etcd answers reads, takes no writes, and the nodes' marks are up to date.
- The taker or the replicas run 0.4.0. A join checks only by the planner's last look.

## Why a new owner does not serve reads without marks

This was reasoned, and not built. The adopted log may end with writes that the last owner acknowledged just before the third copy went, so a new owner must show them.
But they may as well have come just after. They are then on two disks only, and would vanish unnoticed with those, after they had been read.
A log without such an end is no safer. The third copy may hold a later write, which only the start record keeps out. If two disks went back, it would land after its sender's fence.

**Tests.** `two_copies_without_etcd_test.cc`, of which four fail without the check, and one shows the first open case. `test_without_the_third_copy_and_etcd_an_owner_that_stalls_keeps_its_range`. The planner's own rule has two tests in `planner_test.cc`.
