# Transactions that a recovery cuts

**A recovered range refuses every write that was numbered before its recovery. The command gives the time from which transactions across groups may be left in part.**

## The problem

`weir recover --accept-loss` founds a range from a copy that may lack the end of its log. A [transaction across groups](transactions.md) then loses its share there, and keeps the others. Reading showed two things that were worse than they had to be.

- A home loses its retry table's end too. So Weir's own retry of a write in doubt found no result, and applied it again in the other groups, with `OK` as the answer. That takes a recovery within the 5 s of the retries, or a C++ client that had stopped polling.
- The command named only the transactions on which other ranges still waited. Those that had ended, which are nearly all, went unmentioned.

## Applying twice

| Option | Verdict |
| --- | --- |
| Each part remembers the numbers that it has applied, and refuses a second Prepare | It needs no clock, and costs every transaction an entry in each part's retry table. A join would mix those with the home's results. |
| A write names the leap of the route by which it was first sent | It needs no clock, but a field in each write. The client's route may be old, so the owner would have to check it. |
| A recovered range refuses all such writes that are in doubt | Then each later fail-over would give `UNKNOWN`. |
| **The recovery raises the range's horizon to the present** | Built. The join record that ends a recovery already has a field for it, and a write in doubt below a horizon already ends as `UNKNOWN`. |

A write that is not in doubt gets a new number. One to a single group that is in doubt now ends as `UNKNOWN` too, even if the copy had its result.

The refusal told a client to go on 30 s above the floor, since horizons used to trail by that much. With a horizon at the present, all its later numbers, and the feed's times, would have been 30 s ahead. It is now sent to the owner's time if that passes the floor.

## The bound

A transaction is whole unless the copy lacks its decision, its intent or its close. Take the highest write number in the copy, which is the time at which that write was sent. A transaction that was answered before then had logged its decision and its intents, so the copy has those.
If it has the intent and not the close, the intent is open, and has the transaction's number. So the bound is the lower of that highest number and those of the open intents. Each copy's summary has it.

It is taken from what the copy has applied, so it may be a record or two early. It is also early for a range that was idle, as nothing shows that it stayed idle. Without a copy there is no bound, and the command says that any transaction may be cut.

## What no fix can reach

- **The list of all that are cut.** A transaction that has ended leaves only values in its other ranges. Take two runs: in one a transfer adds 5 to an account from the lost range, and in the other a plain write does. After the next flush the survivors hold the same rows. To tell them apart, every range would have to keep each transaction for as long as a disk may go back, which has no limit.
  The change feed's log does keep them while it has readers, and so does a backup, whose points are whole.
- **Mending them.** The lost share was on the lost disks. Undoing the other shares would undo what later transactions have read.
- **A user's own resend,** if its guard lay in the lost keys. It has the bytes of a first attempt, and the range has the state from before one. The command warns of it.
- **Wrong clocks.** A client whose clock is ahead of the new owner's by more than the whole outage has numbers above the horizon, and its retry applies twice. The first two options above would end that. A fast client also makes the bound late by its error. The command drops a bound that lies in the future.

## Tests

`CutTransfers` in `src/testing/sim/scenarios/recoveries_test.cc`, and `CutTransactions` in `src/control/recovery/reopening_test.cc`.
