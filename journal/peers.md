# Measuring the peers fairly

## The problem

"Twice Kvrocks' peak" means nothing if Kvrocks is driven badly. It is one RocksDB for each process, so it must be sharded by
the client, and its durable form depends more on how the client asks than on any setting.

All figures are closed-loop writes/s of Kvrocks 2.14 with one shard and three copies, from single runs of 3 to 6 s. Stores and load shared five
cores of a busy machine (load 20 to 40), where the same settings gave 28,000 to 43,000. Only large differences mean anything.

## Asynchronous

Files were in memory.

| Change | k writes/s | CPU-s per million |
| --- | --- | --- |
| 2 workers, as chosen | 35, 29 | 49, 61 |
| 1 worker | 34, 28 | 45, 49 |
| 4 workers | 16 | 80 |
| 1 worker, 2 shards | 51 | 45 |
| 1 worker, default replication batches | 29 | 42 |
| 1 worker, memtables of 8 MiB | 26 | 58 |
| Pipelined writes | 32 | 52 |
| 1 worker, 256 in flight and not 2,048 | 33 | 47 |

The largest entries of its profile are the skip list's searches, on the primary and on both replicas. Its worst write in a closed loop
is mostly the queue: 63 ms with 256 in flight, and 148 to 227 ms with 2,048. So waits are compared only in open loops.

On 32 quiet cores with files on the disk, one run each, shards mattered most:

| Shards, workers, in flight on each thread | k writes/s | CPU-s per million |
| --- | --- | --- |
| 8, 2, 4,096: the first choice | 219 | 52 |
| 8, 3, 512 | 135 | 76 |
| 8, 1, 4,096, with memtables of 256 MiB | 193 | 54 |
| 12, 1, 4,096; the same with 96 connections | 304; 275 | 44; 46 |
| 16, 1, 8,192: chosen | 334 | 43 |

The first choice would have put Weir at twice Kvrocks' peak, and that would have been the peer's bad tuning.

## Waiting for a replica

| Client and settings | Files | k writes/s |
| --- | --- | --- |
| A `WAIT` behind each turn's writes; all copies sync | memory | 1 to 3 |
| One `WAIT` at a time; all copies sync; 64 or 2 workers | memory | 13, 43 |
| The same; 16 to 256 workers and 64 or 256 connections | disk | 5 to 10 |
| One `WAIT` at a time; only replicas sync; 2 workers or 1 | disk | 33, 22 |

A `WAIT` blocks its connection for about 2 ms. As answers trickled in, so did new writes, each few with a `WAIT` of their own. With one
at a time the batch sizes itself.

I expected many workers to share the primary's syncs. They do, but far less than a replica that syncs once a batch. The chosen form
has one copy on disk when a write is acknowledged, where Weir has two, so it favours Kvrocks.

Loading hung at its last few thousand keys. Kvrocks can miss that a `WAIT` needs an acknowledgment until the next write
([its issue 3244](https://github.com/apache/kvrocks/issues/3244)), so the script writes a key every 20 ms.

## Not tried

Valkey's I/O threads: with a shard for every four cores, its three copies and the load already use them all. Kvrocks' blob files, and
wrapping a turn's writes in `MULTI`. How far asynchronous replicas lag at the peak is not measured; work that they put off is not in the CPU figure.
