# What a merge moves

## The problem

On one machine the disk bounds the write rate. A copy wrote 3.4 bytes for each user byte: journal 1.24, flushes 0.63, merges 1.52.
The design expected that whole records could not do much better, and named two layouts in which merges move only keys.

## The three sides

1. **Whole records**, sweeping [only the runs that are mostly dead](merge-policy.md#sweeping-only-the-dead-runs). Kept.
2. **Values written at flush.** Each flush writes its values in key order to a file, and the tree holds 12-byte addresses.
3. **Values left in the journal.** All trees' writes go to one log, with 28 bytes of header each, and flushes write addresses.

The last two are c8fd45f, removed in ab6b9db. They keep their keys in the real tree, and their values, with checksums, in files on the
same disk. A collector scans all keys, moves the live values out of the emptiest files, and removes those once no floor or pin needs
them. A test compares both with a map, through collections and pins.

They lack checkpoints and recovery, splits and joins, catch-up, repair, a cache of values, and threads. Side 3 has a log of its own
that imitates the journal. So neither ran in a cluster.

## Figures

`store_benchmark --benchmark_filter=Space` at c8fd45f: eight trees of 32 MiB on a disk in memory, with nothing cached. All sides get
the same space, about 1.41 times the live bytes: files of 1.24 to 1.30 and a journal of 0.12, or 1.41 for side 3. Bytes are for each user
byte. The journal is counted as side 3's log came out: 1.18, or 1.08 without deletes. A "trip" is a scan of one group.

| Load, and memtable's share of its range | Side | Written, with journal | Of that, values moved | Read by upkeep | Device reads: lookup, trip, 50 rows across groups | Upkeep's CPU for a SET, µs |
| --- | --- | --- | --- | --- | --- | --- |
| Main, 1/12 | 1 | 2.43 | | 2.0 | 1.0, 1.5, 15 | 1.0 |
| | 2 | **2.09** | 0.03 | 1.9 | 2.0, 2.5, 19 | 2.3 |
| | 3 | 2.20 | 0.46 | 8.7 | 2.0, 3.1, 21 | 7.0 |
| Main, 1/64 | 1 | 3.17 | | 2.9 | 1.0, 1.5, 16 | 1.6 |
| | 2 | 4.43 | 1.68 | 7.5 | 2.0, 3.5, 18 | 8.9 |
| | 3 | **2.45** | 0.53 | 9.1 | 2.0, 3.2, 25 | 7.6 |
| Scan-heavy (trips of 50), 1/12 | 1 | 2.33 | | 2.0 | 1.0, 2.3, 14 | 0.8 |
| | 2 | **2.01** | 0 | 1.0 | 2.0, 3.2, 10 | 1.9 |
| | 3 | 2.20 | 0.47 | 8.7 | 2.0, 9.2, 14 | 6.9 |
| Scan-heavy, 1/64 | 1 | 3.17 | | 2.7 | 1.0, 2.3, 14 | 1.4 |
| | 2 | **2.21** | 0 | 1.6 | 2.0, 5.3, 14 | 2.5 |
| | 3 | 2.42 | 0.53 | 9.1 | 2.0, 6.5, 15 | 6.9 |
| Uniform overwrites, 1/12 | 1 | 3.84 | | 3.4 | 1.0, 3.5, 10 | 1.2 |
| | 2 | 5.00 | 2.37 | 9.9 | 1.8, 6.8, 13 | 10.7 |
| | 3 | **3.43** | 1.80 | 11.0 | 1.8, 8.4, 24 | 10.5 |

The last two columns need care. CPU comes from one run on a busy machine. It and the upkeep's reads are unfair to the prototypes:
their collector passes all keys, up to twice, to free 8% of the live bytes, and side 2 inserts each key twice. Counting garbage by
file would remove much of that.

## Why whole records stay

- **The gain on the main workload is 14% or 9%.** I expected side 3 to halve the writes. But half of a ledger's SETs are overwritten
  within seconds. A flush never writes those; a log keeps them, so its live half must be moved once, which is a flush by another name.
  And keys are not small: with address and overhead a key takes 58 bytes, a sixth of its record, and tombstones are keys too.
- **A cold lookup takes two reads**, and the device gives about 143,000 a second. One read needs the keys in memory: 58 bytes each,
  where 4 are allowed.
- **Side 2 is fragile.** A tree of keys leaves less of the space for dead values. At 1/64 more overwrites outlive their memtable, files
  start with a quarter of garbage, and the collector wrote more than side 1's merges. In an earlier build a tenth more space cut that from 1.57 to 0.57.
- **Side 3 scatters a trip** over the log, so scans of 50 rows take three or four times the reads. It also ties all of a node's ranges to the same
  files, so that a replica could no longer be copied, repaired or freed as files.

Side 3 does write the least with small memtables or random overwrites, by 11 to 24%, and side 2 saves 30% on long trips at 1/64. Values of
several KiB would favour both, and were not measured. If either is built, it should be side 2, for large values only.
