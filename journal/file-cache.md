# Files in memory

Files use direct I/O, so whatever is in memory is there by our choice and inside the pool's budget. Three needs shaped the cache:
a lookup on an event loop must never wait for a merge thread of low priority, memory must never be reused under a reader, and two
of a range's three replicas are not read at all, so their data should give way.

The machine was shared and busy during all measurements. Only the design below was built; the options named beside it were
rejected by reasoning.

## The unit is a chunk

A flush or merge builds 1 MiB of blocks in pool memory, writes it from there and leaves it there. Nothing is copied again, and a
resident block is found by arithmetic and needs no checksum. A cache of single 4 KiB blocks would fit a small hot set better, but
would put a hash probe, with its cache miss, on every lookup and an insertion on every block written.

The price is granularity: hot keys spread thinly over data much larger than memory keep whole chunks resident, or none. A value of
just over 512 KiB or 1 MiB also wastes nearly half of its chunk in memory, though not on disk.

## Pins

Each chunk has one atomic word: absent, claimed, or resident plus a count of pins. The evictor takes only a chunk with no pins,
and nobody waits. A tree keeps its last pin until its next lookup, so a value is never copied and a lookup in the same chunk
needs no atomic operation; in another chunk it needs two. Neither showed in a profile of the ledger benchmark, where the time goes
to cache misses. A mutex for each file would have been simpler, but a descheduled merge could hold it.

## What stayed at first

A clock passed over all chunks. A user's read makes a chunk hot; a merge's does not.

| Who wants memory | May take |
|---|---|
| Output of a tree that was read during its last two flushes | Anything unpinned, cooling chunks as it passes |
| Output of any other tree | Free memory and cold chunks |
| A cold read, to load its chunk in the background | Free memory; one in 64 also cold chunks, and one in 512 may cool others |

Loading a chunk for every cold read would move 1 MiB for each 4 KiB wanted. With the limit, and memory for half of the live data
(`Ledger/live:64/memtable:4/memory:32`), there were 0.36 disk reads and 345 loaded bytes for each lookup. A lookup then averaged
12.9 µs of CPU, so a cold read costs about 35 µs here, the kernel's part included.

Jobs work with no memory at all, from a heap buffer. With a budget of 0, merging cost 625 ns a SET against 457 to 483 with
everything resident, and flushing cost the same.

That limit was not enough. In five minutes of overload, with more data than cache, 2.3 million cold reads loaded 880 GB: flushes keep cooling
chunks, so two cold reads in five found one to evict. Now only one in 64 may evict at all, and the rest take free memory or nothing.
The same run then loaded 75 GB for 3.1 million cold reads. Its closed loop rose from 490,000 to 590,000 writes/s, and the rate under overload
from 311,000 to 431,000. That is one run each, and the second also [flushed less eagerly](space.md).

## Counting reads

`benchmarks/cold.py` showed that the limit still let loads move 9.4 KB for each uniform lookup, more than the lookups did, and for
nothing: one chunk was as good as another. A clock cannot know that. Nor could it tell a range's chosen replica from the one that gets
its hedged reads, since a single read made a tree's output wanted.

Since 9f7d06a every chunk counts its reads, in memory or not. Counts are halved as misses and wanted outputs go by.

| Who wants memory | May take |
|---|---|
| Output of a tree whose share of reads is over half of the node's usual share | The least read of 16 chunks. It starts with the usual count. |
| Output of any other tree | Free memory, and chunks that nobody reads |
| One cold read in 256, or each while all files would fit | Free memory, and a chunk that is read less than half as often as its own |

Loads fell to between 70 and 300 bytes a lookup, and to 1,200 in the first seconds after loading the keys. They cannot pass 4 KiB for
each miss. With memory for a quarter of the data, the ledger needed 0.22 reads a lookup and loaded 270 bytes, where 44d18a0
needed 0.25 and loaded 3,200. So I had overrated the harm of hedges, in that small cluster at least. Half of its lookups are uniform, and a node
serves a third of its files, which hold about 1.3 times the live bytes, so the best possible is about 0.21.

My first version let every output age the counts. A test showed that the flushes of unread replicas then wiped out the counts of read ones.

## Index and filter

They are always resident; [Four bytes a key](index-size.md) has their size. Blocks end
between groups where they can, so most separators fit in one 8-byte word after the file's common prefix. Tests hold, with ten
runs, that a cold lookup averages under 1.02 reads and an absent key under 0.02.

Blocks are not aligned to sectors. A cold read is therefore one request of usually 8 KiB, and no space goes to padding.
