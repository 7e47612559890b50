# Transactions that a recovery cuts

**A transaction across groups names the recovery that its home had been through, and a home that has had another refuses it. The command gives the time from which transactions across groups may be left in part.**

## The problem

`weir recover --accept-loss` founds a range from a copy that may lack the end of its log. A [transaction across groups](transactions.md) then loses its share there, and keeps the others. Reading showed two things that were worse than they had to be.

- A home loses its retry table's end too. So Weir's own retry of a write in doubt found no result, and applied it again in the other groups, with `OK` as the answer. That takes a recovery within the 5 s of the retries, or a C++ client that had stopped polling.
- The command named only the transactions on which other ranges still waited. Those that had ended, which are nearly all, went unmentioned.

## Applying twice

| Option | Verdict |
| --- | --- |
| Each part remembers the numbers that it has applied, and refuses a second Prepare | It needs no clock, and costs every transaction an entry in each part's retry table. A join would mix those with the home's results. |
| A write names the leap of the route by which it was first sent | Routes may be old for good while the lane stays the same, and a client keeps the higher of two epochs. |
| A recovered range refuses all such writes that are in doubt | Then each later fail-over would give `UNKNOWN`. |
| The recovery raises the range's horizon to the present | Built first, and in b088940c. It [paid twice](bugs/a-retry-after-a-recovery-pays-twice.md) if the client's clock was ahead of the new owner's by more than the outage. It also ended writes to one group as `UNKNOWN`, needlessly. |
| The horizon is the highest of several clocks | One fast client still passes it, and one fast node would misdate every client. |
| A client names the highest recovery that it has heard of anywhere | One number is enough for that. But one plan reopens its ranges one after another, and a cluster may be put back from copies, so a later recovery need not be higher. |
| **A transaction names its home's recovery, which must be the present one** | Built. |

The number is the epoch divided by 2²⁴, so no log stores anything new. It travels in the step that names the home, so writes to one group have the same bytes as before. Every attempt names it, since the network may hold a first attempt until a second has landed and been lost.

A client takes the number from its route. The first build began with 0 instead, so in a cluster that had ever been recovered, a client's first transaction for a range [ended as `UNKNOWN`](bugs/an-old-recovery-gives-unknown.md) if its owner failed just then. A refusal tells the home's number. A write that cannot have landed takes it and goes on, and the client remembers it for that range. Any other ends as `UNKNOWN`, unless the recovered copy has its result.

It costs a client one round trip if its route is from before the recovery. A join with a recovered neighbour raises the number too, so a transaction that is in doubt just then, and was never logged, gets a needless `UNKNOWN`.

## The bound

A transaction is whole unless the copy lacks its decision, its intent or its close. Take the highest write number in the copy, which is the time at which that write was sent. A transaction that was answered before then had logged its decision and its intents, so the copy has those.
If it has the intent and not the close, the intent is open, and has the transaction's number. So the bound is the lower of that highest number and those of the open intents. Each copy's summary has it.

It is taken from what the copy has applied, so it may be a record or two early. It is also early for a range that was idle, as nothing shows that it stayed idle. Without a copy there is no bound, and the command says that any transaction may be cut.

## What no fix can reach

- **The list of all that are cut.** A transaction that has ended leaves only values in its other ranges. Take two runs: in one a transfer adds 5 to an account from the lost range, and in the other a plain write does. After the next flush the survivors hold the same rows. To tell them apart, every range would have to keep each transaction for as long as a disk may go back, which has no limit.
  The change feed's log does keep them while it has readers, and so does a backup, whose points are whole.
- **Mending them.** The lost share was on the lost disks. Undoing the other shares would undo what later transactions have read.
- **A user's own resend,** if its guard lay in the lost keys. It has the bytes of a first attempt, and the range has the state from before one. The command warns of it.
- **Wrong clocks in the bound.** A fast client makes it late by its error. The command drops a bound that lies in the future.

## Tests

`CutTransfers` in `src/testing/sim/scenarios/recoveries_test.cc`, and `CutTransactions` in `src/control/recovery/reopening_test.cc`. `test_a_recovery_names_a_transfer_that_it_leaves_in_half` shows the list that cannot be given, and is expected to fail.
