# A take-over in two round trips

A stalled owner may cost a write 50 ms in all, and noticing the stall takes 12 to 15 of them. The [wire model](hiding-a-stalled-owner.md) needed a take-over of two round trips,
at 50 µs for each range on the lane and 25 on a replica.

## What a waiting write paid

| Step | Before | Now |
| --- | --- | --- |
| Fence | A round trip and a sync | The same. The reply also has the log's tail and a segment. |
| Recheck of the tickets | A round trip | Only if the replies show another take-over, or a restart |
| `Sync` | A round trip, and one more between replicas if their logs differ in length | Only for a replica whose log is no prefix within the tail |
| Start record | A round trip and a sync | The same |
| The write itself | A round trip and a sync | It goes with the start record. |
| In all | Five or six round trips, and three syncs | Two round trips and two syncs |

It is still one procedure, for every caller. Each of the three savings is decided apart from the others, and the second for each replica. A turn's fences already shared a packet and a journal sync.
The third replica used to be fenced twice, since its reply came after the log was adopted. The follower now takes that reply, if it is from a voter that the adopted log names.

## The recheck

The recheck guards against one thing. Replica A answers, loses its disk and the promise with it, and then helps an earlier epoch to commit. B answers later and lags, so the successor misses that write.

| Option | Result |
| --- | --- |
| Always recheck | Safe, and what Weir did. It costs a round trip, and 20 ms if a replica stalls between the two. |
| Never recheck a majority of voters, and make every take-over from all members commit its start on each of its voters | Safe in Spin, and the planned design. But a voter that is slow, full or dead then keeps a range from reopening, and every lane must follow the rule for any to be safe. Not built. |
| **Recheck unless a majority of voters is undisturbed:** their logs end in the same epoch, and they had promised no later one | Chosen. Safe in Spin, with 10.8 million states for two successors and two restarts. |

A can count again in only two ways, and B has seen either. An owner lets it rejoin, and then B's log names its new boot id, which voids A's reply. Or a take-over from all members counts it, and then B has promised that epoch.
So the successor itself can tell when the recheck is needed, and no other take-over changes. The price is a third round trip after a rival's failed attempt.

Spin and a scripted scenario each lose a write without any one of the three parts.

| Part | Why | Macro |
| --- | --- | --- |
| The previous promise | B was fenced by the other take-over, and has none of its records. | `NO_PREVIOUS_PROMISE` |
| The same last epoch | B has its start record, but not the identity record behind that. | `NO_SAME_LAST_EPOCH` |
| Void replies | A rejoined under the old owner. With a recheck always, this rule had been redundant. | `NO_VOID_REPLIES` |

An empty voter is never undisturbed, so its old replies need no rule of their own. Without a recheck it is fenced anew before it counts. The model at first lacked that, and logged an outdated identity.

## The tail

The design sent the last 32 KiB from what all replicas hold. Replicas learn that point only with each grant, so nearly every reply would have been full: 14 MB for 150 ranges. The reply now has only the unapplied records,
which a stalled owner leaves few of. A replica that lacks committed records gets a `Sync`, as before.

The tail becomes the beginning of the owner's window, so followers send it like any record. It stops at a split, since only a `Sync` checks that a split drops no keys. The owner checks its checksums,
or a replica with a damaged one would fail every attempt. It is left out if a replica is short of room, as it could use up the few bytes that are always there for a start record.

## Writes behind the start record

A claim passes writes on once a quorum takes records, unless the range is sealed or this epoch joins keys to it. They commit only with the start record, by the rule that was there already. A write that reads waits for that commit,
since the owner does not know the keys of the adopted tail. Lookups wait too, and so take three round trips.

Early answers, for retries that two replies hold, are not built. They would gain one round trip for those writes alone.

## The CPU for each range

A compute node with 150 idle ranges was killed, and one that had just started took them over. 64 clients had written to them. The figures are the CPU time of the lane, and of a replica's threads for calls and verbs, in the next 300 ms.
The machine had a load of 100 to 400, so waits meant nothing.

| | Lane, µs a range, in three runs | Replica, µs a range |
| --- | --- | --- |
| Before | 124, 131, 124 | 34 to 59 |
| Now | 84, 99, 83 | 35 to 52 |
| The aim | 50 | 25 |

**The aim is missed,** though the figures are well below the 200 µs at which the wire model failed. The second build also had other changes to the loops and the memtables.

- Two round trips by themselves gained no CPU that could be seen. Counting the whole process, the successor took 98 to 173 µs before and 116 to 181 after. I had expected fewer calls to show.
- The lane then parsed only the adopted log's retry table, and stopped looking at every other claim twice for a join. Those two were measured together.
- The profile is flat. Half of the lane's samples are in the kernel, many of them page faults, which a process that has run for a while should not have. That was not measured.
- Each replica still copies and encodes its whole retry table. With thousands of clients on a range, that will be the main cost. Asking only one replica for it would cost a round trip whenever that one stalls.

The journals were in memory, where a sync ends at once. A replica made 3 to 124 of them for all 150 ranges before, and 32 to 113 now.

## What no test covers

The simulator misses the removal of two rules: that a late reply from before a rejoin is not used, and that a fence grants no segment until an imported checkpoint is saved. A scenario for the first passed without its rule, and was dropped.
Nor does a test show that a log which a recovery has barred answers no write behind its start record.

## A finding of the sweeps

One seed in the first 8,500 failed, in a run beyond the promised faults. A range was sealed and joined to the one below, and a write to its keys was acknowledged there. Several disks were then lost, and the operator recovered twice.
The second recovery stopped at the sealed range's first key, and its left-over copies were joined again. So the write was lost, although the checker had found a copy that still held it.

The trace points to the plan of the recovery (`SealedAbove`), which this change did not touch. That is not proven. The seed belongs to a draft of this change, and there is no test for it yet.
A later seed took the same course, and [that was fixed](recovery-by-founding.md#a-join-that-a-copy-has-only-logged), and later also for [a damaged copy](bugs/a-damaged-copy-bars-no-join.md).
