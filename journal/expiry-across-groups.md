# Expiry in transactions across groups

**A key expires only by its own range's logged time. A part logs that time before it votes. If a deadline passes before the decision, the delivery names it, and the part logs it before it frees the key.**

## The problem

A vote shows a key with its deadline, and the decision comes a commit later. At first the home judged that deadline, and delivered an erasure. That was a second way for a key to expire, which readers and watches [did not know of](bugs/a-home-expires-another-ranges-key.md).

## The options

| Option | Verdict |
| --- | --- |
| Only the Finish carries the time that the home saw. | A watch would still begin with the old deadline, and each transaction on a key that had expired unseen would break a reader's stop. |
| The part logs its time before it votes, and the home believes the vote. | A transaction could see its home's key gone and a part's twin alive. |
| A range's time stops below the deadline of a locked key. | One slow transaction would hold up every later deadline. |
| The part logs its time, and the home has it vote again if a key has expired since. | Built in 1f7a371a, and withdrawn. I took a deadline between vote and decision for rare. A model tester read 2,000 keys whose deadlines lay 2 ms apart: every round was out of date, and the transaction got `BUSY` after up to 300 of them. |
| **The part logs its time before it votes, and the Finish carries a deadline that has passed since.** | Every transaction needs one round. The key is locked until the time is logged, so nobody sees it in between. |

The home reads its clocks after the last vote has come. So with right clocks, every deadline that a part has logged has passed for the home too, and the transaction sees all keys as of the home's time.

## What it costs

- A Prepare that reads a key with a deadline waits for the replicas' clocks. It asks for them together with its lookups.
- A Finish that carries a deadline breaks a reader's stop, since it must not wait. The reader then finds its ranges' times apart, and begins again.
- The home's clocks can move a part's time. So a vote has the part's time, and a transaction is refused as `clocks` if the deadline lies beyond that by more than its own age and 100 ms.

## How it is checked

The model of transactions had no deadlines, and the simulator let each value expire by itself. So both missed the bugs.

- `model/expiry.pml` has three keys of one deadline, a transaction, a reader with its stop, and a writer. It fails with the old erasure, with the old wait in the group's queue, with a Finish that waits, and without either half of the new rule. It is a model of its own, since it needs no faults.
- The simulator's clients now give two keys one deadline, and read them until it has passed: by transactions of other homes, and by scans and `MGET`s of many ranges. No read may show just one. With the old erasure put back, 4 of the first 2,500 seeds failed.

I first meant to have the search for a linearization expire such keys together. That would reject legal histories: a deadline can pass between the home's look at its clocks and its commit, so a key may outlive its twin by that long in a transaction that reads only the one.

A tester's script that watches an expired key had 1 of 20 `EXEC`s fail on the final build, in a run that shared four cores with a flood. It then had none of 200 on cores of its own. A take-over or a slow reading of the clocks would explain that legally, but it was not traced.
Beside busy loops, 2 of 1,560 then failed. The first was on the key without a deadline, amid a stall of 180 ms. For the second, take-overs were counted: two fell between its `WATCH` and its reply. The manual allows a nil for that.
