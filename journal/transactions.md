# Transactions across groups

**Two-phase commit, in which the other groups only lock and read. One group, the home, evaluates all steps and decides. Counters are shared by escrow.** [Architecture](../docs/architecture.md#transactions) has the protocol.

## The problem

A ledger's basic act moves money among a rider, a driver and the platform. Tried on 0.4.1 as a new user would, one settlement took five writes and 106 lines of Go, and raw balances summed to zero in only 5 of 28 snapshots.
Guarding against an overdraft with a read and `IFEQ` cut a busy payer to 71 settlements a second.

## The options

They were weighed on paper.

| Design | Verdict |
| --- | --- |
| Intents with a parallel commit | It locks hot keys, and leaves no single write for the retry table and the late-write rule to judge. |
| One-shot transactions, ordered by timestamps | Not strictly serializable. Weir's keys have no timestamps, and hot keys would abort often. Its one-shot interface is taken. |
| A global order, agreed in batches | Every range would wait for the slowest sequencer. |
| Participants agree on a timestamp | Guards need votes, so one stalled transaction would hold all behind it on a hot key. |
| **Two-phase commit in which the last group decides and takes no lock, with escrow for counters (chosen)** | It costs two commits in a row. The hottest account goes last, and is never locked. |

## What changed from the design on paper

The first design had each part evaluate its own steps, and log the puts in its intent. It was not built. Reading the write path showed a smaller one.

| On paper | Built | Why |
| --- | --- | --- |
| Each part evaluates, and the home merges the outcomes. | A part returns values. The home runs the one `Evaluate()` over all steps. | The order of failed guards, the limits and a condition that skips steps in another group then need no code. The price is that values travel to the home and back, and lie in its log. |
| A transaction has attempts, and a part names each intent. | The home names each intent, and never sends a name twice. | There are no attempts. A late second Prepare is an intent that nobody owns. |
| A question to the home is answered with commit or abort. | It has no answer. The home sends a Finish if one is due. | An intent closes in one way only. |
| An older waiter aborts the whole attempt. | The home gives up that one lock, and takes it again. | The other votes stay good, since nothing was evaluated yet. |
| A close never queues, has its room reserved, and finds its counter's value in the intent. | A close is an ordinary write with steps. Whoever waits for a lock leaves the group's queue. | It reads, is admitted and updates watches like any other. |
| A range's time stops below the deadline of a locked key. | Such a key is locked for writing. The home judges it by its own time, and erases it if that has passed. | A stop would hold up all later deadlines, and the close behind them. |
| Two tables with caps of their own. | They count as part of the retry table. | One limit protects the fence's reply. |
| The last group written is the home. | The first step's is. The client puts a step in front that does nothing. | Routing and batches stay as they were. |

`DELRANGE … ATOMIC` was left out, so no intent has an interval, and a split only sorts them by key.

## Escrow

A counter's steps divide its values into intervals in which they end alike. The part returns the present value, and locks the interval around it. The home evaluates with that value, and delivers the additions, not the sum.
So a guard that fails is escrow too: it holds a ceiling, and all payments from an empty account share it. A test compares the bounds with `Evaluate()` on every value near them, also at the ends of 64 bits.

An addition that might pass or fail by how the open ones end waits for the exact value. At first it kept all younger transactions behind it, so a busy account at its floor would serve only a few for each two commits.
Now those that had begun before its wait may pass. One run of `transfers-to-one` had a p99 of 1,065 ms, and I took it for that case. It was more likely the wait without a question below, so **what this gains was not measured.**

That change brought a livelock, which the simulator found in 5 of 3,000 seeds. Two accounts at their floors paid each other. Each waiter counted as young, so neither made the other give way, both ran out of patience together, and both began again.
A waiter now yields only in the order of grants, and asks with its true rank. Patience also grows by a random factor.

## What the design had missed

- **A replica answers a lookup from its newest state.** One that is delayed past a whole commit could show an addition without an earlier one whose intent was still open. The owner now has such a lookup sent again, if the range has opened an intent since it began. It costs other ranges one comparison.
- **A purge must clean the home too.** The feed's log of the home holds the parts' values, so each of its files now spans the groups of its deliveries. A purge also waits for the intents and deliveries that it finds.
- **A due time cannot be sent to a part,** which has another clock and does not know how long the call took. So the part says for how long its keys had been unused, and the home judges. That needs a fresh reading of the witnesses after the votes, which replaces the one at the write's arrival.
- **A client's order needs a wait among additions.** After `UNKNOWN`, a later addition must not pass the earlier one's intent. That wait asked nobody, so after a fail-over it lasted until the next sweep: one run under load refused 62 writes after 2 s.
- **An independent check found three more.** A held write was dated by its port's silence only if the home's range had lacked a quorum; now any that spans groups is. A home whose time was ahead erased live keys of its parts, and a part whose time was ahead dropped a new key at once. A vote now has the part's time, and both are refused as `clocks`.
  The first fix is coarse: while two memory nodes that any range needs are silent, it refuses such writes in all ranges, if another connection has used their keys. An exact one would have each vote say for how long its range has had quorums without those nodes.
- **A home whose clock is behind would pass every waiter.** So a Prepare counts as half a second old at most when locks are granted.
  At first that age was worked out at each look, from a wall clock that runs on during a turn. Two old Prepares then each seemed younger than the other, and woke each other until the lane was ended as hung. The recorded check found it; the simulator's clocks stand still within a turn. The age is now fixed, and no wait ends in the turn in which it began.

## Speed

`benchmarks/transfers.py`, on 12 cores of a busy machine: three compute nodes of one lane, three memory nodes, and the generator. It had 200,000 accounts in 12 ranges. Each is one run of 3 s.

| Load | A second | Median and p99, ms |
| --- | --- | --- |
| Spread, at its peak, C++ client | 64,800 | 30, 70 |
| All pay one account, likewise | 46,100 | 42, 76 |
| All draw on one payer, likewise | 51,500 | 37, 114 |
| Spread, steady, RESP | 39,700 | 16, 26 |
| One payer, steady, C++ client; RESP | 10,000 | 10, 15; 15, 26 |
| Spread, steady, C++ client, with a node frozen every 2 s (6 s, an earlier build) | 20,000 | 9, 18; the worst took 51 |

The lanes were the limit, at 40 to 50 µs for each transfer. No function had over 8% of that. The first build gave 56,500 spread, and 26,400 and 33,500 to one account. Four changes followed, and the machine's noise hides what each gains:

- A Redis transfer to a hot account waited for the witnesses twice. Requests held on arrival fell from 143,000 to 1,400 in a run.
- The home keeps one copy of the steps, and a Finish has only three fields.
- The latest sums were all dropped whenever they reached 32 KiB. Now the older half goes. A transfer takes 2.6 lookups.
- Locks are found by hash. An interval is searched for through all of them.

Without transactions, callgrind counts 23,640 instructions in a compute node for a `SET` and a `GET`, against 23,430 in the commit before "Let owners carry out transactions across groups". That is 0.9% more, and 2.3% within the owner. It was not timed.

### On 32 cores

`benchmarks/transfers.py --seconds 4 --accounts 500000 --threads 6` ran once at 19ef8606, with 3 + 3 nodes, 24 ranges and 1,000 Redis connections. The books balanced in every run.
The host was short of CPU: the runs waited for it for a quarter to over all of the time that they used. So the figures are low, by an unknown amount.

| Load | C++ client: a second; p99, ms; failed | Redis protocol: the same |
| --- | --- | --- |
| Spread, at its peak | 57,391; 302; 0 | 12,519; failed; 12,023 |
| All pay one account, likewise | 39,776; 264; 0 | **1,226**; failed; 173,425 |
| All draw on one payer, likewise | 69,581; 298; 0 | **1,309**; failed; 47,408 |
| Spread, 200,000 offered | **17,821**; failed; 569,982 | **3,718**; failed; 711,630 |
| One account, 50,000 offered | 45,165; failed; 18,255 | 45,749; failed; 15,792 |
| One payer, 50,000 offered | 49,824; 19; 0 | 49,304; 71; 441 |
| Spread, 50,000 offered, with a compute node frozen every 2 s | 48,859; failed; 7,557 | 12,487; failed; 330,653 |

**Only one of the goals is met, and past the peak the rate collapses.** A likely cause for the Redis protocol is that a write is refused as late only after it has taken its locks. That is not confirmed.

## A floor is two steps

`ADDBY key n MIN m` could have been one step with a floor of its own. It is instead a `kAdd` and then a `kCheck` of `kAtLeast`, which `EXEC IFGE` needs anyway. So there is one way for a guard to fail, one encoding of that in the retry table,
and no new stored format. `kAdd` differs from `kIncrement` only in keeping the sum to itself, which is what will let additions commute.

The new steps need level 3, although they store nothing new. Otherwise a new owner could apply one and lose its answer, and the retry could reach an owner of 0.4.1, which would call it malformed and so say that nothing had changed.
For the same reason, an owner that has yet to hear of the level tells a write in doubt to try again, and does not refuse it.

An addition without its sum still needs the right to read the key, since a user could find the value by probing for an overflow.

Watches are now checked before conditions, and those before floors. `WHY` names the first that failed, so a payment that is sent again hears of its receipt and not of the balance that it has itself lowered.

## The checker

The recorded check searched each group alone. It now searches groups as one if a write links them. Its own tests show that it rejects a transfer that is seen half done, one made of separate writes, half of an `UNKNOWN` one,
two that each miss the other, and a chain that is seen out of order. The search grows with the calls that overlap, so a workload of transfers must keep to small sets of accounts.
