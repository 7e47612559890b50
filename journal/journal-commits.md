# What a journal commit costs

Every acknowledged write waits for a group commit, so its latency, its CPU time and its padding all count. All figures are
from `journal_benchmark` on a 32-core AMD EPYC virtual machine with a virtio disk and ext4 without a file-system journal.
Other builds and tests shared the machine and the disk; the load average is given with each table.

## Preparing the files

`--benchmark_filter=Commit`: 2,048 direct writes of 16 KiB, each followed by `fdatasync`. "Beside merges" has another thread
writing 32 MiB files without a pause. Two runs, load under 2, in µs.

| File | p50 alone | CPU alone | p50 beside merges | p99 beside merges |
| --- | --- | --- | --- | --- |
| Grows with each write | 220, 264 | 86, 117 | 613, 811 | 3,509, 3,393 |
| `fallocate` | 166, 196 | 59, 73 | 605, 566 | 3,565, 3,494 |
| Filled with zeros first | 98, 126 | 33, 36 | 386, 429 | 3,250, 3,185 |
| Recycled | 110, 133 | 38, 45 | 340, 449 | 2,992, 3,637 |

The worst commit of all, 18 ms, was on a recycled file beside merges.

The plan was to fill new files with zeros and then recycle them. The table changed it. Zeros save 70 µs a commit, but only on
the journal's first lap, and they double the bytes written on that lap, which can be gigabytes. The thread that writes them
is also exactly the kind of neighbour that adds 300 µs to the median and 3 ms to the p99. So new files get `fallocate` alone,
and trimmed files are recycled. A file system with its own journal will make the first lap dearer; that was not measured.

No preparation helps the tail beside merges. Only pacing the merges can.

## Spacing the commits

The first version began a commit as soon as the last had ended. Its thread took a third of a core at 20 MB/s and at
500 MB/s alike: the cost is per commit. `--benchmark_filter=SteadyLoad` appends 1,000-byte entries every 50 µs. Load 8.

| Spacing, µs | Cores at 20 / 100 / 500 MB/s | Disk bytes per byte at 20 / 100 / 500 MB/s | Wait at 100 MB/s, p50 / p99, µs |
| --- | --- | --- | --- |
| 0 | 0.33 / 0.33 / 0.38 | 1.44 / 1.09 / 1.02 | 264 / 582 |
| 250 | 0.33 / 0.31 / 0.34 | 1.37 / 1.07 / 1.03 | 395 / 1,753 |
| 500 | 0.22 / 0.22 / 0.27 | 1.05 / 1.03 / 1.02 | 578 / 1,543 |
| 1,000 | 0.10 / 0.11 / 0.24 | 1.13 / 1.03 / 1.01 | 791 / 2,060 |
| 2,000 | 0.09 / 0.08 / 0.20 | 1.07 / 1.02 / 1.01 | 1,479 / 2,663 |

A spacing of 250 µs was the first guess, and buys nothing: a commit takes about that long anyway. The padding at 20 MB/s
depends on how the steady commit size falls against a sector, so read that column as a range. In a later run 5 ms gave
0.05 / 0.08 / 0.24 cores. During that run other work saturated the disk for a while, and the 500 µs rows had medians of 4 to 8 ms.

That table spaces every commit, which would hold a lone client to one write per spacing. So `PacedExecutor` delays a commit
only if its entries arrived during the previous one. `--benchmark_filter=ClosedLoop`, writes a second, load 7 to 12:

| Spacing, µs | 1 client | 8 clients |
| --- | --- | --- |
| 0 | 2,970 | 13,890 |
| 500 | 2,920 | 12,720 |
| 1,000 | 3,080 | 7,220 |

The choice is 500 µs where writes wait for commits: a third less CPU, for 8% of a small closed loop's rate. 1 ms would halve
the CPU again, and that rate too. It is the setting to revisit if CPU per operation matters more. Under `--ack memory` no
write waits, and the spacing is 5 ms.

One thread held 1,500 MB/s with a median wait of 0.9 ms at load 8. In two later runs, with the disk busy, it fell behind by
0.3 and 0.75 s. An append cost the caller 30 to 150 ns at 100 MB/s and more.

## Ending the replay at damage

Replay could skip a damaged frame and go on. It does not, because a replica would then see its entries with a hole in them,
and the hole might be a cut or a fence. The price is that one flipped bit costs this node the rest of its journal.

Eight rules were removed in turn to see whether the tests notice (syncs, the seed, the link between files). The random
power-cut test and the others caught six. The two survivors, the seed and the sync of names before recovery, now have tests
of their own, which fail without them.
