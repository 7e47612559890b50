# A time to live without a round trip

**Built and dropped.** It could acknowledge a key that had expired already, where 0.4 is right. Only a deadline that is a Unix time lost its round trip. The code is in commit 0617927e, which ab0547ab reverts.

## The problem

In 0.4 every write with a deadline first asked the replicas for the time, and queued in its group meanwhile. So it took two round trips, where a plain write takes one.

That was [a fix](bugs/one-machines-clock-expires-keys-early.md). The owner had carried old answers on by its own clock. When its machine stood still for 5 s with its clocks, a lock of 4 s went to a second client within a second.
A [steady time](steady-time.md) does not help here, though we had hoped so. It removes the replicas' leaps, and the fault is the owner's.

## Options

An owner that wakes from such a pause sees nothing that tells it so, until it hears another machine's clock. And whatever it has sent to a replica may be adopted by its successor. So the deadline must be right when it is logged.

| Option | Why not |
| --- | --- |
| Carry the answers on, with an allowance for drift | A pause has no bound. |
| Log at once, ask beside the commit, and write the key again if the time was wrong | A take-over within that round trip keeps the short life, and a pause is just what causes take-overs. A pause shorter than the round trip cannot be told from delay. |
| The same, but hold the range's time back | The next owner does not know of that. |
| Replicas refuse a record whose time is old | A replica on the paused machine accepts it, and a merely stalled one refuses, which costs a take-over. |
| Log the life, and let a later record give its start | The log is the memtable, so every reader of a value would need that record. |
| **Let the write bring a second machine's clock** | It was built, and fails when both machines pause together. |

## What was built

A write with a time to live carries its sender's wall clock. If it reads nothing, the owner counts from the later of that and of the replicas' last answers, carried on by its own clock. That is right if either machine is.
If the two differ by over 20 ms one way or 100 ms the other, or the answers are over 2 s old, the owner asks as before. So a wrong sender costs only its own round trip.

A sender on the owner's machine is no second clock. The write therefore carries the sender's monotonic clock too, and two that are within a second count as one machine. That needs no name of a host, and holds in containers, unless they are given a time namespace.
Such a write asks, unless a quorum of the replicas is on that machine as well, whose answers would tell nothing new.

A deadline that is given as a Unix time needs no clock, unless it may have passed. A write that reads, such as the `SET … NX` of a lock, asks beside its read as before.

## What it gained

These are the median waits of a write in ms, from `weir bench` at 2,000 writes a second under `--ack memory`, with one compute node. Each cell has two runs of 3 s.
All processes shared four cores of a machine whose load was over 100, and the two programs were built with different optimisation. So compare only within a row, and roughly. The kernel could not add a delay.

| Program | Interface | Plain `SET` | With a time to live |
| --- | --- | --- | --- |
| 0.4.1 | C++ | 2.3, 2.8 | 3.3, 5.8 |
| 0.4.1 | Redis | 5.1, 6.2 | 6.8, 13.8 |
| Presumed | C++ | 3.8, 3.7 | 3.4, 4.5 |
| Presumed | Redis | 4.5, 7.1 | 2.9, 4.3 |

So the round trip costs a third to a whole of a plain write's wait, and presuming removed it. On separate machines, a compute node's own Redis port would still have paid it for the ranges that this node owns.
The commit has scenarios of the pauses, which were never run.

## Why it was dropped

An independent reviewer (a model) read it before it was in use. Two virtual machines on one host have different monotonic clocks, and so pass for two machines, but they are paused together.
After a pause of 30 s, the sender's clock and the carried answers agree, and both are 30 s old. For up to two seconds, a `SET` with 10 s to live would be acknowledged, and be gone at the next read.

That takes two machines' clocks, so it breaks no promise. But 0.4 gets it right, and a client on its server's host is common. Dropping the answers once the lane's watchers report a pause would narrow the window, and not close it.

No rule that logs the deadline before it hears a replica can close it, since all that the owner has seen may have stood still. What is left to try is the last option but one, a life that starts at a later record.

## What stays

A blind write whose deadline is a Unix time ahead of the owner's clock is logged at once. If that clock is wrong, the key is put although it has expired, and its first reader asks the replicas. `ADeadlineThatIsAUnixTimeTakesNoRoundTripOfItsOwn` shows the one round trip.
