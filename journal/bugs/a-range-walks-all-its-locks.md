# A range walked all its locks for each reader

**Found by** a review, and reproduced by two model testers.

**How it showed.** Beside `MSET`s of 8,000 keys in two groups, waiting `MGET`s or scans of other keys kept lanes in turns of up to 2 s. A bystander's writes stood still for up to 17 s, and nodes lost their leases.

**Cause.** Locks were only in a hash table, on the guess that they are few. Each interval walked all of them, at its arrival and at every review. A hold made an interval of each key that it listed. And each lock that was asked for walked all waiting intervals.

**Fix.**

- The locked keys are also kept in order, so an interval takes one search. For that, a range delete or a long write now waits until a close has committed, as a reader does.
- A hold waits for its listed keys as keys, with one ticket.
- The waiting intervals are sorted once after each change, and a lock takes one search among them.
- A review begins at the key that last stopped a waiter.
- The look at all intents for who is in the way rests for a microsecond for each lock that it saw.

**Cost.** One insertion into a B-tree and one removal for each locked key.

**Tests.** `LocksTest` and `IntervalRanks`.
