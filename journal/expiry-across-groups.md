# Expiry in transactions across groups

**A key expires only by its own range's logged time. A part logs that time before it votes, and a home that finds a vote out of date has the part vote again.**

## The problem

A vote shows a key with its deadline, and the decision comes a commit later. At first the home judged that deadline, and delivered an erasure. That was a second way for a key to expire, which readers and watches [did not know of](bugs/a-home-expires-another-ranges-key.md).

## The options

They were weighed on paper, and only the last was built.

| Option | Verdict |
| --- | --- |
| The Finish carries the time that the home saw, and the part logs it. | It must break a reader's stop, so that the reader begins again. One range's wrong clocks would move another's time for good. The watch would still begin with the old deadline. |
| The part logs its time before it votes, and the home believes the vote. | A transaction could see its home's key gone and a part's twin alive, or keep a key alive that a reader had outlived. |
| A range's time stops below the deadline of a locked key. | One slow transaction would hold up every later deadline. |
| **The part logs its time, and the home releases a vote whose key has expired since.** | The home has no way to end a key. Releasing a part and asking it again existed already, for deadlocks. |

The home reads its clocks after the last vote has come. So with right clocks, every deadline that a part has logged has passed for the home too, and the transaction sees all keys as of the home's time.

## What it costs

- A Prepare that reads a key with a deadline waits for the replicas' clocks. It asks for them together with its lookups.
- A transaction that a deadline passes between a vote and the decision takes two more commits. That counts as an abort.
- If the part's clocks are behind the home's, that repeats until they have caught up. After 100 ms the transaction is refused as `clocks`. Before, the home's clocks ended the key early.
  At first those 100 ms were counted by the home's time. The simulator found that it can stand still, after two clocks were set back.

## How it is checked

The model of transactions had no deadlines, and the simulator let each value expire by itself. So both missed the bugs.

- `model/expiry.pml` has three keys of one deadline, a transaction, a reader with its stop, and a writer. It fails with the old erasure, with the old wait in the group's queue, and without either half of the new rule. It is a model of its own, since it needs no faults.
- The simulator's clients now give two keys one deadline, and read them until it has passed: by transactions of other homes, and by scans and `MGET`s of many ranges. No read may show just one. With the old erasure put back, 4 of the first 2,500 seeds failed.

I first meant to have the search for a linearization expire such keys together. That would reject legal histories: a deadline can pass between the home's look at its clocks and its commit, so a key may outlive its twin by that long in a transaction that reads only the one.
