# What flushes and sweeps cost in a steady state

## The problem

At the closed loop's peak, flushes took 2,000 to 2,500 ns for each SET over three copies, and merges 600 to 900. Together that was a sixth of the machine.
Earlier profiles had been of runs of a few seconds, in which page faults could be put down to the pool's first use. These are of the time after 16 s of load.

Unless it says otherwise, a figure is from 3 + 3 nodes on twelve cores of a busy Zen 5 machine, with files in memory. A **share** is in hundredths of a percent of all busy samples there, the generator's too.
A **pair** is two clusters at once on those cores.

## Sorting took fresh pages for ever

A quarter of the flushers' time was the kernel clearing pages. A flush asked the pool for two arrays of up to 16 MiB. The pool's free pages lie between cached chunks and segments of 1 or 2 MiB, so no warm stretch was that long.
Each flush therefore took cold pages and returned them warm, they were cut up in turn, and the pool later gave the surplus back to the kernel.

Now the entries are dealt into parts of about 16,000 by a sample of their abbreviations, and each part is sorted when its turn comes. No piece is over 400 KiB unless many keys share an abbreviation, and a sort stays in the second-level cache.

| | Before | After |
| --- | --- | --- |
| Share of the flushers' page faults | 436 | 70 |
| A pair at 300,000 writes/s: flushers, ns a SET; the kernel's part | 1,950; 34% | 1,760; 23%, while threads that had not changed cost 6% more |
| Growth of the nodes' resident memory in that pair, MB/s | 26 | 0.3 |

Clang turned the search for an entry's part into branches, which cost as much as the sort itself. An empty `asm` keeps it arithmetic.

## Sweeps read every witness through

The ledger's sweeps write almost nothing, but passed five bytes of newer runs for each that they freed. All those records went through the merge's heap.
Now only the swept runs do. Each of their keys is looked up in the witness that hid the last one, and in the others only if that does not hide it. A witness that has fallen far behind searches its index.

The mergers' share fell from 475 to 314. In the pair they fell from 323 to 243 ns a SET.

## Smaller changes

| Change | Why | Measured by itself |
| --- | --- | --- |
| A flush checks one tombstone in eight against older runs, while all that it checks are needed | Those filters had a share of 120, and nearly every answer was yes. A needless tombstone is harmless, and merges still check all. | On 32 cores, the filters' own share fell from 62 to 16 |
| A slot's search fetches the next line too, and compares with SSE2 | Half of the search's time was one load, though its line had been fetched | Inserts in `store_benchmark`: 87 and 114 ns before, 81 and 89 after |
| The retry table notes where each piece starts | Finding a write's predecessor touched the end of every piece on the way, and had a share of 82 on lanes | On 32 cores: 55 to 46 on lanes; 86 to 66 for adding and trimming on replicas |
| A lane reads the cluster's level without a lock | All lanes of a node took one mutex for each write: a share of 44 with three lanes on 32 cores | It left the profile |
| An early flush starts only if those under way will not relieve the pool enough | All four of each node used to start together, on all three nodes at once | Not measured by itself |

## Small stores flushed every second

On 20 + 40 machines with 20 million keys, a node held ten seconds of its writes. Its journal may take a tenth of its data, so it flushed 17 times and merged 8 times a second, with a checkpoint for each. That was a fifth of its CPU, and 1.9 disk bytes a byte.
A busy node already gave up the bound on its space if it held under 5 s of writes. "Flush a small, busy store less often" made that 32 s.

| A pair at a node's load there: 135,000 writes/s, 1.5 million keys, 12 ranges | 5 s | 32 s |
| --- | --- | --- |
| Flushes; merges, a second on three nodes | 48.5; 8.6 | 5.7; 2.4 |
| Disk bytes a byte and copy | 1.83 | 1.68 |
| Flushers, mergers and the journal's files, ns a SET, with files in memory | 2,760 | 2,420 |

**That lost on a disk.** On an idle 32-core machine, three nodes shared one virtual disk at 500,000 writes/s on three million keys, for 22 s, one run each:

| Journal of each node | Worst write, ms | Writes missed | Disk bytes a byte and copy |
| --- | --- | --- | --- |
| By that rule, about 3 GB | 576 | 892,475 | 1.75 |
| 256 MiB | 18 | None | 1.66 |

A short ring is overwritten while it is still in the [device's cache](sharing-the-disk.md#the-devices-write-cache), which I had known and overlooked. The long one did not even write less.
So the rule is 5 s again, and any node that takes 48 MiB/s has at least 256 MiB of journal. At a node's load on 20 + 40 machines that is five seconds of writes, which should mean a fifth of the flushes; that was not run.
It costs such a node at most 256 MiB more disk. It does nothing for the full ledger, whose nodes hold most of an hour of writes and flush when the pool is short.

## Not built

| Option | Why not |
| --- | --- |
| Keys carried through the sort, so that only values are fetched at random | It would save a share of about 80 on paper, for half as much scratch again. |
| No index on the replica that is asked least | Hedged reads reach it, and linking a whole memtable then takes 15 ms. The gain is under 1%. |
| Logs that borrow the pool's unused room for files | Only a store that fits in memory has such room, and a larger pool does the same. |
