# Getting the disk under 1.6 times the live bytes

## The problem

[The merge policy](merge-policy.md) averaged 1.4, but counted only files, between jobs. `benchmarks/churn.py` asks the file
system, and found 2.9 on 641 MiB of live data and 4.4 on 320 MiB. Half or more was the journal, which was sized to the pool.

All runs here are a tenth of the real scale, 30,000 writes/s on two million keys under `--ack memory`, on a machine
that other work overloaded. So the waits meant nothing, and only bytes are given. "Written" is by one copy for each byte
set, without the journal's 1.3.

## What was tried

The old policy is that before "Budget a memory node's disk, size the journal to the data, and let empty replicas rest". The
other rows are that commit with other constants, which were not committed. Runs of 150 s also count the flushes that the
load left over, so compare only runs of one length.

| Garbage allowed | Journal | Run | Disk / live: mean, highest | Written by flushes, merges |
| --- | --- | --- | --- | --- |
| Each tree 0.6 to 1.0 (old) | Twice the logs' memory | 10 min | 2.9, 3.15 | 0.63, 0.65 |
| **The node 0.25** | **0.1 of live** | 10 min | 1.43, 1.53 | 0.70, 1.63 |
| Each tree 0.6 to 1.0 | As old | 150 s | 2.6, 2.84 | 0.75, 0.93 |
| The node 0.22 | 0.1 | 150 s | 1.44, 1.52 | 0.96, 1.99 |
| The node 0.3 | 0.07 | 150 s | 1.50, 1.59 | 1.10, 1.85 |

The 150 s rows leave out the first 15 s, in which the load's burst still sets the journal's size: up to 1.85. In the second row
6% of the writes were refused during the overload, and the mean is that of the last four minutes. One run at 300,000 writes/s
on 12 million keys with 0.3 ended at 1.51, but reached 1.83 while its merges got no CPU. So 0.3 is too close.

**The bound costs about 40% more bytes written**, journal included, on a machine whose limit is its disk. It is garbage that
costs: halving it doubles the merges. A shorter journal costs little until a flush is under a twentieth of its range.

The garbage is bounded for the node and not for each tree. Trees that start together would otherwise peak together.
Sweeping the worst tree whenever the sum is too high gives a flat line, and staggers them by itself.

A node whose data turns over within seconds cannot meet the bound, whatever it does, so there it keeps the old policy. That
rule rests on arithmetic: the runs meant to show its gain were starved of CPU.

## Flushing for deletes took the disk from the journal

A range flushed 2 s after deletes hid a quarter of it. On a million keys at 300,000 writes/s that is always. `benchmarks/failover.py
--keys 1000000 --targets compute --means kill freeze --trials 3` under `--ack disk`, the first two alternately; median of the trials' worst writes, ms:

| Build | No fault | Killed | Frozen |
| --- | --- | --- | --- |
| Before the bound on space, three runs | 15, 13, 18 | 26, 17, 26 | 34, 36, 38 |
| Flush after 2 s, two runs | 21, 26 | 31, 41 | 45, 40 |
| After 15 s (kept), one run | 15 | 26 | 31 |

The builds differ in much else, and the last row has one trial of 82 ms. So this is thin evidence.

## The floor

A scan kept the owner's floor back for up to 3 s, so that its next page would find its versions. Under a trickle of short scans
every flush thus kept the overwrites of those seconds. A first page now holds the floor only while it is read, and longer only
if it has a rest. Flushes of the 150 s run fell from 0.96 to 0.78, though with refusals in the second run. I then took the rest
of the gap to 0.63 for the same cause, wrongly: the files had no stale records, and the excess was the load's memtables.

## The head of a queue

A million keys deleted before a million live ones, and a scan of ten rows from the start. Median and worst, in ms:

| | Right after the deletes | While the queue moves |
| --- | --- | --- |
| Merging when scans meet dead keys in files (old) | 64, 974 | 256, 2,414 |
| Remembering dead stretches | 0.2, 254 | 1.3, 9 |

The old rule did not see tombstones in memtables. Flushing sooner could not have mended it: the floor keeps the last seconds'
deletes, which at 60,000 a second are more than a scan can pass in time. So a tree remembers where scans found nothing, and
checks each value that it takes in against that. The rule stays, for a queue that is written at its head. With the queue
split into 48 MiB ranges the median was 6 ms, as a scan crosses the emptied ones until they are joined.

## A full disk

The old flag was "files and journal exceed the limit", after which flushes and merges went on beyond it. Now the node adds up
what it will need. Two first ideas would have locked up:

- Stopping writes by actual use counts a merge's output twice, once as reserve and once as written. Writes are therefore
  judged by the files that trees hold.
- Refusing deletes beyond the limit leaves no way back. They wait only while a flush or a merge is under way.

Merging a range in slices would need less than a whole range in reserve. It was not built: newer runs are single files across
the range, so only the oldest run would be freed as it went.
