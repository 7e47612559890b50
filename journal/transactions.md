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

Only one of the goals was met, and past the peak the rate collapsed. The next section has the causes and newer figures.

## The collapse past the peak

**A lane begins only as many transactions as it ends in a short span. The rest wait at their home without locks, and are refused there.** `owner::Intake` is that rule.

### How it was traced

It showed on four cores, and the nodes' counters told three causes apart. The profile was flat, so I had looked in vain for something quadratic.

| Cause | What showed it |
| --- | --- |
| Nothing bounded the transactions under way. To begin one is cheap, so a lane read its clients promptly and found no overload. The queue stood among the owners, whose calls cannot be refused. | With 100,000 offered and 27,000 possible, waits rose to the limit of 2 s. |
| A Redis write that waits so long is overtaken, and is refused only after it has taken its locks. That was the first guess. | On a hot account, twice as many were refused as overtaken as were decided. |
| A connection that is never idle counts as a bulk load. A load's overtaken write of several steps [reserved its keys](long-work-born-anew.md), so one connection at a time had the hot account. | 58,000 attempts a second were put off, and 3,600 decided. |

Only a write of over 32 steps now reserves its keys.

### Options for the bound

All but the last were weighed on paper.

| Option | Verdict |
| --- | --- |
| Parts refuse Prepares in an overload | The other part's work is wasted. And each hop may stand for 50 ms, which makes every Redis write late. |
| Lanes read other owners' calls first | A light lane could still flood a busy one. |
| A fixed number under way | A hot home ends ten times as many as a lane of a spread load, so no number fits both. |
| A window that follows the quickest transaction's time | It misses one slow part. Learning the usual time under load makes that creep up. |
| Count a use of a key from when its request was sent, so that a backlog overtakes nothing | It would remove most refusals on a hot account. It changes the rule for late writes, and was not tried. |
| **As many as ended in the last span, and 64 more** | Built. A span is 25 ms and four of the range's quickest commits, so it needs no setting on a slow network. |

At first a stuck transaction counted for four spans. A review showed that a closed range would then hold up a lane's other transactions if a fifth of them needed it. An old one now counts only while others that old still get their votes.
By calculation that moves the share to about two fifths, beyond which a lane begins a few thousand a second. A unit test has a third stuck. It was not tried on real processes.

### Whom the queue refuses

These are single runs of 3 or 4 s through the Redis protocol, on four cores of a busy machine, where the peak was about 16,000 a second. Runs of one build differed by a third.

| Rule | Spread, 40,000 or 50,000 offered | Spread, 6,000 in flight | One account, 6,000 in flight |
| --- | --- | --- | --- |
| Before | not run | 6,600 | 7,400 |
| The bound and the smaller reservations. It refuses sheddable calls, and writes that are about to be overtaken on the home's keys. | **231** | 16,700 | 16,500 |
| That, and an `EXEC` never counts as part of a load (dropped) | 10,100 | 15,900 | 18,700 |
| That, and any Redis write in an overload (dropped: it would refuse a lone client's batch) | 13,200 | 15,100 | not run |
| **That, and a Redis write that would end overdue in a range that others use** | 17,100 | 18,700 | 17,300 |

The bound alone was not enough, since a pool's connections count as loads, which nobody refuses. Their writes waited for 800 ms, and were then overtaken at their parts. The bound and the smaller reservations were not measured apart.

Two things went wrong on the way.

- The guess that a write was about to be overtaken also caught one that was overdue already and had not been. A load sent it again and again, and its connection stood still.
- Near the peak, a stall now refuses some writes that would just have made it. I gave the bound a longer memory, and let a queue refuse less in its first 300 ms. A hot account then fell to between 1,000 and 9,000 a second, in all of five runs under overload. Both were taken back. Runs with only one of them point at the second, within the noise.

### Before and after, on 32 cores

`benchmarks/transfers.py --seconds 3 --accounts 500000 --threads 6` ran once for each figure, at 8561ff79 and with both changes. A closed loop has 6,144 in flight. The books balanced in every run.
The runs waited for their host for 4 to 26% of the CPU time that they used, and not alike. So differences of a third mean little.

| Load | C++ client: a second; p99, ms; failed | After | Redis protocol | After |
| --- | --- | --- | --- | --- |
| Spread, closed loop | 109,683; 248; 0 | 134,594; 212; 0 | 54,861; 1,426; 1,587 | 111,526; 285; 65 |
| Spread, 200,000 offered | **28,356**; failed; 318,574 | 164,808; failed; 90,227 | **3,297**; failed; 518,251 | 119,168; failed; 196,329 |
| One account, closed loop | 90,852; 121; 0 | 69,781; 170; 0 | **4,001**; failed; 146,518 | 38,614; failed; 53,364 |
| One account, 50,000 offered | 49,822; 23; 0 | 49,843; 36; 0 | 49,391; 69; 963 | 49,013; failed; 1,943 |
| One payer, closed loop | 52,960; 394; 0 | 75,722; 348; 0 | **127**; failed; 11,325 | 37,915; failed; 52,229 |
| One payer, 50,000 offered | 49,687; 33; 0 | 49,774; 19; 0 | 29,329; failed; 58,887 | 46,740; failed; 7,857 |

**The collapse is gone. Both goals for hot accounts are met through the C++ client, and the other four are missed.**

- The C++ client's peak on one account may have fallen. On ten cores, two runs each gave 50,700 and 42,800 before, and 41,700 and 45,100 after.
- At 30,000 Redis transfers a second to one account on those cores, near their peak, 914 and 2,534 of 120,000 were refused. Before it was 0, 53 and 2,030.
- A Redis closed loop on one account still gets many `BUSY`. With 6,144 in flight at 50,000 a second each waits 120 ms, so the rule for late writes must refuse some. Each comes back at once and costs CPU.
- In the spread runs of the C++ client the busiest lane was full, and the mean lane used 43% of a core. Just after the splits, three of nine lanes had 17 of the 24 ranges in a local trial. The script now waits until they are spread. That is a likely cause, and the table is from before it.

### What a transfer costs

With three groups, it takes four calls between owners, up to three lookups, and seven log entries on three replicas each: two intents, a decision, two closes and two deliveries forgotten. Its client waits for two lookups and two commits in a row, and through the Redis protocol for the witnesses too.

Six evenly loaded lanes carried 103,000 a second on 14 cores. That is 45 µs of a lane for each, and 77 µs of all nodes. So 200,000 need nine full lanes and about 16 cores, without the generator or the Redis port.

The profile has no large item: allocation takes 8%, comparing keys 6%, and the parties' usage 3%. On four cores the kernel took a quarter. **No change was made for the cost of a transfer.**
While anybody waits for a lock, a range looks through all its intents every 4 ms. That was not among the profile's top items, and the intake now bounds their number.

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
