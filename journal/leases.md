# Leases: who notices a dead owner, and who takes over

[Standbys](standbys.md) have since taken over the quick part. The time-out is now 100 ms, and does not adapt.

Before, the planner gave out a dead owner's ranges: about 0.5 s after a kill, 3 to 6 s after a freeze, and never
while etcd was down. The aim is 50 ms, of which the take-over itself and the clients' resends need about 10.
Nothing here bears on any answer, since a take-over is safe at any time. It only decides when, and by whom.

## The memory node judges, and pushes

| Option | At 20 compute and 40 memory nodes | |
| --- | --- | --- |
| The design's: owners WRITE a beat, and successors READ it | Any node may succeed any other, so each polls each memory node: about 266,000 reads a second at 3 ms, even when idle. A successor cannot see a closed connection. | Weighed on paper only |
| Compute nodes watch one another | An owner that is cut off from its replicas still looks alive | Weighed on paper only |
| Each memory node hears the beats, and offers its uncovered ranges | Only the beats. Those who judge are those whom an owner must reach. | Built |

The price is a little logic on the memory node, which real RDMA would run as a two-sided service.

A lease covers *claims*, range by range, rather than a node. So the same path serves a dead owner, a dead
successor, a split whose upper part nobody took, and a whole cluster after a power cut. Claims carry their epoch,
because an idle owner does not know that it was deposed.

Successors are ranked by a hash of node and range, which needs no stored list and spreads a node's ranges over all
the others. Each time-out adds one more to those who get the offer.

## One replica's word is not enough, but two may not hold the range

A successor acts on offers from most of a range's replicas, since a single one may itself be cut off. I expected
that to be the whole rule. Over 20 of 10,000 simulator seeds then stuck on a new range that only one replica held,
the others having missed the split. Now the successor shows the offer to the others, and they second it if they too
see no live claim. [million-seeds.md](million-seeds.md) has what was still wrong after that.

## No flapping

Three things keep a busy node from being taken for a dead one: beats come from a thread of their own, at real-time
priority where that is allowed; silence counts only while the judge itself runs; and the judge waits one and a half
times the node's worst recent gap, if that exceeds the time-out. `benchmarks/saturation.py`, one run each:

| Cores | Lease threads | Time-out | Lapses | Ranges taken over |
| --- | --- | --- | --- | --- |
| 4, for 25 s | Real-time | Adapts | 0 | 0 |
| | Ordinary | Adapts | 0 | 0 |
| | Ordinary | Fixed | 6 | 3 |
| 32, for 20 s | Real-time | Adapts | 0 | 0 |
| | Ordinary | Adapts | 2 | 0 |

The fixed time-out is `Pulse::lapsed()` without its gaps, so it has no commit of its own.

My first saturation test proved nothing. Linux shares cores out by session before it looks at threads, so spinners
started from one shell together weighed as much as one node. Each now has a session of its own.

The thread of its own has a price: a node whose one lane hangs goes on beating, and keeps that lane's ranges.

## Idle nodes

Brisk beats cost 267 messages a second for each pair of nodes, so a node that has posted no verb to a memory node for
a second beats four times a second instead. If it then freezes, the first client to get no answer asks another node
for the key's owner. That node passes the doubt on, and the memory nodes give the owner one time-out to beat.

## What separate machines showed

After a partition healed, writes waited 55 and 65 ms. The planner moved ranges to the returning node at once, while its
old connections still sat in TCP's back-off. A node now refuses an optional move until it hears from the range's
replicas, and connections that were silent are opened anew as soon as the lease's own connection answers.

An owner that was cut off from the other nodes, but not from the C++ client, kept a third of that client's writes
refused or waiting until the cut healed 3 s later, although its ranges had been taken over at once. The client looked
elsewhere only when a connection was *silent*, and this owner kept answering `BUSY`. It now also asks about its oldest
call, once that is 16 ms old, and doubts the whole node if that call's range has moved. Asking about every late call would
be simpler, but would add to any overload.

A clock that was set back stopped a node's renewals in etcd for as long as the jump, because Abseil's timed waits use the wall
clock. The simulator has no etcd, so it could not show that. Those threads now wait by the monotonic clock.

## Hedging

A lookup went to a second replica after a fixed 5 ms. The delay now follows the lane's own p99, between 1 and 10 ms.
The two were not compared under load.
