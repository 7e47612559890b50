# When to merge

The aims pull against each other: disk under 1.6 times the live bytes, flushes and merges together writing about 2 bytes for each
user byte, and at most 24 runs.

The figures come from `store_benchmark`'s `Ledger`: live data flat, half of the SETs overwrites, the oldest keys deleted, and the
floor always at the newest write. They are counts, so the machine's load does not affect them. "Written" is for each byte of SET
keys and values. "Space" is disk over live bytes, averaged over time and sampled between jobs.

## The first policy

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

## Sweeping only the dead runs

### The problem

With the node's garbage held to 0.25, merges wrote 1.5 to 1.7 bytes for each user byte, more than the journal, on a machine
whose limit is its disk. A full merge rewrites every live record to free a third as much. But garbage is not spread evenly:
in a ledger it is the oldest runs, which die nearly whole.

### What was built (3ad61ed, e2a4393)

- **Witnesses.** A merge may read newer runs without writing them. Their records hide older ones by the usual rule for floors
  and pins. Any subset of the newer runs is safe, since leaving one out only keeps more. The output still replaces adjacent
  runs, so checkpoints, splits, cuts and rebuilds did not change.
- **A census.** Each file stores up to 64 sampled keys. Looking them up in the other runs' filters tells which run hides how
  much of which, and which tombstones hide nothing any more. It needs no state but the files, so it survives restarts and copies.
  The old figure, of what a file hid when it was written, could not say whose bytes those were, nor that they had gone.
- **The best sweep** is the stretch of runs that frees the most for its bytes written plus 0.75 of its bytes read. It counts for
  less if its runs are dying fast. The node sweeps the tree whose best is best.
- **Merges for the bound on runs** stay under 0.3 of a tree that has garbage, and lean towards small ones.

### Figures

`store_benchmark`'s `Space`: eight trees of 32 MiB under the node's rule, in steady state, with nothing cached. Bytes that
merges write for each user byte, before (8e33e9c) and after. Flushes did not change. Space is 1.24 to 1.28 before and 1.24 to
1.30 after, or 1.05 without deletes.

| Memtable, of its range | 1/12 | 1/64 | 1/256 |
| --- | --- | --- | --- |
| Ledger | 1.40, **0.61** | 1.99, **1.20** | 2.55, **2.06** |
| Trips of 50 keys | 1.34, **0.55** | 1.91, **1.36** | 2.63, 2.73 |
| Time-ordered, in one range | 1.41, **0.58** | 1.99, **1.19** | 2.55, **1.99** |
| Skewed overwrites | 1.73, **0.86** | 1.95, **1.61** | 2.51, **2.29** |
| Uniform overwrites | 2.16, **1.75** | 3.03, **2.70** | 3.82, **3.56** |
| Inserts only | 0, 0 | 0.97, 0.97 | 2.22, **1.87** |

`benchmarks/churn.py --parts churn --duration 200s --rate 80000 --keys 2000000 --ack memory --pool-size 2GiB`, on four cores and
a file system in memory, one run each. Space leaves out the first 20 s.

| Build | Ranges | Journal, flushes, merges | In all | Disk / live: means, highest |
| --- | --- | --- | --- | --- |
| Before | 5 or 6 | 1.18, 0.79, 1.69 | 3.66 | 1.47 to 1.54, 1.76 |
| 3ad61ed | 5 | 1.18, 0.66, 0.72 | 2.56 | 1.43 to 1.45, 1.56 |
| e2a4393 | 8 | 1.21, 0.66, 0.64 | 2.51 | 1.50 to 1.53, 1.55 |

I do not know why the first row's flushes were higher. The peaks fell because a merge's output is smaller.

The price, for the ledger at 1/12:

| | Before | After |
| --- | --- | --- |
| Mean runs | 5.7 | 10.5 |
| Reads for a cold lookup, a cold trip | 1.00, 1.42 | 1.00, 1.52 |
| Reads for 50 cold rows across groups | 7.3 | **15.0** |
| The same scan from memory, µs, two runs | 20, 19 | 25, 29 |
| Bytes that merges read | 2.01 | 2.04 |
| Merge CPU for a SET, from memory, ns | 420, 404 | 308, 393 |
| The same from the disk | 430, 463 | 615, 553 |

Uniform overwrites read a tenth more, and a cold trip there takes 3.5 reads, not 2.3. **Merge CPU did not measurably fall**; the
machine was busy, and flushes, which hardly changed, varied as much. The time goes into passing records, and as many are passed as before.
Comparing one word of each key, and hashing only what is written, are in those figures. Prefetching no values, a third as far, or only
to the outer caches was no better.

### What went wrong on the way

| Step | Ledger at 1/8 | 1/12 | 1/64 | Uniform at 1/64 |
| --- | --- | --- | --- | --- |
| Witnesses and census | | 0.72 | 1.55 | 3.42 |
| False matches subtracted | | 0.71 | 1.53 | 2.72 |
| Leaning to small merges | 1.03 | 0.71 | 1.37 | 2.72 |
| Dying runs count for less (square root) | 0.98 | 0.72 | 1.42 | |
| The same at full weight | 1.05 | 1.02 | 1.41 | |
| No large runs, without that discount | 0.56 | 0.63 | 1.22 | |
| Both | 0.59 | 0.61 | 1.14 | |

- A filter of keys that are each alone in their group passes about 1% of absent keys. Over ten runs that was garbage which did not
  exist, and uniform overwrites got worse than before. Such garbage could also have been swept for ever, so a run is swept alone
  only if it predates what may hide it.
- 0.71 at 1/12 was luck: larger memtables gave 1.03. I blamed greed, and built the discount, which did nothing. A trace showed
  the cause. The bound on runs merged fifteen like runs, the whole ledger, into one, which was then swept three times as it died.
- Counting a byte read as 0.4 of one written gave uniform overwrites 1.67 written and 4.26 read; 0.75 gives 1.75 and 3.43.

### Left as they are

| Ledger | Merged at 1/12, 1/64, 1/256 | Mean runs at 1/12 | Reads for 50 cold rows |
| --- | --- | --- | --- |
| **At most 24 runs, garbage 0.25** | 0.61, 1.20, 2.06 | 10.5 | 15 |
| Garbage 0.35 | 0.52 | 10.0 | 14 |
| 36 runs | 0.47, 0.77, 1.30 | 17.6 | 23 |
| 48 runs | 0.36, 0.65, 1.18 | 23.9 | 31 |

More garbage now buys little. More runs buy much where memtables are small: with 24, the journal included, a ledger writes 3.2
bytes at 1/64 and 4.3 at 1/256, so it **misses the aim of 3** there. Scans across groups have paid once already, so the bound stays.
The next step is a bound that rises for trees that nobody scans so.

## Each tree chooses its number of runs

### The problem

A profile of the ledger showed that merges for the bound of 24 rewrote data that would have died where it lay. A bound of 72 cut merge writes from 0.60 to 0.03 bytes for
each user byte. But that constant suits only a load that deletes its oldest keys and never scans across groups.

### The rule (74199f0)

A tree adds up what its reads have paid for each run while half of its bytes were flushed (`RunCost`). A merge is due once all runs together have cost what merging half of the tree would.
Where nothing dies, an eighth will do, since a merge then pays for longer. The count stays between the old 13 to 16 and a new 104 to 128, and only the upper bound slows writes.
A tree that is only read merges once its reads have paid for that.

The prices are fixed, so that the simulator repeats. They are rounded from profiles, and only the seek's was tuned.

| | ns |
| --- | --- |
| A byte merged | 2 |
| A filter probed | 8 |
| A seek, for each run but one | 2,000 |
| The same on the disk, or a block read in vain | 20,000 |
| Assessing a run and naming it in a checkpoint, for each flush | 8,000 |

`Space` now has three trees of 96 MiB. Unless noted, a hundred SETs come with fifty cold lookups and one scan of a trip. Each pair is the old bound and the rule.

| Load, and the memtable's share | Merged | Mean runs |
| --- | --- | --- |
| Ledger, 1/12 | 0.65, **0.02** | 10, 44 |
| Ledger, 1/64 | 1.24, **0.61** | 11, 40 |
| Ledger, 1/256 | 2.09, **0.73** | 11, 37 |
| Ledger, 1/64, no reads | 1.22, **0.44** | 11, 67 |
| The same, absent lookups | 1.30, **0.67** | 11, 27 |
| The same, cold scans across groups | 1.19, 1.19 | 11, 11 |
| Time-ordered, 1/12; 1/64 | 0.54, **0.02**; 1.13, **0.82** | 10, 46; 10, 37 |
| Trips of 50 keys | 0.56, **0.00**; 1.29, **0.65** | 10, 36; 11, 23 |
| Skewed overwrites | 0.85, 0.85; 1.46, **1.36** | 6, 5; 9, 10 |
| Uniform overwrites | 2.17, 2.16; 2.97, 3.02 | 6, 6; 9, 8 |
| Random lifetimes | 2.69, 2.69; 3.72, **3.16** | 4, 4; 7, 13 |
| No deletes | 0, 0; 1.00, **0.85** | 7, 7; 8, 15 |

A cluster at 100,000 writes/s on 1.2 million keys wrote 2.51 bytes for a user byte and copy before. It writes 1.96 to 2.09 after a warm-up of 20 s, and 1.88 after 45 s (one run).
The load leaves large runs, which are swept more than once as they die. A trace showed next to no merge writes after that, so the rest is the journal and the flushes.

**The aim of 1.8 is out of reach for small memtables.** At 1/64 the ledger's overwrites land in the next few runs, and that garbage alone is over the node's allowance.

### The price

- A cold scan of a trip takes 1.6 reads among 44 runs and 1.2 among 11, since a filter passes 1% of absent groups. It took 1.5 before [a group was read at once](store-cost.md#cold-reads).
  A second hash for each group would mend that, for a sixth more filter. It is not built.
- With one scan across groups for a hundred SETs, from memory, a scan takes 28 µs among 19 runs, where it took 20. I first priced a seek at 700 ns. The tree then kept 44 runs, and a scan took 56 µs.
- A replica that served no reads has many runs when it starts to.

### What else had assumed few runs

- Choosing a sweep was cubic in the runs. It now uses running sums, and prices wide sweeps only every few runs.
- Over a hundred runs, most samples would match some filter falsely. They now test their group too.
- A merge read 1 MiB ahead in each run. Its sources now share 16 MiB. Runs with large blocks count for more, so one block of each still fits in 24 MiB.
- A node kept at most 8,192 files open. It may now keep 131,072, and its trees fall back to few runs if its quota is short.
