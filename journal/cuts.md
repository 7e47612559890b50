# Reads and order beside transactions across groups

## The problem

A [transaction across groups](transactions.md) takes effect at its home, and reaches its other groups a commit later. So a position of a range may be read only if none of the keys is locked there.
A busy range is hardly ever in that state, and a snapshot needs thousands of them in it at once. The design named this as its largest risk, since backups take such a **cut** every three seconds.

All figures are from 12 cores of a shared 32-core machine, with three nodes of each kind, one or two lanes a node and files in memory. `benchmarks/cuts.py` gives most of them. Each is one run, of 6 to 10 s.

## Finding a moment without locks

One reader took cuts of 300 ranges back to back, beside 10,000 transfers a second.

| Option | Cuts in 6 s | Attempts that failed | Median and worst cut, ms | Transfers' p99, ms |
| --- | --- | --- | --- | --- |
| Freeze, and try again if a range has a lock | None in 10 s | 210 | | 15 |
| First queue as a reader, behind the transactions that are older | 26 | 24 | 148, 680 | 38 |
| **First drain: take the locks from all that are undecided** | 86 | 6 | 67, 161 | 22 |

The first two are one-line changes of the third: skip the drain, or give it the owner's wall time for a rank.

A reader that waits its turn finds one range free, and then an older transaction's `Prepare` arrives there. The design's remedy was to repeat the round until nobody has had to wait, which bars transfers for two or three rounds.
It also rests on clocks: a reader whose clock is ahead is never the oldest. A drain that is older than everything needs one round, as nothing can get in behind it. Each undecided transaction loses an intent, and takes it again afterwards.

We rejected two more on paper. A snapshot could read the open intents as an overlay, but then pins, dumps and backups would all need a new format. Homes could stop deciding until their deliveries have landed,
but a narrow snapshot does not know the homes outside its interval.

Safety rests on one test alone: a freeze fails if a key is locked. It fails, and does not just say so, since a client of 0.4.1 would not read a new field.
A drain costs a round trip, so a client sends one only for ten seconds after it has met a lock.

### On 3,000 ranges

| Reader, beside 10,000 transfers a second | Done, and failed | Median and worst, ms | Transfers' median and p99, ms |
| --- | --- | --- | --- |
| None | | | 8.8, 140 |
| `SNAPSHOT OPEN`, one a second | 8, 0 | 113, 295 | 9.4, 41 |
| `weir backup`: the time between points | 3, 0 | 2,808, 4,333 | 8.0, 24 |
| `FEED OPEN`, back to back | 108, 0 | 75, 327 | 9.3, 39 |
| A follower of the feed: a batch | 26, 0 | 371, 467 | 6.9, 28 |

Four of those runs had transfers that waited for 1 to 2 s, the one without a reader too. We guessed at routes that owners had yet to learn. The cause was an addition that a moved home had left behind:
its client's later additions waited for it, but nobody asked about it, as two additions do not conflict.

With that mended, we ran 20,000 transfers a second for 12 s, while the machine's other cores had a load of 110 to 230:

| Reader | Done, and failed | Median and worst, ms | Transfers' p99 and worst, ms | Transfers that failed |
| --- | --- | --- | --- | --- |
| `SNAPSHOT OPEN` | 8, 0 | 137, 2,977 | Failed, 1,382 | 3,510 |
| The same again | 12, 0 | 142, 375 | 48, 142 | 0 |
| `weir backup`, with a point every two seconds | 5, 0 | 2,081, 3,317 | 38, 215 | 0 |
| None | | | Failed, 1,521 | 3,392 |

In the last run, standbys took over a thousand ranges from owners that were running, and transfers were refused for overload. We did not record that for the first. No run had the full rate, or a machine to itself.

### Keeping readers from starving transactions

A drain beats every transaction, so the [gate](snapshots.md#freezes-that-never-end) has to leave them room. It counted a batch as 16 ms at most. With commits of 25 ms, the gap could then be too short for a transaction ever to be decided.
It now counts a drain in full, up to 128 ms. A read inside one range does not pass the gate, and so waits its turn.

An `MGET` names its keys, or it would bar all transactions between the least and the greatest. With 18 greedy connections on 2,000 accounts in 24 ranges, beside 10,000 transfers a second:

| Readers | Reads in 3.5 s | Median and worst read, ms | Transfers' p99, ms |
| --- | --- | --- | --- |
| None | | | 8.4 |
| `RANGE` across ranges | 1,717 | 35, 77 | 10.4 |
| `RANGE` in one range | 9,315 | 6, 24 | 8.1 |
| `MGET` of 16 accounts | 7,014 | 5, 61 | 9.3 |
| Three of `FEED OPEN`, while keys keep expiring | 65 | 138, 340 | 24 |

## The feed

A transaction's changes lie in several streams. A reader could wait until it has all the pieces of each, but two accounts may log two transfers in opposite orders, and each logs sums. So under steady load that closure never ends.
A reader therefore stops before the first such change, takes a cut, and reads up to it as one batch.

- **The cut is in the cursor.** With a new cut for each page, a reader with a small `LIMIT` would never reach one.
- **It stops at the intent, and not at the change.** A transaction is acknowledged before its other groups have logged their changes. A later plain write to such a group could otherwise be shown without it.
- **A page leaves a batch unfinished only if it has seen a further change.** Otherwise there might be no change left to carry the mark of the end.

The price is that one range without an owner stops a reader's batches, and that a reader far behind gets one very long batch.

### Readers of 0.4.1

They know no batches, and marked each group's share as a whole transaction. The request had a flag to stop before a share, so an old reader looked like a new one inside a batch. A reader now says either that it stops or that it passes. One that says neither is refused at the first share, with the advice to upgrade, and its cursor stays good.

At first that refused the new backup too, which an independent tester (a model) found at once. A call that is encoded before its connection's handshake leaves its hints out, so a first call looked like an old reader's.
Before the change, such a call had passed a transaction without a batch, and lost the times of its changes. The simulator's sockets know the version from the start, so no seed showed it. The answer to such a call is now dropped, and the call is sent again. The same goes for the owner's call to a memory node.

Giving it the right answer is not possible, since its library sets the marks. Refusing all old readers would stop those that never meet such a transaction.
An old backup reads from cut to cut, so by reading its points were whole. But it sends the same calls as a program that shows each page, and it gets no cut under steady transfers. So it is refused too. The code is `kDenied`, on which it exits. On `kInvalid` it would have begun one base after another.

## The order of a connection's writes

An owner orders the writes of one chain. A transaction's other groups know nothing of that chain, so the client holds a write back until the earlier ones that share a group with it are answered.
Transactions with one home are decided in their chain's order, so those go out together.

That is done for each party, which at a Redis port is a connection. Otherwise one slow transfer would stall everybody's writes to a hot account. The simulator showed the price: a plain write that is held back can be passed by another party's.

The client chooses the home, by a first step that does nothing. So routing, batches and the retry table did not change. It takes the last group written, unless the party already has clearly more writes waiting in another.
One connection that pipelined 1,000 payments from one payer, who came first, got 460 and 740 a second with a fixed home, and 13,800 and 10,300 with that rule.

We did not let additions pass each other. They commute, but their floors do not: of two pipelined debits the first must win. Three connections with uneven accounts and no common home still got 21,000 transfers a second.

## A party that was nobody

Reads of party 1 are a backup's, and wait for no lock. The public client mapped that number away, but the simulator and the benchmark use the router below it. Their scans showed half of a transaction. The mapping is now in the router.
