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
