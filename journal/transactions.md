# Transactions across groups

**Only the first steps are built:** floors, bounds and `WHY` within one group, and the checker. A transaction across groups still gets `CROSSSLOT`.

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

The last group is the **home**, and its owner coordinates. The others log **intents**, which are durable locks. The home then logs one write, the **decision**, and the transaction takes effect when that commits.
`model/transactions.pml` checks that core. It leaves out splits, joins, recovery, expiry, the feed, queues of waiters, deposed owners that still answer, and whether a snapshot ever finds a moment without intents.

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
