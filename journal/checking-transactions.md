# Checking transactions

The simulator and the recorded check judged each group alone, so neither could see half of a [transaction across groups](transactions.md).
They were extended before the protocol existed, by someone who wrote none of it. [Testing](../docs/testing.md) says what they check.

## One search, or a bank of its own

| Option | Verdict |
| --- | --- |
| A separate bank whose balances must add up | It misses stale reads, a wrong guard, and a transfer that is applied twice in all its groups. It would also meet no watch, deadline, range delete or late write. |
| One search over all groups | A wrong guess in one group would be found out only after every order of the others had been tried. Not built. |
| **One search for each set of two to four groups that transactions link (chosen)** | Every kind of step that the simulator had can span groups, and the rules for lost, late and pipelined writes apply as they are. |

One client's chain keys form a set too. The check for cycles then ties all sets together.

Additions commute, so a balance alone does not say which of them have landed, and the search would try their subsets. A **wallet** therefore holds its money above bit 48, and each addition also sets one of the bits below.
A floor is still one comparison of the whole number. Every read then names its transfers, and the search prunes as it did for tallies. The price is 48 additions for each wallet, which are handed out in lots of ten so that bursts still meet.

The recorded bank uses the same idea without a search. Each transfer adds a bit to a journal key, so any read of the whole bank gives a set of transfers. The balances must follow from it, and the sets must form a chain.

Half of the seeds at level 3 link groups. A sweep of 3,000 decided 104,000 transactions, with 133,000 waits for locks and 7,700 locks given up. It took 155 ms of CPU a seed on a crowded machine, against 168 ms before any group was linked.

## What was found

| By | What |
| --- | --- |
| Reading the design | The feed could give a plain write before an acknowledged transaction's change to the same group. It now stops at the intent. |
| Reading the design | After a recovery, a resent transaction is applied twice in its other groups. That stays, and is documented. |
| Reading the code, then 9 of 3,000 seeds | A purge left a part's values in the feed files of the home's range. |
| The benchmark, then reading | After its home had moved, an addition waited for an orphan of its own client, and nobody asked about that for 1 to 2 s. A hot payer fell to 900 transfers a second. The simulator allows any wait in a storm, so it passed. |
| 5 of 3,000 seeds | Two accounts at their floors paid each other, and neither gave way. |
| The recorded bank | A lane looped for ever, as a rank was worked out anew from the wall clock at each look. The simulated wall clock stood still within a turn. It now moves by a nanosecond with each reading. |

Before holds reported locks, the owners' side alone failed 101 of 345 seeds, nearly all with a torn read or batch. Once they did, no seed gave a wrong answer.

Two alarms were the checker's. It wanted a client's writes in order across its parties, but a write that waits behind its party's transaction may be passed on purpose.
And it did not allow for a client that sheds its overdue writes behind one that was overtaken.

One search gave up in the first 12,000 seeds, while it was still demanding that order, and one in the next 13,334. In the second, a put and an erasure overlapped with two dozen writes to other keys.
The search guessed their order wrongly, and a read showed that only after all those. It now looks ahead after each write, for a read of that key which nothing left can explain.
The look-ahead first knew only what reads report. With GCC the same seed then stuck at a `SET … unless` that had not applied, which tells its key's value just as well. It now counts such conditions too, and that seed passes in 3 s.

## Does it notice a broken rule?

The counts are failing seeds of those run, without stalls.

| Rule removed | Seeds | Scenario |
| --- | --- | --- |
| A key stays hidden until its close has committed | 40 of 120 | |
| A lookup waits for intents | 20 of 120 | |
| A scan does | 13 of 120 | |
| A party's writes with different homes take turns | 13 of 120 | |
| A range with a locked key is not frozen | 6 of 120 | |
| Nor is a lane | 2 of 120 | |
| Read locks | 6 of 120 | |
| A range with a transaction is not sealed | 3 of 120 | |
| Escrow | 2 of 120 | |
| The feed stops before a transaction's changes | 2 of 120 | |
| A decision is delivered only once it has committed | 1 of 120 | |
| A `MultiGet` takes a locked key for changed | 4 of 360 | |
| A key that its home saw expire is erased | 1 of 360 | |
| A home is confirmed before it aborts an unknown intent | 1 of 360 | fails |
| A part is confirmed before it calls one closed | 0 of 360, and one search that gave up | fails |
| It also waits for its log to commit | 0 of 360 | fails |
| A comparison that fails holds its value | 0 of 360 | fails |
| A key with a deadline is locked for writing | 0 of 360 | fails |
| A late transaction heeds the uses of its parts' keys | 0 of 360 | fails |
| A lookup is not answered from behind a later intent | 0 of 360 | fails |
| An unknown addition is not passed by its client's later ones | 0 of 360 | fails |
| The feed stops before an intent | 0 of 3,720 | fails |

The first scenario for the deposed part passed without its rule. Its Finish was an addition, which must read the key, and a cut-off owner cannot. An erasure shows the difference.

No check notices if a client no longer holds its other parties' writes back after an unknown transaction, since order is promised only within a party.

## The model

It now follows what was built: each Prepare has a new id, and a home may give one intent up and keep the others. It also has splits, and former owners that still answer.
It passes with up to 1.2 million states, and each of 18 removals fails. The usual cases take 45 s of one core.
It cannot show the stalls and livelocks above, as it has no queues of waiters and no time.

## A refusal that the simulator did not know

Two of 13,334 seeds failed on a `BUSY` after the cluster had healed: "wrong clocks have moved the range's time past that deadline". Both were beyond the promises. A transaction met a key of another group whose deadline the home's logged time had passed, though its clocks had not.
In one the logged time was 99 ms ahead of the earliest clock, and in the other 4.9 s. The manual prescribes that refusal, since the key would otherwise vanish early, but the checker had no rule for it.

It now excuses that message only for a call across groups, and only where two memory nodes' clocks have been wrong, or two nodes have started beside a wrong one. With one wrong clock it still fails a seed.
