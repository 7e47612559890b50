# When to merge

The aims pull against each other: disk under 1.6 times the live bytes, flushes and merges together writing about 2 bytes for each
user byte, and at most 24 runs.

The figures come from `store_benchmark`'s `Ledger`: live data flat, half of the SETs overwrites, the oldest keys deleted, and the
floor always at the newest write. They are counts, so the machine's load does not affect them. "Written" is for each byte of SET
keys and values. "Space" is disk over live bytes, averaged over time and sampled between jobs.

## The policy

Filters make a run cheap for lookups and for scans of one group, so the tree merges as late as it can.

- **Too much garbage: merge everything.** While a job writes, it looks up every tombstone and one value in 16 in the older runs'
  filters, which tells how many older bytes each file hides. A tree that only grows is therefore never rewritten for space.
  The same look-up drops a tombstone as soon as no older run may hold its key, even in a flush.
- **Too many runs (13 to 16, by seed): merge the adjacent runs whose sizes have the highest entropy.** That choice raises the size
  of the average byte's run the most for one rewrite.
- Scans that pass many dead keys, and shared files that are mostly outside the bounds, also bring on a full merge.
- A file of at least an eighth of the full size that overlaps nothing is moved. Smaller ones are rewritten, to bound their number.

## Settings tried

128 MiB live, written six times over. The variants were small edits of `tiered_layout.cc` at 6c2567b and were not committed.
"Fan-out 4" replaces the second rule by the usual one: merge any four adjacent runs that are within a factor of two in size.

| Garbage for each live byte | Merge at | Written, 8 MiB memtables | Written, 1 MiB | Space | Mean runs |
|---|---|---|---|---|---|
| 0.3 | 15 runs | 2.55 | 3.38 | 1.20 | 5.0, 8.1 |
| 0.5 | 15 runs | 1.94 | 2.89 | 1.29, 1.31 | 7.4, 8.6 |
| **0.8** | **15 runs** | **1.67** | **2.42** | **1.43, 1.45** | 6.8, 8.8 |
| 1.1 | 15 runs | 1.65 | 2.35 | 1.60 | 7.2, 9.0 |
| 0.8 | 8 runs | 2.20 | 3.28 | 1.42, 1.43 | 4.5, 5.2 |
| 0.8 | fan-out 4 | 2.42 | 3.21 | 1.45 | 4.0, 6.0 |

Beyond 0.8, space grows and little is saved. Each tree draws its ratio from 0.6 to 1.0, which also keeps replicas and neighbours
from merging at the same moment.

## Result

| Live | Memtable | Flushed | Merged | Written | Space |
|---|---|---|---|---|---|
| 1 GiB | 64 MiB | 0.64 | 1.17 | 1.81 | 1.37 |
| 256 MiB | 16 MiB | 0.62 | 1.17 | 1.79 | 1.37 |
| 256 MiB | 4 MiB | 0.72 | 1.60 | 2.31 | 1.38 |
| 256 MiB | 1 MiB | 0.88 | 1.87 | 2.75 | 1.37 |

The aim for writes is met only while memtables are large beside their range. A node with 250 busy ranges and a few GiB for logs
will be nearer the last two rows, and a floor that lags keeps more overwrites in each flush.

The aim for space holds as an average over many trees. One tree reaches up to twice its live bytes just before a full merge, and
about three times while that merge's output and inputs both exist. A node with few ranges needs that room.

Once the journal was counted this proved too loose. A node now [sweeps its trees sooner](space.md).
