# The store's share of the CPU

## The problem

Indexing, lookups, flushes and merges were the largest part of the memory nodes' work. The aim was half the CPU for an operation. **The store did not reach it:** its own code fell by a quarter.

Figures are nanoseconds for a SET with its lookup and half a delete, summed over three memory nodes. They come from `cpu-clock` profiles of the ledger at 100,000 writes/s, on three cores of a busy virtual machine, with files in memory.
Each is one run of 10 s, and code that had not changed varied by up to a fifth.

| User code | Before | After | Floor, estimated |
| --- | --- | --- | --- |
| The store on call threads | 2,010 | 1,630 | 550 |
| Flushes | 1,150 | 1,090 | 320 |
| Merges | 1,100 | 500 | 320 at the old volume |
| The same three with 230 ranges, at 40,000 writes/s | 4,290, 2,080, 1,660 | 3,190, 1,780, 940 | |
| The store on call threads under `scan-heavy`, at 30,000 | 9,040 | 7,430 | |

Much of what is left is time on prefetch instructions, about 50 ns for each page touched, which looks like page walks. Large pages for the heap changed nothing.
So the changes that helped are those that touch fewer pages.

## Each change

| Change | Functions | Before | After |
| --- | --- | --- | --- |
| [More runs](merge-policy.md#each-tree-chooses-its-number-of-runs) | Merge threads, with the kernel | 1,630 | 700 |
| | The store on call threads | 2,010 | 2,230 |
| Lazy linking, and no second hash table (d951748; measured together) | The store on call threads | 2,230 | 1,900 |
| | Of that, linking, with the new search of tags | 380 | 200 |
| "Search once for a lookup" | The store on call threads | 2,140 | 1,800 |
| A tombstone tries the run that held the last one | Flushes | 1,270 | 1,100 |
| "Decode a cursor's record in place" | `FileSource::Advance` | 180 | 110 |

Loops began to take shorter turns between the fourth row and the fifth, so those start from different figures.

**Lazy linking.** [Doing without an index](memtable-index.md#many-misses-at-once) on replicas that serve no reads had been rejected, for the pause after a fail-over. Now the newest 32,768 entries at most have
only a 16-bit tag in a list. A search reads through it, and entries are linked once searches have paid what linking costs. A split must link them all, which took 2 ms.

**Scans of a group** built a second hash table from keys that had gone cold. An insert now notes the group's tag, and a scan deals stretches of tags into buckets. That is still an index, but it costs about 30 ns a SET and not 200, and hashing the groups takes back part of the gain.
A scan of 5 rows in a memtable takes 1.7 µs as before, and one of 50 takes 6.5 where it took 8.4.

**One search.** The prefetch's search of the files is now the lookup's own. It probes twelve filters at a time, so a young key does not pay for old runs. A scan takes the same steps in all its runs side by side.

**Decoding in place.** I took the merges' cost for cache misses. Half of it was a stall on copying a record that had just been written to the stack.

## What did not help

- **Fetching only keys in sweeps.** It was 279 and 261 ns a SET in `Space`, against 261 and 232. "Fetch whole records in sweeps again" removed it.
- **Keeping buffers.** With the allocator told to keep its memory, page faults fell from 4,500 a second to 300, and all nodes took 9.37 CPU-s for a million operations against 9.33.
  The kernel's time on flush and merge threads fell by about 200 ns. That 1% did not seem worth a looser hold on the memory budget.
- **A sort word in each entry** was not built. Gathering the words takes 60 to 80 ns a SET, and storing them would cost a part of that.

## Cold reads

| 51,200 ledger rows | Bytes on disk, a row | In memory | Read for a lookup |
| --- | --- | --- | --- |
| Blocks of whole groups | 349 | 2.5 | 9,376 |
| Blocks that end with sectors | 377 | 4.2 | 4,096 |

I had expected 4% of padding. Twelve of these rows just miss a sector, so it is 8%, and separators inside groups are long. The disk that was measured [hardly cares about the size](cold-reads.md#smaller-reads), so the gain is
for one that is short of bandwidth. Only a replica that serves reads pads, and only on a node whose files do not fit in memory. Files from before its reads began stay as they are.

A cold scan used to read the next block only to find that its group had ended. It now asks the index, and reads a group's blocks at once: 1.2 reads for a trip among 11 runs, where it took 1.5.

**Sweeps still read values:** 1.3 bytes for a user byte on the ledger, down from 2.2. A list of keys could be a section of the file, but is not built.

## A scan at an old snapshot

It passed every key written since: 1.1 s for one row behind four million keys. A file's lowest version would not do, as one old row spoils it. Each chunk's is now stored, and the scan leaps over later chunks
and orders only the memtable entries that it can see. It takes 12 ms. It still passes each chunk that holds anything older than the snapshot.

## The shapes

- **`time-ordered`** sends all writes to one range. That range's lane takes 3.3 µs a SET, which allows about 300,000 a second, and the busiest call thread takes 1.9. So the owner is the limit, and not the store.
- **`scan-heavy`** still costs three times the ledger's CPU. It returns 25 rows for each SET.

Flushers now run in the batch class, so that they do not preempt a loop when they wake. What that does to the tail was not measured.

## A second pass over the whole memory node

The aim was 2.5 CPU-seconds for a million operations. **It is missed by far, and the profile is flat.** These are nanoseconds a SET, over three copies, before the changes below.
The first column is one machine with files in memory, 22 ranges and 100,000 writes/s. The second is one of 40 memory nodes at 1.8 million writes/s, on its disk.

| Thread | One machine | Separate machines | Floor, estimated | Where the distance lies |
| --- | --- | --- | --- | --- |
| Calls | 4,760 | 4,160 | 1,200 | Lookups take 1,900, nearly all in cache misses: filters 360, the memtable 430, the block 400. Indexing takes 950 and the kernel 800. |
| Verbs | 1,820 | 3,110 | 800 | Over half is sending, sleeping and waking. Placing the records takes 300. |
| Journal | 1,060 | 2,420 | 500 | 894 commits a second at 122 µs each: two requests to the device, and two or three sleeps |
| Journal files | 50 to 390 | 600 | 50 | [The extent](sharing-the-disk.md#the-devices-write-cache) |
| Flushes | 1,910 | 2,490 | 500 | Gathering the records 320, sorting 150, the kernel 680 |
| Merges | 560 | 870 | 200 | Passing newer runs to learn what is dead |

| Change | Measured by | Gain |
| --- | --- | --- |
| A job's end has only its own replica surveyed | Profiles with 225 ranges | Its four largest functions had 385 ns. Each is now under 55. |
| Cheaper samples and bounds in a small flush; prefetching for writing in a WRITE; no second search of the memtable; fewer filters at first | Two clusters side by side, 225 ranges, 35,000 writes/s | 2% of the node, **together** |
| The extent in place; a retry table that appends without a search; a second prefetch for tombstones | Two clusters side by side on a disk | The journal's file thread fell from 1,490 to 860 ns, and lanes and call threads by 2%. Flushes rose from 4,690 to 6,020, so the sum did not fall. With files in memory they did not rise, and the node cost 1.6% less. |

I expected a tenth from the second row. Shared cache lines were not what made the verb thread dear with many ranges, or not at that rate.

**Ranges still cost.** On an idle machine at 135,000 writes/s, with only the first row, 225 replicas cost 7.9 CPU-seconds for a million operations and 22 cost 4.3.
The small ranges merged meanwhile and the large did not, and the one lane fell behind. With all rows, two lanes, and four million keys in place of ten, the figures were 8.5 and 5.9.
That is a ratio of 1.45, so the aim of 1.2 is missed. Each is one run. The extra nanoseconds were 1,600 in calls, 1,170 in flushes (eleven times as many), 1,060 in verbs and 870 in merges.

Not built:

- **One index from keys to runs**, in place of a filter for each. It could save 300 ns, for about 2.3 more bytes of memory a key.
- **Commits 2 ms apart under load.** It would save up to 7% on separate machines, and add half a millisecond to each write. Those nodes use 0.64 of their four cores.
- **Cheaper scans.** Under `scan-heavy` no function has over 7% of the call thread. Comparing keys, decoding them and copying rows lead, and each SET comes with 8 KB of rows.
