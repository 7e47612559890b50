# The change feed

## The problem

A warehouse, a cache or a backup could not follow the store. An outbox that was read by position missed 217 of 3,000 events. Each range has a log with all that a reader needs,
but replicas dropped it at each checkpoint.

The feed had to cost nothing where nobody uses it, since the ledger's disk bytes are at their limit. It also had to let a reader be away for an hour, while its ranges are split, joined and moved.

## Where the log is kept

The sizes are computed for the user's cluster: 540 MB/s, 3,000 ranges and 40 memory nodes, each with 225 copies. Only the last option was built.

| Option | Disk bytes for each user byte and copy | Against |
| --- | --- | --- |
| In the pool | 0 | An hour is 160 GB a node. |
| Keep journal files longer, with an index | 0 | A range's records lie among those of 224 others, one or two writes each. So a narrow reader reads 4 KiB for each 500 bytes, and an index at 16 bytes a record takes 5 GB a node and hour. The journal also holds records that were cut later, and its padding. A purge of one key would expire every feed, and a drain would have to sort it all. |
| One outside archiver reads all ranges and writes files | 0.4, on other disks | It is another service to run. If it is away for some seconds, every reader falls off. |
| One replica writes its log out | 0.4 | One lost disk expires the readers, and one restart stops them. |
| The same on all three, and a move copies the history | 1.1 | At the peak each move takes twice as long. A joined range's history needs a home, and a split's has two. |
| **All three write it out, and it stays on the node** | **1.1** | A reader must find it, and a drain must hand it over. |

The last rests on one fact: a committed record never changes. So any node that has applied one may serve it, with no ticket and no vote. The files belong to the node and not to a replica,
and so moves, joins, repairs and the freeing of copies needed no change. The one new rule is that a checkpoint waits for the log's file, as the journal is the only other durable copy.

The files take only the room that the disk budget leaves, and are not counted as used. A scenario that overwrites one key on a 16 MiB disk had 71 puts refused without a feed and 60 with one, all in its owner's first seconds.

## Streams, and not ranges

A range id and a position do not name a record, because a recovery may keep the id and go back. An epoch's leap does not show a recovery either: a join passes the upper range's leap to a lower one that lost nothing.
So a log gets a new **stream** id whenever it begins to be kept, and a recovery ends the stream. A cursor that cannot reach the present then meets a dead end, and never a wrong record.

A dead end is certain only once every memory node has said so. To spare that wait after a recovery, when nodes are down, a cursor also carries the epoch in which its chain of streams began.

A split record leads to the upper stream. For a join we first meant to list the sealed ranges in the range state. But a time-ordered ledger joins 3,000 ranges an hour into its first one, which would add 120 KB an hour to every fence's reply.
The link is now a tiny piece at the end of the sealed stream, which the lower range's replicas write. It ages and moves like any other.

## Switching it on and off

The log says whether it is kept, so all replicas agree. Readers have no names. An owner counts the time without a reader down in the log, an eighth at a time.
A deadline by the wall clock would let one wrong clock expire a feed. A timer in the owner's memory would never fire in a range that keeps changing hands.

`FEED OPEN … AT` may come long after its snapshot. So a lasting snapshot keeps the log too, which is the one cost to a cluster without feeds. A dump does not.

## Reading

- **Idle ranges.** One call to each lane returns the commit points of its streams, and only those that have moved are read. The same call tells the ranges that they have a reader.
  That matters for a range that was split off while the reader was away, which it has yet to hear of. Each reply has the XOR of its ranges' hashed bounds, which shows at no cost whether a lane was missed.
- **Empty pages.** Programs read until a page is empty, so that must mean that nothing is left. Only such a page has its owners confirmed, since that takes a verb for each range and replica.
- **`BLOCK`** polls, after 5 ms at first and after 50 ms later. A call that waits at the owner would answer sooner. But clients take a long call for a silent owner, and each commit would have to look for waiters.
- **Exact points.** `FEED OPEN` takes the freeze of a snapshot, without pins. So every first cursor is a cut across all ranges, and a read can stop at one.
- **Expiry** shows as the range's time. A change for each key would need an index by deadline, and would undo what makes [expiry](expiry.md) cheap.
- **A cursor is input.** A value may look like a record, and a position inside it would let a user read others' keys. So each sector says where a record starts, and a read walks from there.

## Measurements

`benchmarks/feed.py` runs the ledger for 7 s in each row, always in this order and on one growing store. These are three runs of 009708d on an idle 32-core machine, with three nodes of each kind.
Disk bytes are those of all three copies.

| Load | Feed | Nodes' CPU, s for a million operations | Disk bytes for each user byte | Write p99, ms | Worst write, ms |
| --- | --- | --- | --- | --- | --- |
| 700,000 SETs/s, `--ack memory`, files in memory | None | 5.7 to 6.1 | 5.3 to 5.4 | 6.5 to 6.8 | 13 to 15 |
| | Not read | 6.3 to 6.5 | 7.9 to 8.0 | 6.4 to 6.6 | 13 to 16 |
| | Three readers | 7.4, 7.5, 10.5 | 8.6 to 8.8 | 7.7 to 10.5 | 13 to 29 |
| 200,000 SETs/s, `--ack disk`, one disk for all nodes | None | 14.7 to 15.5 | 5.7 to 6.1 | 9.2 to 9.8 | 15 to 18 |
| | Not read | 15.1 to 15.7 | 10.6 to 11.3 | 13 to 15 | 19 to 29 |
| | One reader | 13.7 to 15.9 | 7.5 to 11.4 | **41 to 52** | **52 to 95** |

The three readers followed 1.06 million changes a second, 20 to 24 ms behind in the median and 199 ms at worst. They caught up at 3.7 to 4.3 million a second.
The one reader caught up from the real disk at 0.64 to 1.1 million. No run had the full 1.8 million writes a second.

**The last row breaks the 50 ms promise,** with 171, 22,086 and 16,083 misses. The cause is not known. The one disk took about 700 MB/s from the second row on, and the last row comes last, so it may only show a disk that has fallen behind.
But reads of the log's files do not give way to the journal either. Running the rows in another order would tell which it is.
The extra bytes on that disk, 1.6 to 1.8 for each copy, are also above the 1.1 that the format gives and the 0.9 measured in memory. The growing store's merges are counted in them.

In an earlier run, four nodes, the generator and the reader shared three cores of a busy machine, with files in memory. It ran at 40,000 SETs a second on 16 ranges, once, and the store grew from row to row.

| | Nodes' CPU, s for a million operations | p99 and worst write, ms |
| --- | --- | --- |
| No feed | 11.2 | 10.1, 16.4 |
| Kept, and not read | 12.9 | 11.0, 17.0 |
| One reader that never pauses | 13.8 | 10.7, 18.8 |

That reader was 11 ms behind in the median, and 35 ms at worst. From the files it caught up at 825,000 changes a second, for 0.27 CPU-s of its own for each million.

With 3,000 ranges on four lanes, on the same cores and with standbys slowed down so that no range moved:

| | Time | The proxy's CPU |
| --- | --- | --- |
| The first `FEED OPEN`, whose cursor has 86 KB | 100 to 170 ms | 30 to 70 ms |
| A later one | 31 to 52 ms | 14 to 24 ms |
| A read that finds one change | 5 ms | 2.2 ms, over several turns |
| An empty read | 12 to 22 ms | 2.7 to 5 ms |
| 30 changes in each range, by the C++ client | 523,000 changes a second | |

## Wrong guesses

- **That a snapshot could switch the log on range by range.** A client without routes then learnt 1,000 of them by 1,000 calls. It uses the call for each lane now.
- **That one turn could confirm a lane's ranges.** With 750 of them it took about 5 ms. It now takes 64 in a turn.
- **That the feed's files made a small disk refuse puts.** The same load did so without a feed. I next blamed spare files, and it did so without those too. It stopped once the writes began after the owner's first seconds, in which all versions are kept.
- **That a blocked read could give its load back by its own arithmetic.** Meanwhile the lane had begun to count only part of a load. The sum went below zero, and large reads on that lane waited for ever. One function does it now.
- **That a blocked read could keep its progress to itself.** On a quiet interval of a busy range, the reader's own cursor grew older than the retention while it waited. A broken connection then expired it. Such a wait now ends after ten seconds.
- **That the log always has three copies.** A replica that catches up from a checkpoint skips a stretch. In one seed the second copy then got an old disk and the third was declared lost, and the feed rightly expired.

## What the tests catch

In a third of the simulator's seeds, a reader rebuilds an interval and compares it with snapshots. At the end it checks what it got against the clients' history.

| Rule removed | Seeds that failed | Scenario that fails |
| --- | --- | --- |
| A cursor counts the writes that it has had of a record | 101 of 332 | |
| All nodes are asked before a cursor expires | 11 of 400 | `AFeedFollowsKeysThatWereSplitOffMovedAndJoinedBeforeAPowerCut` |
| A purge removes the files | 9 of 400 | |
| A recovery ends the stream | 0 of 400 | `ARecoveryExpiresEveryCursorOfItsRange` |
| A join shows the lower range's time | 0 of 400 | `AFeedShowsThatAKeyHasExpiredByJoiningARangeWithALaterTime` |
| A checkpoint waits for the log's file | 0 of 400 | `AFeedSurvivesAPowerCutRightAfterACheckpoint` |
| A seal's commit goes into the journal | Not run | `AFeedPassesTheSealOfARangeWhoseCopyHasRestartedUnburied` |
| A poll counts as a reader | Not run | `AReaderThatHasYetToReachASplitKeepsTheUpperPartsStreamGoing` |
| An empty page is confirmed | Not run | `AnEmptyPageIsNotOnTheWordOfAnOwnerThatMayBeDeposed` |

## Left as it is

- At first only a drain copied the files. [The planner now keeps three copies](feed-copies.md).
- On a disk that is over seven eighths full, the log goes at each flush, so even a reader that keeps up may expire.
- Files are removed by their node's wall clock. One wrong clock costs one copy.
- A purge removes whole files. So it can expire an absent reader that had only records without changes left to read.
- A recovery expires a cursor at once, although the changes up to the loss may still be there.

## Beside a reader, on one disk

With three memory nodes on one disk at 200,000 writes a second, a followed feed raised the worst write from 18 ms to 95 ms.
