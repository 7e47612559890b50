# Dump and restore

The target is 2 TB, under a load that notices 50 ms. Unless a figure is called quiet, it is from a 32-core machine at load
averages of 20 to 70, with three nodes of each kind, their files in memory, and a ledger of 2 million keys (647 MiB).

## Reading: pages, not scans

`Store::Scan` limits rows, not bytes, and fails past 64 MiB. A limit that is safe for 1 MiB values is 63 rows, far too few
for small ones. An owner's page is bounded in bytes and already encoded, so the dump asks for those and stores them as they come.

Each job is a thread that blocks: ask, compress, write. One job reads about 100 MiB/s, and jobs take different ranges.
Writing in key order would need either a buffer as large as a range for each job, or one job. So blocks go out as they
arrive, each with its range's number, and the reader sorts them by that. A dump took 19 to 105 MB of memory; the most with 3-byte keys.

## The snapshot's life

A dump may take hours, so its TTL would have had to be the maximum, and a killed dump would have kept a day's garbage.
Pins could not be renewed. We thought of treating reads as renewals, but most ranges are read only late. Instead a pin record
now replaces an earlier one of its snapshot, and one new call logs it. The dump renews only from its first unfinished range
on, so space returns behind it. The TTL is also how long an outage the dump survives, so one flag, `--patience`, sets both.

The simulator's clients do not renew. With a renewal added to every read of a snapshot, for one sweep, 6,000 seeds passed.

## Compression

On the first 60 MiB of two dumps, in blocks of 1 MiB, by `zstd -b` and `lz4 -b`: the ratio, and MB/s on one core.

| | Ledger, random values | Made-up JSON trips |
| --- | --- | --- |
| lz4 | 1.09, 1,350 | 2.4, 750 |
| zstd `--fast=1` | 1.10, 900 | 2.8, 460 |
| **zstd 1** | 1.10, 560 | 4.5, 390 |
| zstd 3 | 1.10, 160 | 4.2, 260 |

Level 1 is several times faster than a job reads, and to our surprise smaller than level 3.

## What writers pay

`benchmarks/backup.py`, on a quiet machine. The worst write in each stretch, in ms. The default rate was 96 MiB/s.

| Load | No dump | Default rate | No limit |
| --- | --- | --- | --- |
| 200,000/s; nodes and dump on one disk; 3 runs | 12 stretches, 3 over 50; worst 61 | 6 dumps, none over; worst 42 | 6 dumps, 1 over; worst 58 |
| 700,000/s; files in memory; 3 runs | worst 159, 17, 16 | 168, 57, 16 | 298, 21, 16 |
| The same, 3 runs of 6 dumps | median 30, 16, 14; worst 45 | median 27, 21, 20; worst 37 | |

In the second row's first run the host was short of CPU. The next one's 57 ms had no such excuse, so we ran the third row, and did not
see it again. A dump adds about 5 ms to the worst write. Lookups suffer more: that run apart, in a dump's worst second up to 8% of
them took over 20 ms, against 0.03% or less without, and one took 118 ms. We did not find out why. The limit was a guess that
these runs neither refute nor show to be needed; it stays because a store on slow disks has less to spare. There is no feedback from the writers' waits.

## Resuming without a marker

An interrupted restore leaves a cluster that is not empty. A marker in the store would take one of the user's keys. One in etcd
would be lost with etcd, and would still say "ours" after applications had written for a week. So `--resume` proves it
instead: every row of the cluster must be in the dump. That reads at 1.1 GB/s (quiet), three to five times the speed of loading,
tells which blocks to skip, and doubles as a check of a finished restore.

## Plain or conditional puts

That proof says nothing about writes during the restore, nor about a put that got `UNKNOWN` and lands after the user's own.

| Two runs each | Seconds | Nodes' CPU-seconds |
| --- | --- | --- |
| Plain puts (e0e4627) | 1.44, 1.43 | 16.6, 16.6 |
| **Put if absent, and compare otherwise** | 1.91, 1.72 | 23.9, 20.3 |

We pay the quarter, so that a restore can never destroy a value. With one job and no splits beforehand it took 6.3 s.

We first meant to split into final ranges, some 4,000 for 2 TB. But all would begin on the first range's three nodes.
One range for each job is enough: each is an ascending load, which the planner already cuts and moves. On nine memory nodes
with 32 MiB ranges, the first three ended with about 590 MB each and the others with 230 to 430. Nothing larger than 1.3 GB was restored.

The window of writes in flight first grew once for each block. A block of 3-byte keys has 200,000 rows, so after a few
refusals one run crawled at 76,000 keys/s for 5 s. It now grows with each answer: 3 million such keys took 6.2 and 6.6 s, against 6.9 to 9.1.
