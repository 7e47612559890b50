# Lookup paths

## The problem

Every lookup is delegated to a replica, yet the owner wrote the value itself, and 46% of the main workload's lookups are
for the newest hundredth of the keys. O3-LSM keeps a key-to-address cache for such keys and fetches the value by one-sided
READ. A cache of the values would need no fetch at all.

## Three paths

Both caches are in commit `9807c17`, and were removed by the next. Each lane has a direct-mapped table of 262,144 slots. Every
write replaces its key's slot, which makes invalidation exact, and a slot counts only under the same tenure and once its
record has committed. A hit still waits for the round that confirms ownership, so it saves no round trip.

| Path | A hit | Memory |
| --- | --- | --- |
| Delegated | | none |
| Values | is copied from a ring of the newest writes | 26 MiB a lane |
| Places | READs key and value from a replica's segment | 10 MiB a lane, and on replicas the last 8 full segments of each range stay registered |

## Measurements

One compute lane and three memory nodes on five cores, 1.5 million keys, `--ack disk` on a RAM disk. The main workload ran
at 120,000 writes/s and `scan-heavy` at 30,000. Hits were 42 to 46% and about 40% of lookups.

The machine was shared, and whole runs of one binary differed by 20% and more. They show only that the owner pays:

| Two runs each | CPU-s per million: compute | memory | Lookup p50, ms | p99, ms |
| --- | --- | --- | --- | --- |
| Main, delegated | 2.0, 1.8 | 6.6, 6.0 | 5.0, 5.0 | over 1% refused, 7.9 |
| Main, values | 2.5, 2.5 | 6.6, 7.4 | 5.8, 5.5 | 13.6, over 1% refused |
| Main, places | 2.5, 2.2 | 6.1, 6.1 | 5.3, 5.2 | 11.1, 8.4 |
| Scan-heavy, delegated | 7.8, 7.1 | 28.2, 21.5 | 5.0, 4.8 | 24.1, 8.7 |
| Scan-heavy, values | 7.6, 7.8 | 19.2, 24.7 | 4.4, 4.6 | 7.5, 13.5 |
| Scan-heavy, places | 8.2, 8.4 | 24.0, 28.0 | 4.7, 4.7 | 8.5, 10.8 |

So each half of a cache, filling it and using it, was switched on and off every 41 ms within one run, and each thread's CPU
time was summed for both states. With nothing switched, that shows differences of about 1% on the lane and the call
threads, and up to 5% on the verb threads. Milliseconds of CPU a second, on minus off:

| | Filling: lane | Using: lane | Using: call threads | Using: verb threads | In all |
| --- | --- | --- | --- | --- | --- |
| Main, values | +48 | +69 | −39 | −2 | **+76** |
| Main, places | +45 | +64 | −51 | +35 | **+93** |
| Scan-heavy, values | +17 | +28 | −14 | +7 | **+38** |
| Scan-heavy, places | +15 | +26 | −15 | +13 | **+39** |

All nodes together used about 1,900 on the main workload.

## The choice

Every lookup stays delegated. I had expected the value cache to win a little.

- The keys that a cache catches are the cheapest for a replica: they are in its memtable index, and a turn's lookups take
  their cache misses side by side. Losing 44% of its lookups saved a call thread 7%.
- Filling costs about what all the hits save, since it is paid on every write and delete. So prefetching the table, which
  the prototypes do not, could at best come near breaking even.
- The cost lands on the lane, which is the one thread that a range cannot spread.
- Over TCP a READ is not free for the memory node. With real RDMA it would be, and places would be worth a new trial.
- The newest hundredth of 6 billion keys is 20 GB, or 500 MB for each of 40 lanes. Most of that has left the segments too.

In its favour, the value cache cut hedges on the main workload from about 1,100 a second to 300, and it would spare one
replica a very hot key with a large value. Neither limits the store today.

What did help was telling the replica how far back the key's last write lies. It then answers without first indexing the
newest records: 14.5 to 12.5 CPU-s per million on memory nodes with 256 ranges, for 2 KiB a range on the owner.
