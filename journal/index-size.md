# Four bytes a key

## The problem

Indexes and filters are always in memory, and 6 billion keys allow 4 bytes each. A test on one fresh file gave 3.5. The new gauge
`weir_store_index_bytes`, under the ledger's churn, gave 6.0 for each *live* key. Files hold 1.8 records for each live key: 0.15 are dead
values and 0.65 are tombstones, which take little disk but as much filter as a value.

## Options

| Option | Verdict |
| --- | --- |
| Fewer bits for every key | On paper, 11 bits pass 0.65% of absent keys in each run, so a tenth of them would read the disk. |
| Fewer bits in the oldest run alone | It needs one run that holds most keys. Runs here are cohorts of similar size. |
| A ribbon filter | About 11 bits for what Bloom does with 16, but two cache lines a probe, and a dearer build in every flush and merge. Not built. |
| Test the key's group too | Built, in 947abf6. |

The filter already held each group's hash, for scans. A lookup now needs both to pass. A small group lies in one or two runs, so
in all the others the two rates multiply: 1% of 1%. Files in which nearly all keys are in groups of up to 64 therefore get 10 bits
a hash, and other files keep 16. The second probe is made only where the first has passed.

Separators that need more than one word paid 4 bytes in *every* block of their file, and one chunk boundary inside a group was enough.
They are now ranked within a stride. Blocks grew by a KiB.

`Space/ledger/memtables:64`, with the gauge and absent lookups added to it. The absent keys belong to trips that exist, which is the worse case.

| | Bytes for each live key | Reads for a live key | For an absent key |
| --- | --- | --- | --- |
| 16 bits | 6.02 | 1.010 | 0.013 |
| 11 bits, with the group | 4.46 | 1.001 | 0.007 |
| The same, with larger blocks, and a newer merge policy that keeps more runs | 4.55 | 1.001 | 0.008 |
| 10 bits | 4.33 | 1.001 | 0.014 |

Of the 4.33, filters are 2.81, blocks 1.1, and the merge policy's samples 0.38, which is so much because that benchmark's files are
4 MiB at most. For each stored record it is 2.4. Clusters with 3 million keys showed 2.7 just after loading, and 3.5 after half a minute of the ledger.

So the bound is met for each stored key, and for each live key only narrowly under steady deletes. Keys outside groups take
about 3 bytes a record. A group with one key in each of many runs gets the 1% rate in each of them.
