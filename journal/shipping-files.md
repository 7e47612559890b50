# Flushing and merging once, and shipping the files

## The question

Each of three replicas flushes and merges the same log by itself. O3-LSM lets another node flush, and Tebis ships the primary's
merged index to its backups. Would it pay to have the least busy replica do the work once? This is an estimate; nothing was built.

## Measured costs

From `store_benchmark`'s `Space` for the ledger, with memtables of a twelfth of a range. The machine was busy, and the figures are
the range of several runs. They include a copy into the disk in memory, which stands in for the system's cost of a write.

| | CPU for a SET of 336 bytes, ns | Bytes written for it | ns for each of those |
| --- | --- | --- | --- |
| Flush | 260 to 410 | 215 | 1.2 to 1.9 |
| Merge, inputs in memory | 310 to 450 | 205 | 1.5 to 2.2 |
| Merge, inputs on the disk | 550 to 780 | 205 | 2.7 to 3.8 |

Sending 3 GiB over loopback TCP in pieces of 1 MiB, from and to memory that is not in the caches, cost the sender 0.36 to 0.45 ns a
byte and the receiver 0.18 to 0.22, in three runs. A real network probably costs more. The receiver must also verify and write each
byte, which I put at 0.4 ns from those functions' share of the profile. So a shipped byte costs about 1 ns.

## The estimate

| For a SET, over three replicas | Each by itself | Once, and shipped twice |
| --- | --- | --- |
| CPU, inputs in memory | 3 × 0.7 = 2.1 µs | 0.7 + 2 × 0.42 = 1.5 µs |
| CPU, inputs on the disk | 3 × 1.0 = 3.0 µs | 1.0 + 2 × 0.42 = 1.8 µs |
| Bytes over the network | 1,200 of log | 1,200 + 840 |
| Bytes written to disks | the same | the same |
| Bytes that cold merges read | 2,060 | 690 |

With a lookup for each SET, that saves 0.3 to 0.6 CPU-seconds per million operations: 5 to 10% of the 6 that all nodes may use.

## Why it was not built

Merge CPU is not the bottleneck. On one machine the limit is the bytes written, which shipping leaves as they are, and on separate
machines it adds 70% to the traffic into memory nodes. Nor does one node's debt stand out, as all three replicas have the same work.

It would also cost what keeps the pool simple. Replicas would have to seal at the same positions and agree on one list of files, a slow
shipper would hold up its peers' memory, and one node's bad file would become all three copies.

It is worth another look where memtables are small and the data is cold. At 1/256 of a range the upkeep takes 2 to 3 µs a replica and
writes 1,030 bytes, so shipping would save 1 to 2 CPU-seconds per million operations, and two thirds of the merges' reads.
