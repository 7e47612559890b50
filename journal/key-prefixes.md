# Storing keys by their differences

## The problem

A run with the ledger's real number of keys needs 450 million on each memory node. The machines at hand have 24 GiB of disk, which leaves about 43 bytes a key.
A row with a 10-byte value took 61, of which 36 were its key. Neighbouring keys of the ledger share 18 to 35 of those bytes.

Keys also lay between the values, so a search in a block touched a cache line for each record.

## The options

| Option | Why, or why not |
| --- | --- |
| Compressing each block with a library | The cache holds blocks as they are on disk, so every lookup would decompress 4 KiB. Not built. |
| Each key's difference, still beside its value | Rebuilding a key would touch the lines of all records before it. Not built. |
| A table of each block's groups | It gives random access, but does nothing for keys outside groups. Not built. |
| **Differences, with all of a block's keys together at its end** | With 300-byte values a block's keys fill about four lines, which one prefetch brings. |

Every sixteenth key is stored whole, so a lookup or a step backwards decodes eight heads on average. The byte of each key's hash stays, as it names the record without comparisons.
An old block is read as one in which every key is whole, by the same cursor.

## Results

| | Before | After |
| --- | --- | --- |
| Bytes flushed for a row with a 10-byte value | 61.4 | 29.1 |
| Its index and filter, in memory | 1.9 | 1.7 |
| Bytes of a cold read of it | 8,637 | 4,096 |
| `store_benchmark`, `Ledger/live:256/memtable:4`: flushed, merged for a user byte | 0.71, 0.45 | 0.62, 0.34 |
| Its disk for a live byte | 1.54 | 1.42 |
| Its nanoseconds for a lookup; a flushed SET; a merged one | 1,510; 430; 596 | 1,560; 415; 625 |

Each is one run. The small rows were 30 million after the change and 5 million before it. By them, 450 million keys take 13.1 GB of disk and 0.75 GB of memory; that size was not run.
Tombstones shrink most, which is why flushes of the ledger gain more than its rows do.

**I expected sweeps and lookups to get cheaper, and they did not.** A sweep from memory now touches no value that it drops, but rebuilding each key costs what that saves.
A sweep from the disk still reads whole blocks.

Blocks of small records always end with a sector, since that takes under 1% of padding. Before, a file got such blocks only while its replica served reads, so a bulk load made none.
A file now also ends at a million hashes, because the writer keeps them in memory.
