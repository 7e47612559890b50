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
| The same last epoch | B has its start record, but not the identity record behind that. My first version lacked this. | `NO_SAME_LAST_EPOCH` |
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
