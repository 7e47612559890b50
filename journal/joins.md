# Joining ranges

A queue or a time-ordered ledger leaves a trail of emptied ranges. Each costs a segment on three nodes, a claim, and a call in
every scan that crosses it.

## The rows travel in the record

The starting design brings both ranges to one owner and one replica set, and has each replica merge its two trees. These
options were weighed on paper; only the last was built.

| Option | For | Against |
| --- | --- | --- |
| Each replica merges its own two trees | Any size | One log's record depends on another log. A replica that lags on the upper range, has lost it, or replays the two in another order cannot apply it. It needs a replica change first, and positions that jump. |
| Seal both, and found a new range from their rows | A fresh tree, with nothing stale | Both must be small, and two dead ranges are left |
| The lower range's tree is replaced by the rows of both | The same | The lower one may grow or get a pin after the seal, so the seal needs an abort: two-phase commit |
| The record carries the upper range's live rows | One log, any replica set, and the lower range can always accept | At most 1 MiB of rows. The lower tree may hold stale keys of the upper range from before their split. |

The stale keys are the price. Files and memtables that a split left shared still hold them, and widening the bounds would bring
them back to life. The tree therefore masks all versions of the new keys from before the join.

A range with more than 1 MiB of stragglers is not joined. That is a thousandth of a full one, so a ledger that keeps 1% of its
old trips keeps its ranges too.

## The join is part of a take-over

The lower range needs an epoch above the upper one's anyway, or routes to the upper keys would never be replaced. Putting the
record right behind that start record gave three things at no cost. Bounds still only shrink within an epoch. Nothing is served
before the join commits. And no lane has to call another: whoever holds the sealed range just takes the one below.
The lower range's writes pause as for a move.

## Once only

A successor that adopts a seal cannot know whether the join has happened. "The range below still ends at my first key" is not
enough: it may have taken the rows in and split at that very key again, and a second join would then overwrite newer data.
My first idea was a link from each range to the id of the next. But `recover --accept-loss` makes ends that name nobody, and
a sealed range would take that for "joined" and free its only copies. The epoch of the split that made the end has a safe default, 0.

## Positions

A position is a byte offset, and the window, the tail and the flush trigger all subtract positions to get sizes. Making them
continue above both logs would have touched all that. Instead a position that is named to a client carries the owner's epoch, and
one from before the last join is refused; the client takes its snapshot again. Pins are looked up by number and have their own
bounds, so the lower range's survive. A range with a pin is not sealed, so snapshots that always overlap keep it from being joined.

## Whose splits are undone

Joining every small, quiet range would undo `weir split` on a new store within seconds. A time limit kept in etcd would not survive
its loss. So the split record says who asked, and an operator's boundary stays until its range has erased keys and has none left.

Scans that crossed an emptied range counted as its load, so polling a queue's head would have kept just those ranges apart. A page
with no rows now counts for nothing.

## What the checks found

`model/join.pml` passes with 3.3 million states: a chain of three, a second split at the same key, deposed owners and any hint.
It fails with each of 17 rules removed. Reading the design for that model found two holes:

| Hole | Fix |
| --- | --- |
| Two disks that are replaced one after the other lose both final tombstones. A third node that returns with the range from before its seal could then be adopted, and two ranges would own its keys. | A take-over also ends if a served route has its first key, under a join later than its log. That [was not enough](#lost-tombstones). |
| A pin for the upper range that arrived after the join found the lower range's pin of that snapshot, and was answered with success | The pin must cover the keys |

The [simulator](simulator.md) then found two faults of liveness, and no wrong answer:

| Found in | Fault | Fix |
| --- | --- | --- |
| About 1 seed in 300, and once on 3,000 real ranges | Two sealed ranges on one lane, with a stale hint, each replaced what the other had left with the lower range's claim. That range was taken over 31,000 times without a join. | The claim asks the lane for any sealed range that fits |
| 1 seed in 15,000 | Sealed copies that came back after a power cut were taken again for ever, as burial waited for an absent replica | A sealed log needs no other to be heard |
| 1 seed in 20,000 | A sealed range was taken again in the epoch of its join, and then its two other copies lost their disks. The last was never buried, as the join seemed no later than its log. | The join is compared with the seal's epoch |

The recorded fault test found that the planner took a join for a split that had yet to be judged, so the last range was never split for load again.

## Lost tombstones

A [seed](million-seeds.md#lost-tombstones-and-a-full-pool) reached the first hole, and passed only because the taker's routes were fresh. A scripted run
with a compute node that had just started then read an overwritten value. It takes three faults: one replica is away during the
join, the second is wiped at any time after it, and the third gets an old disk that etcd does not unmask. The same three faults
brought back a range that had moved to other nodes, where there was no guard at all.

The wiped node is the weak one. An old disk shows a stale copy, which is found and buried again. An empty one shows nothing, so
nobody restores its tombstone, and it counts as whole. A basis without a suspect therefore needs no guard. These options were
weighed on paper; only the last was built.

| Option | Against |
| --- | --- |
| The range below must confirm that it still ends here | The only one that is safe whoever answers. But after a power cut with one wiped disk, each range would wait for the one below, and a closed range would close those above. Nothing for moves. |
| Seal only once all three replicas hold an intent to | A new record and state, and no join while a replica is away. Nothing for moves. |
| Keep the sealed range alive until all three hold the seal | A dead node never does |
| Former replicas restore each other's tombstones | Memory nodes do not know each other, and each restart would cost a message for every range that ever left |
| With a suspect in the basis, ask all memory nodes what they hold (chosen) | One more round trip, and 0.5 s if a node is silent. The nodes outside the basis may not answer. |

The search uses the planner's `Inventory` call, so no format changes, and a lane's take-overs share one call to each node. It bars the log
if some copy has the range's first key by a later join, or has applied more of the same range. `join.pml` checks that the first test holds
for every joined range and for no other. The search buries nothing, as a node that `recover --accept-loss` gave up may hold a join
that was undone.

The first version (a57f1aa) went on after 0.5 s, whoever had answered. Waiting for all had been rejected because a compute node never forgets a memory
node, so retired ones would close ranges. But that made an answer depend on a clock: with the range's three new nodes down, the scripted run read the old value again.
Retiring a node ends with `weir node lost`, which compute nodes hear of, so those are now left out, and all of the rest but one must answer. What has
committed is on two nodes, so one of them is heard. The price is paid only with four nodes in trouble at once: the range waits for one of the two silent ones, or for an operator.

A compute node that has never heard of the nodes that hold the keys, neither from etcd nor from any route, cannot ask them. The sweep still lets a
larger cluster lose no second disk while a stale copy is about.

Each joined range leaves a tombstone of a few hundred bytes on its three nodes ([for ever, until 0.2](removal-marks.md)), and a range's history keeps 16 bytes for each
of its splits. If `recover --accept-loss` goes back to before a join and nothing else remembers the join, the upper keys have no range.
