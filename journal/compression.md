# Compressing blocks on their way to the disk

**Each block of a sorted file is stored as a zstd frame of level 1, if its chunk shrinks by a quarter. In memory a chunk stays as it was built.**

## The problem

Nothing was compressed, so a copy took 1.4 times its live bytes, and 2 TB needed 18 TB of disks. The aim was 0.5 times. Garbage, the journal and merges multiply a file's size by about 1.4, so files must come to about a third.
The ledger's lookups mostly find their keys in memory, and must not pay for it.

`weir bench` wrote random bytes, which would have shown nothing. `--json-values` now writes invented trip events. Each field is drawn by itself, so even one trip's events share no id. Real ones probably shrink more.

## The options

`benchmarks/compression.cc` is in "Compress the chunks of sorted files that shrink", and was removed afterwards, as it alone needed lz4. These are its figures from one run on a busy machine, for 200,000 records of the ledger. The events had 308 bytes then.

| | File, for each byte of keys and values | To write a record, µs | To open a block or value, µs |
| --- | --- | --- | --- |
| No compression | 0.945 | | |
| Blocks, lz4 | 0.43 | 0.6 | 1.9 |
| Blocks, zstd −1 | 0.37 | 1.0 | 4.4 |
| **Blocks, zstd 1** | **0.29** | **1.4** | **8.4** |
| Blocks, zstd 3 | 0.29 | 1.7 | 9.1 |
| Blocks of 16 KiB, zstd 1 | 0.22 | 1.1 | 18.7 |
| Blocks, with a dictionary of 4 KiB | 0.20 | 1.0 | 6.8; among 4,000 dictionaries 12.7 |
| Single values, zstd 1 | 0.76 | 5.7 | 2.5 |
| Single values, with a dictionary | 0.28 | 1.6 | 0.7; among 4,000 dictionaries 8.3 |

- **lz4** and **zstd −1** would give 0.6 and 0.52 times live. Neither codes the digits, which are most of what is left.
- **A dictionary for each file** took 43 ms to train, as long as compressing 30,000 records, and many flushes have fewer. Its tables take 31 KB, and a node has thousands of files. They are then cold in the processor's caches, which undoes the quicker read.
- **Single values with a dictionary** looked best at first: the pool would hold three times as much, for 0.7 µs a lookup. With a dictionary for each file it is 8 µs, and every lookup in a file pays it. One dictionary for a whole node would avoid that, but must be retrained as data changes and travel with copies. It is the design to try if pools are too small.
- **Larger blocks** save a quarter more, and more than double the cost of a cold lookup's unpacking.
- **Only what has outlived its first flush** was rejected by the counts in [the manual](../docs/space.md#sweeps). The ledger's merges write as little as 0.02 bytes for each byte set, since its files die whole. Most of its data would never be compressed.
- **Packed chunks in memory too** would cost each lookup in a file 8 µs. Keeping only the cooler ones packed needs a second kind of resident chunk and a rule to demote them. It was not built.

Only the chosen design was built into the store.

## What does not shrink

Trying every block of random values costs 0.5 µs a record. So the writer tries 4 KiB from the middle of each chunk of 1 MiB, and skips that test while the last chunk did shrink.
That second rule matters for the disk's limit: a merge of mixed data must not unpack much of its input by bad luck. A chunk that is not packed is written from where it was built, and a file with no packed chunk has the same bytes as before.

Values of 10 random bytes would shrink by 22%, by their keys, and so just stay unpacked.

## Which bytes count

| Counted on the disk | Counted unpacked |
| --- | --- |
| The disk's limit, garbage, a merge's reserve and pace, copies between nodes | The pool, a read's memory, the end of a file, the price of a merge against more runs, the pace of comparisons |

A file's statistics stay unpacked, and each estimate scales them by that file's own ratio. One ratio for a whole tree would under-reserve for a merge of its least compressible run.
The planner places ranges by their size, so that is the size on disk. But a range of zeros would then never split, so it counts as at least a quarter of its unpacked size.

A packed block has two checksums. The outer one keeps damage away from zstd, and lets the scrub and copies run without unpacking. The inner one was there already, and checks the codec.
A block of over 32 KiB is unpacked by a thread, as 1 MiB would hold a loop for 2 ms.

## In a cluster

Two compute and three memory nodes of one lane each had 12 cores of a busy machine, and 1.5 million keys. Each figure is from 8 s, and the two pairs ran in opposite orders. No answer was wrong.

| Memory nodes' CPU-s a million operations | `--compression none` | `zstd` |
| --- | --- | --- |
| The ledger at 100,000 writes/s, random values | 7.4, 7.7 | 7.4, 8.3 |
| The same with JSON | 7.6, 7.2 | 12.6, 10.1 |
| 10,000 writes/s and 30,000 cold lookups/s, JSON | 46.1, 41.7 | 46.9, 47.2 |

| | `none` | `zstd` |
| --- | --- | --- |
| The ledger's median lookup with JSON, ms | 4.5, 4.3 | 4.4, 4.5 |
| Its writes' p99, ms | 18, 9 | 16, 16 |
| A cold lookup's median, ms | 4.1, 3.4 | 2.2, 2.0 |
| Bytes for a cold read | 8,860 | 5,560 |

So values that shrink do cost CPU, 40% to 66% more here, although it is spent on the threads that flush and merge. I had expected 30%. A record costs about 2 µs in a node, and these small ranges were still merging after their splits.
It is the default because the user's data is limited by disks first. The figures for the main job use random values, and so do not show this cost.

## Random ages, at one and ten times the size

`benchmarks/ages.py` loads JSON events, and then overwrites or replaces random keys. Three memory nodes with pools of 512 MiB and the client shared two cores of a busy machine, at 40,000 to 60,000 SETs a second. These are single runs. None had a refusal, and each read 100,000 keys back after a crash.

| One memory node | 0.47 GiB live, uncompressed | 0.47 GiB | 4.7 GiB | 0.47 GiB in one range | 4.7 GiB in one range |
| --- | --- | --- | --- | --- | --- |
| Ranges at the end | 21 | 31 | 32 | 1 | 1 |
| SETs for each key, after the loading | 2 | 2 | 1.2 | 1.5 | 1.5 |
| Disk for each live byte, in the second half: mean; most | 1.38; 1.44 | 0.49; 0.54 | 0.47; 0.52 | 0.95; 0.99 | 0.77; 0.90 |
| Written for each byte set: journal + flushes + merges | 1.26 + 0.99 + 1.63 | 1.16 + 0.37 + 0.47 | 1.14 + 0.36 + 0.50 | 1.12 + 0.35 + 0.29 | 1.12 + 0.36 + 0.26 |
| Index, bytes for each live key | 4.0 | 4.8 | 4.2 | 9.0 | 8.9 |
| CPU-s a million SETs | 6.9 | 11.8 | 9.9 | 7.7 | 8.6 |
| Resident, MiB | 467 | 486 | 587 | 488 | 882 |
| From a start after a crash until healthy, s | 0.5 | 0.6 | 1.2 | 0.6 | 1.5 |

**A wrong guess.** The first runs had the default `--range-size` of 4 GiB. That is now bytes on the disk, so even 4.7 GiB were one range, whose sweeps hold a second copy of nearly everything. [The bound needs about ten ranges](../docs/space.md#what-a-copy-takes), which now takes three times the data.

The same goes for the node that "stops trying" when it holds only seconds of its writes. In the runs of 8 s at 100,000 writes a second, the disk held 1.3 to 1.6 times the live bytes, against 2.1 without compression.

## Tests

`PackingTest`, the settings `Packed` and `HugePacked` of `ModelTest`, the fuzz target `packed_file`, `golden_packed.inc`, and `test_compressed_files_take_little_room_and_are_repaired`. About half of the simulator's seeds pack some files.
Tests that found a value in a file by its text, or filled a disk with zeros, now use random bytes.

## For trip events, in one table

| For trip events in JSON, of 300 bytes | Without | With |
| --- | --- | --- |
| A file, for each byte of keys and values | 0.95 | 0.29 |
| All disk use, with overwrites and deletes at random ages (`benchmarks/ages.py`) | 1.38 | 0.49 |
| A flush or merge, for each record that it writes | | 1.4 µs more, on its own thread |
| A block from the disk | 8.9 KB read | 5.6 KB read, and 8 µs to unpack |
