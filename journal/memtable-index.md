# The memtable index

Three replicas index every write, one of them serves the range's reads, and a lookup must not slow down when twenty memtables
wait. The aim was 1.2 µs of CPU a write for indexing, flushing and merging together, and 1 µs for a lookup.

All figures are from a 32-core AMD EPYC virtual machine that was busy with builds (load average 25 to 70), so cache misses were
dear and runs differed by about 20%. Keys are 36 bytes with a 13-byte common prefix, and values 300 bytes.

## Always ordered, or hashed

The ordered side is Abseil's B-tree with 16 key bytes inline, after the common prefix. The comparison is
`index_choice_benchmark.cc` in commit 098ae72. Nanoseconds for each entry or lookup:

| Memtable | B-tree insert | B-tree lookup | Hash insert | Hash lookup | Sort at flush |
|---|---|---|---|---|---|
| At 098ae72: 1 MiB | 250 | 178 | 101 | 39 | 136 |
| 16 MiB | 616 | 1,327 | 166 | 174 | 241 |
| 64 MiB | 745 | 1,815 | 187 | 256 | 272 |
| Rerun at ed63a41: 1 MiB | 169 | 112 | 60 | 28 | 22 |
| 16 MiB | 483 | 1,144 | 118 | 169 | 33 |
| 64 MiB | 597 | 1,653 | 116 | 227 | 33 |

The rerun's sort leaves out ties, which are now settled as the flush reaches them. The B-tree's lookup goes through the scan
interface, which also looks at the next entry, so it is somewhat overstated. Hashing won even in the first run, sort included.

So one hash table covers all unflushed memtables. It grows by splitting a 4 KiB segment. Entries are numbered, and a flush drops
them by moving the window of valid numbers.

| `store_benchmark` | Two runs |
|---|---|
| Lookup among 200,000 keys in 1 memtable, making the key included | 728, 765 ns |
| The same keys in 20 memtables | 684, 737 ns |
| A random old version of a key that has a million | 18, 19 µs |
| With 4 million entries waiting: installing the flush | 39, 38 µs |
| The longest single insert of those 4 million | 0.8, 4.1 ms |

In three more runs the longest insert took 0.8, 1.0 and 0.7 ms. The slow ones fell at different places each time, many where a
new sheet of entries is allocated, so they look like page faults on the heap and not like the table growing.

## Order for scans

The first version kept that B-tree for scans, but built it lazily: a scan added whatever had arrived since the last one. My guess
was that this would be cheap, since only one replica pays. It was the largest cost on that replica. With one per-trip scan for
32 writes, a scan took 34 to 44 µs, which is over 1 µs a write.

A scan inside one key group needs only that group's few entries. A second lazy index, from the group's hash to a chain of its
entries, cut the scan from 40 to 11 µs in runs side by side, and working prefetches brought it to 7. The B-tree is now built
only for scans that cross groups or meet a group with over 256 entries. A backlog of more than about half a millisecond is left to
the blocking read.

## Waiting for memory

`Ledger/live:256/memtable:16/memory:1024`, nanoseconds of CPU for one SET with its half of a delete, or for one lookup:

| Version | Insert | Flush | Merge | Lookup |
|---|---|---|---|---|
| 098ae72 | 215 | 1,072 | 662 | 1,115 |
| fccde22: prefetches that work, plain `memcpy` | 156 | 621 | 550 | 1,128 |
| 6c2567b: radix sort, filters fetched early, CRC-64 for XXH3 | 178 | 430 | 457 | 1,041 |
| ed63a41 | 172 | 439 | 483 | 963 |
| The same with `MIMALLOC_LARGE_OS_PAGES=1` | 120 | 303 | 341 | 806 |
| 1 GiB live, 64 MiB memtables | 222 | 535 | 446 | 1,318 |
| The same with `MIMALLOC_LARGE_OS_PAGES=1` | 145 | 357 | 394 | 1,091 |

Adding prefetches first gained little. The disassembly showed why: GCC 12 had deleted most of them, because a loop or function
that only prefetches has no effect that it must keep. `PrefetchLine()` adds an empty `asm volatile`.

Entries (40 bytes each), tables and filters are on the heap, outside the pool's budget. Huge pages for that heap were faster in
every pair of runs. What remains of a lookup in a file is a chain of four dependent misses: filter, index, block trailer, record.

## Many misses at once

In a cluster those chains, and the insert's own, were over half of a call thread. A dependent miss took 200 to 360 ns on the busy machine,
and one of 64 prefetches in a tight loop about 10.

An insert now only notes its tag, and a sheet's 128 entries go into the table together. Lookups wait for the end of the turn, or for
32 of them, of whatever ranges. A `LookupPrefetch` ([since replaced](bursts-of-prefetches.md)) then walks each one's chain, a link in each round, and only prefetches. The lookup itself
follows unchanged, with all its checks. That does the arithmetic twice, but needs no lock across rounds and cannot give a wrong answer.

| `LookupInBatches`, ns, four runs | Alone | 4 at a time | 32 |
|---|---|---|---|
| In a memtable | 1,160 to 1,560 | 400 to 520 | 250 to 550 |
| In ten runs | 1,360 to 1,600 | 820 to 930 | 580 to 900 |

The call threads of three one-lane nodes, at 100,000 writes/s and as many lookups in a few ranges, fell from 3.0 CPU-s per million
operations to between 1.9 and 2.5 (ce64d2c).

Four ideas came to nothing.

- **Huge pages for the heap.** A tight loop of prefetches over 256 MiB took 10 ns each with them and 12 without, and a cluster showed no
  clear gain. The first touch of one took about 8 ms on this machine, which an event loop cannot afford.
- **Buckets of one cache line**, probed without branches. A profile blamed the probe's loop, but its cost stayed the same.
- **Prefetching a whole log record** before its checksum and its writes are read. No gain in two pairs of runs.
- **No index on a replica that serves no reads.** Rejected on paper. Hedged reads reach it anyway, and after a fail-over a node
  with 5 GB of logs would have a second or two of indexing between it and its first answers.

## Hundreds of ranges

All that was measured with a few ranges. With 256, as on a node of the full cluster, the call threads took three times as much. A range then
gets one write in 2 ms, and each visit to take it in missed the cache on the inbox, the log's tail, the retry table, the tree and the index.

| Call threads, CPU-s per million operations; one run each | 100,000 writes/s | 70,000 |
|---|---|---|
| Every replica with news is visited every 2 ms | 6.1 | |
| A sixteenth of them, and at least four (73ce40c) | 4.7 | 7.2 |
| A lookup does not make its replica catch up unless its key was written lately (c4b0e7a) | | 5.7 |
| A run keeps its filter's address, and the forecast starts two links earlier (097c9b8) | | 4.9 |

The ranges had 4 MiB each, so these figures also hold far more flushes and merges than a real node's would.

## Scans of a trip

A scan of 50 rows in a memtable followed a chain of 50 dependent misses, and then missed on each value. A link now holds seven entries,
values are fetched eight ahead, and keys are sorted by one word. `ScanOfATripInAMemtable/50` fell from 13.0 and 17.4 µs to 8.7 and 9.1. Five rows still take 2.3 µs.
A long scan costs its replica 270 ns a row, which is over 1 GB/s for a thread, so its rate is set by the round trips of its pages.
