# One record of a key

**`KeyStates` is all that an owner knows of a range's keys, and two calls tell it of every change. In the usual case a key is one cache line.**

## The problem

The write path kept a key's state in five places: its recent keys, the latest sums, the watches, each group's values, and a long write's effect. Logging a write, logging a clear and remembering a sum each updated a different subset.
The function that decides a write was entered again after five kinds of wait, with nothing to say which, and the file had no assertion. Transactions will add a sixth kind of state.

The [rule for late writes](late-writes.md) had just added a table of slots, whose cache miss was 10% of a lane. Recent keys had a hash table of their own, which every write had to enter once a range had counted deletes.

## What was built

`KeyStates::OnLogged()` and `OnCleared()` update all of it. A group's values are a `Reading`, which follows the log from its start to its end. A group's batch has a named stage, and every step asserts the one that it leaves.
A logged write is handed to `Acknowledgments`, which has no way to refuse it. `Replies` asserts that each item is answered once.

A lane has 65,536 slots of 64 bytes, on huge pages. A slot says who used its keys, whether a write is pending, and when they were last written.

Ranges share slots, and their positions cannot be compared. So a slot holds a **tick**, which counts the lane's writes, and each range lists the last tick of its latest records. One function turns that into a position at or after the key's last write.
It serves the three questions that had two structures: whether a write is uncommitted, whether a watched key has changed, and how far behind a replica may be.

| Option for the last write | Verdict |
| --- | --- |
| One tick a slot | By arithmetic, 3% of counted deletes would wait for a commit that is not their key's. In a pipeline, that is nearly every batch. |
| A small table for each range | It is a second cache miss, and can be fetched only once the key is routed. |
| **The slot's latest key by 16 more bits of its hash, and one tick for the rest** | Built. A mistake takes two other keys. |

## Uses

The first slots could not tell keys apart. At the main job's rate, 10% of Redis writes would wait for the witnesses because of a stranger in their slot, and 30% of those that are 100 ms overdue would be refused. Those shares are by arithmetic.
So a slot's uses are kept for its latest key and for the rest too. A key that takes the first place starts from the rest's uses, as they were before its predecessor joined them.

To fit the line, a sender is known by 40 of its random bits, and the second sender's time is rounded up to 16 µs. It is rounded on a fixed grid: rounded from the latest use, it would creep on with each use of a hot key.

A range now remembers 64 scans, not 16, and searches them from the newest. At the main job's rate 16 lasted for 70 ms, and an older one counts as a use of all keys.

In a closed loop through two proxies, at 134,000 writes a second on one lane, these requests were held for each 100 `SET`s:

| Why | Held |
| --- | --- |
| A lookup met another connection's pending write | 1.9 |
| A write met another connection's recent use | 1.8 |
| A write met another connection's pending write | 1.0 |
| It followed a held write | 0.09 |
| Scans, either way | 0.02 |

At 100,000 writes a second on fewer keys, two runs held 7 and 9 before the slots told keys apart, and two held 6 and 4 afterwards. So in the ledger most meetings are real. The gain in refusals was not measured.
