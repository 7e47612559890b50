# Purging

## The problem

A rider's deleted phone number was still on all three disks after 20 minutes. Sweeps go by how much they free, so one dead value in a quiet run stays for ever. The operator needs a command that returns when the bytes are gone, and never before.

## Where a dead value can be

| Place | How it goes |
| --- | --- |
| The range's sorted files | A flush, and then a merge of all runs that moves no file, once no read below the owner's position is allowed |
| Files that a neighbour shares since a split | The same. A copy is chosen by its files' keys, and not by its bounds. |
| Files that an older checkpoint, a reader or a peer's copy still pins; spares; an unfinished file on top of a spare | The folder is listed until each file of the first listing is gone or in use by a clean copy. Asking the disk needs no list of who may hold a file. |
| The journal, with its spares and the rest of a recycled file | It leaves each of its files after one more frame, and removes them. Recovery sees what it would after a large entry, so no format changed. |
| Retry tables, and so checkpoints: the outcome of a `GETDEL`, a `SET … GET` or an `INCR` | The owner raises its horizon past them, after the 30 s that clients are promised. |
| The log that is kept for the change feed | Its files with those keys are removed, after 10 s for readers. So is any file with a join whose retry table holds a value. |
| A former, sealed or lagging copy | The node waits until it has caught up or is freed. |

The retry tables were the surprise. A split copies the whole table, and an idle range with a small one never forgets it. So the value may be in any range, and the command asks them all.

## Why it cannot succeed early

- **No state is stored.** A node that restarts has forgotten the purge, and begins again. A log record that orders the purge was the other design. It would survive, but it does not reach a former copy or a journal.
- **Dirt moves.** A clean node may fill a copy from one that is not, and a join may carry a retry table to a range that was already asked. So each step ends only when two rounds in a row give the same answers. A node's answer is a random number that changes whenever it has had to start again.
- **A copy is matched by its range's id.** Matching by keys and epochs was the first plan, and is wrong: a sealed left-over can be taken again, in epochs above those of the range that joined it.
- **A recovery ends it.** The simulator showed purges that succeeded with the values still there, in 15 of 6,000 seeds beyond the promises. A recovery had undone the deletes meanwhile. The command now fails and says so.

Nodes that are declared lost are left out and named. They stay in the list of members, so waiting for them would make every later purge fail.

## Pace

At first a node flushed all its memtables at once, and rewrote at the pace of other merges, 64 MiB a second or more. We expected the disk gate to protect the writes. It did not, with three memory nodes on one disk,
200,000 SETs a second and a purge of all keys, which took 13 to 14 s:

| Three runs | p99 of writes, ms | Worst, ms | SETs over 50 ms |
| --- | --- | --- | --- |
| No purge | 9, 12, 11 | 17, 29, 19 | 0, 0, 0 |
| Purge | 20, 36, 19 | 35, 57, 36 | 0, 1,375, 0 |

The stores of the second row also had expired keys left from an earlier load. Now the flushes go at 32 MiB a second, and a node that takes writes rewrites at 16, beside its other merges. It hurries if that holds writes back.
A first check of that was void, as the machine was short of CPU and all runs had late writes. In a second, on a later program, a purge of a million keys took 21 to 22 s:

| Three runs | p99 of writes, ms | Worst, ms | SETs over 50 ms | Bytes to disk for each of the user's |
| --- | --- | --- | --- | --- |
| No purge | 12, 15, 17 | 34, 34, 40 | 0, 0, 0 | 5.9, 5.8, 5.8 |
| Purge | 24, 20, 12 | 48, 49, 49 | 0, 0, 0 | 6.4, 6.3, 6.1 |

So none was late, but with almost no margin. Which step makes the worst wait was not traced. The journal's new files and the removal of its old ones are the first suspects.

## What the tests show

A quarter of the simulator's seeds run the real purge from some moment of the storm on. When it succeeds, all disks are searched for the values that had been replaced before it began.
Unless the seed has damage, it must also end. `tests/test_purge.py` searches real folders, and alone covers expired values.

| Rule removed | Of 600 seeds, failed |
| --- | --- |
| Wait for older reads before the rewrite | 17 |
| Rewrite a neighbour's shared files | 2 |
| Replace the journal's files | 14 |
| List the folder | 23 |
| Forget outcomes that hold values | 2 |

The simulator also found a purge that never ended. It waited for every temporary file, and a save that a full disk has cut short leaves one until the next start.
