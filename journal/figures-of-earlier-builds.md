# Figures of earlier builds

These were measured on 0.1.0 and earlier builds, unless they say otherwise, and most have not been repeated. [The manual](../docs/performance.md) has the current figures.
Every run has three copies, 300-byte values, as many lookups as writes and half as many deletes. CPU is that of all nodes, in seconds for a million writes and lookups. No run had a wrong answer.

## One machine

A 32-core AMD EPYC virtual machine with 128 GiB of memory and one virtual disk ran the load generator, etcd, and three nodes of each kind.

```sh
benchmarks/held.py --acks disk --rates 300000 400000 700000 --runs 3 --keep-going --folder ON_THE_DISK --save RUNS
benchmarks/held.py --acks disk --rates 1100000 1500000 --keys 5000000 --duration 30 --up=--pool-size=6GiB --folder /dev/shm
benchmarks/plot.py rates OUT.png "LABEL=RUNS/FILE" ...
```

![Waits against the offered rate](../docs/images/wait-against-rate.png)

| Setting | Writes/s | Runs held | Median write, ms | Worst write of each run, ms | Lookup p99, ms | CPU |
| --- | --- | --- | --- | --- | --- | --- |
| Default; 10 million keys, 60 s | 300,000 | **2 of 3** | 5.6 to 5.8 | 36, 48, 56 | 6.3 to 6.6 | 11.6 to 12.1 |
| | 400,000 | **1 of 6** | 6.1 to 7.1 | 44, 71, 76, 81, 97, 125; up to 0.3% refused in two | 6.5 to 7.2 | 9.7 to 10.7 |
| | 700,000 | **0 of 3** | 15 to 16 | 727, 329, 416; 0.6% to 1.6% refused | 126 to 319 | 8.1 to 8.7 |
| Files in memory; 5 million keys, 30 s | 1,100,000 | 1 of 1 | 5.4 | 23 | 9.2 | 6.7 |
| | 1,500,000 | **0 of 1** | 965 | 3,020; 3% refused | Failed | 7.0 |
| The same; 3 million keys, 12 s | 1,100,000 | **1 of 3** | 6.1 to 6.9 | 47, 54, 171; 2% refused in the last | 12 to 61 | 7.1 to 7.5 |

**With the default, no rate was held in three runs of three.** All three journals share the disk, so they stall together, and a write waits for up to two commits.
The disk also sets the ceiling: 700,000/s write 1.4 GB/s or more, and it gives from 0.45 to 1.8, depending on the day.
Give each memory node a disk of its own. The rows with files in memory show what the cores can do, and are not durable.

The shared host varies too. At its fastest, commit 1e8574f had these results.

| Setting | Writes/s | Runs held | Worst write of each run, ms | CPU |
| --- | --- | --- | --- | --- |
| Default | 300,000 | 1 of 1 | 49 | 8.2 |
| | 700,000 | **1 of 4** | 49, 55, 166, 130; none refused | 5.3 to 8.3 |
| `--ack memory` | 700,000 | 1 of 1 | 22 | 5.9 |
| | 1,100,000 | **0 of 1** | 168; 28% refused | 6.8 |
| Files in memory | 1,500,000 | 1 of 1 | 32 | 5.6 |
| | 1,800,000 | **0 of 1** | 3,054; 9% refused | 7.1 |

Each copy wrote 2.0 to 2.3 bytes to disk for each byte of key and value, journal included, in ranges of 100 to 200 MB. [Space](../docs/space.md#sweeps) has other loads, and
smaller memtables, which write more. The generator takes another 1.8 to 2.8 CPU-seconds a million.

### 0.1.1 against 0.1.0

Commits 13947fe and 65bf00d ran alternately, three times each, on an idle 32-core machine: `benchmarks/held.py --acks disk --rates 300000 --keys 3000000 --duration 30`.
All six runs held. The difference is within their spread.

| | 0.1.0 | 65bf00d |
| --- | --- | --- |
| CPU | 11.0, 10.5, 12.2 | 11.1, 11.6, 11.2 |
| Median write, ms | 6.2, 6.4, 7.9 | 6.6, 7.0, 7.8 |
| Worst write, ms | 47, 37, 48 | 34, 48, 44 |

### Against the baseline

The tag `baseline` and commit e0e3385 ran alternately, three times each, on another such machine with a slower disk. Each used its own `weir bench`.

| `weir bench` | | Baseline | e0e3385 |
| --- | --- | --- | --- |
| `--rate 300000 --keys 20000000 --duration 90s --warm-up 20s` | CPU | 21.0, 19.2, 18.5 | 11.6, 10.7, 10.2 |
| | Worst write, ms | 923, 3,760, 4,364 | 172, 194, 342 |
| | Writes late or refused | 9%, 27%, 37% | 3%, 7%, 3% |
| | Disk bytes for each user byte and copy | 2.0, 2.3, 2.1 | **2.4, 2.7, 2.5** |
| `--closed-loop --window 4096 --threads 8 --keys 4000000`, files in memory | Thousand writes/s | 583, 606, 625 | 980, 1,048, 910 |
| | Worst write, ms | 399, 579, 517 | **1,547, 1,430, 1,268** |

Neither held 300,000/s on that disk.

### Against peers

[Peers and width](../docs/peers.md) has the method. Each figure is one run of 8 s on a million keys, with the stores' files on the disk.

| Store | Closed loop, thousand writes/s | Highest tried that held | Its worst write, ms | CPU in the closed loop |
| --- | --- | --- | --- | --- |
| Weir through RESP, to any node | 582 | 437; not 508 | 28 | 13.8 |
| Kvrocks, 16 shards, asynchronous, no sync | 334 | 164, with 8 shards | 31 | 43 |
| Kvrocks, 8 shards, one replica syncs | 74 | 18; not 37 | 50 | 107 |
| Valkey, 8 shards, unsorted, all sync | 652 | 326; not 483 | 12 | 7.5 |

So through RESP Weir holds 1.3 times Kvrocks' peak, and not the twice that it aims for. Its lanes are the limit. With six a node its closed loop reaches
714,000, but lookups' p99 passes 20 ms sooner, since a connection answers in order.

### TLS

`benchmarks/tls.py --dir /dev/shm --pool-size 2GiB --keys 1000000 --runs 2 --duration 8 --bench="--settle=2s --warm-up=2s"` makes two runs of each.

| | C++ client: plain | TLS | RESP: plain | TLS |
| --- | --- | --- | --- | --- |
| CPU at 350,000 writes/s | 9.0, 9.5 | 11.3, 11.9 | 18.2, 18.6 | 21.4, 22.6 |
| Worst write there, ms | 16, 21 | 19, 20 | 19, 44 | 36, 50 |
| Closed loop, thousand writes/s | 929, 994 | 794, 802 | 397, 399 | 325, 336 |

So TLS takes a fifth to a quarter more CPU, and a sixth off the peak. A handshake costs a node 1.2 ms of CPU with P-256, and 4 ms with P-384, which this machine's OpenSSL
settings prefer. With that, `benchmarks/failover.py --tls` had fail-overs of 26 to 48 ms. At 60,000 writes/s on a busy machine they took up to **61**, and
writes waited up to 40 ms when a compute node returned.

### Dump and restore

```sh
benchmarks/backup.py --dir ON_THE_DISK --rate 200000 --keys 4000000 --trials 2
benchmarks/backup.py --dir /dev/shm --rate 700000 --keys 3000000 --pool-size 3GiB
```

| Worst write, ms | No dump | `weir dump` | With `--rate 0` |
| --- | --- | --- | --- |
| 200,000 writes/s; nodes and dump on one disk; 6 dumps | **61** | 42 | **58** |
| 700,000 writes/s; files in memory; 21 dumps | 45; **159** on a host short of CPU | 37 in 19 of them; **57** once; **168** on that host | 21; **298** on that host |

In a dump's worst second, up to 8% of the lookups took over 20 ms. A file of 1.1 GiB was dumped at 85 MiB/s by default and at 185 to 458 without a limit,
verified at 2,000 to 3,600, and restored at 239 to 409. The largest dump tried was 1.7 GiB, on [separate machines](0.1-on-separate-machines.md) under TLS, and went on through a power cut of two nodes.

### Data ten times the memory

`benchmarks/cold.py --keys 10000000` gives each memory node a pool of 320 MiB for 3.2 GiB of data. Files bypass the page cache. Both runs held
50,000 writes/s and as many lookups.

| Lookups | Reads at the device for each, merges included | Lookup p99, ms | Worst write, ms |
| --- | --- | --- | --- |
| Uniform over live keys | 0.85 | 7.0 | 36 |
| Of absent keys | 0.01 | 5.7 | 13 |

Indexes and filters took 3.2 bytes for each live key, and up to 4.3 under long-running deletes. A node was resident in 501 MiB.

`benchmarks/cold_flood.py --lookups 100000` offers disks of 30,000 reads a second in all more than twice what they can answer. In two runs no write failed. Another client's
`DEL`s, which read too, had medians of 16 and 25 ms, but took up to **150**.

### Commands and shapes

From one run of `benchmarks/width.py`, which has more rows. One connection or client sends each command alone, and then pipelined.

| Command | Alone, µs: RESP, C++ | Pipelined, a second: RESP, C++ |
| --- | --- | --- |
| `GET` of 10 B | 233, 299 | 543,000, 779,000 |
| of 64 KiB | 181, 319 | 44,800, 15,300 |
| of 1 MiB | 1,161, 1,626 | 1,570, 980 |
| `SET` of 300 B | 818, 818 | 275,000, 235,000 |
| of 1 MiB | 4,184, 4,517 | 272, 322 |
| `SET … IFEQ` | 924, 1,062 | 137,000, 169,000 |
| `DEL` | 1,012, 912 | 284,000, 219,000 |
| `MGET` of 10 | 749, 596 | 21,200, 53,100 |
| `MSET` of 10 | 766, 776 | 62,400, 64,800 |
| `RANGE` of 10 rows | 392, 217 | 87,900, 188,000 |
| of 1,000 | 466, 283 | 9,270, 15,300 |
| of a million, 10 B each | 149,000, 150,000 | 7, 8 |
| `SNAPSHOT CLOSE` | 811, 762 | 1,550, 21,100 |

| Shape, in a closed loop of 2 s | Thousand `SET`s a second: RESP, C++ | CPU: RESP, C++ |
| --- | --- | --- |
| `ledger` | 473, 1,059 | 14.8, 7.3 |
| `time-ordered` | 237, 308 | 15.4, 8.8 |
| `scan-heavy` | 122, 351 | 60, 22 |
| `mixed-sizes` | 5.6, 8.2 | 1,285, 854 |
| `connections` | 101 | 63 |

Most closed loops had some writes refused, which are not counted.

### Beside stalled nodes

In `benchmarks/stalls.py`, a random compute node of five stands still for 60 to 200 ms once a second, at 96,000 writes/s with `--verb-latency 3ms`. These are three runs of 11 stalls each, on a build of 0.2.

| Stalled | Writes over 50 ms | Worst write, ms |
| --- | --- | --- |
| A compute node | None | 40, 31, 44 |
| And a memory node | None, none, 0.018% | 38, 39, 61 |

No write was refused. The host was short of CPU in the third runs.

### Through failures and changes

```sh
benchmarks/failover.py --keys 1000000 --means kill freeze --trials 3 --compute-lanes 3
benchmarks/rebalance.py
```

Both offer 350,000 writes/s through the C++ client, under `--ack disk`. The first has four memory nodes. A trial strikes a compute node, the fullest memory
node or both, and lasts until every range has an owner and three copies without them. Replacement starts after 1 s rather than the default minute.
The second has five memory nodes and two million keys. The tables gather several runs of parts of them, on machines that ran nothing else.

| Fault | Trials | Worst write, ms: the runs' medians | The worst of all | Trials over 50 ms |
| --- | --- | --- | --- | --- |
| None | 41 | 12 to 22 | 33 | 0 |
| Compute node killed | 9 | 31 to 34 | 47 | 0 |
| frozen | 24 | 41 to 48 | **65** | 7 |
| Memory node killed | 8 | 34 to 44 | **51** | 1 |
| frozen † | 3 | 43 | 48 | 0 |
| One of each killed, in a build with tracing | 8 | **57** | **94** | 8 |
| frozen † | 3 | **52** | **111** | 2 |
| The nodes return | 41 | 22 to 47 | **63** | 6 |

| Change | Worst write of each run, ms |
| --- | --- |
| None | 20, 21, 31, **200** with 91,000 writes refused |
| 20 splits and 3 moves | 40, 43, **72**, **121** |
| A compute node is added; drained | 25, 25, 29, 43; 26, 30, 30, 32 |
| A memory node is added; drained | 34, 34, 41, 48; 47, 49, **55**, **67** |
| A new cluster spreads the load † | 49.7 |
| Each compute node restarts; each memory node † | **271**; **50.3** |
| A quiet prefix takes half of all traffic † | 40 |
| Ascending keys, at 100,000 writes/s † | **59** |

† One whole run of each script at commit 145110e, in which the generator itself stalled for up to 242 ms. Its other rows were mostly worse than those above: up to 261 ms for a fault and 209 for a change.

A frozen node takes 15 ms of silence to notice, which leaves little margin. Where copies are made, writes wait for the disk that all journals share.
`benchmarks/lost_packets.py` makes the clients' connections lose all packets for 100 ms: at 50,000 writes/s that costs up to 45 ms, and under TLS **60 to 135**.
`benchmarks/saturation.py` checks that no lease lapses beside two spinning processes a core.

## Beside scans and snapshots

`benchmarks/scans.py --kinds none paged big-range small-range mget-many open-many`, at 300,000 writes/s on two million keys, on one machine.

| Beside, under `--ack disk` | Worst write of three runs, ms | The reader gets |
| --- | --- | --- |
| Nothing | 20, 25, 33 | |
| A scan of the whole store at a snapshot | 30, 41, 47 | 120 to 135 MB/s |
| `RANGE`s of 64 MB | 45, 45, **57** | 90 to 119 MB/s |
| `RANGE`s of ten rows across two ranges | 34, 42, **51** | 26 to 30 ms a call |
| 24 connections that `MGET` 16 keys | 35, 36, 38 | 3,150 to 3,360 calls/s |
| 24 connections that open and close snapshots of 33 to 63 ranges | 25, 33, 43 | 690 to 820 pairs/s |

## Other loads

These are from one machine and older builds (abc6b25 and 218f473), which took two to three times the CPU for an operation.

### Overload

[Overload](../docs/overload.md#measuring) has the method. Each row is one run at twice the rate that a closed loop sustained just before,
with the nodes on 8 cores. No write was unknown.

| Limit | Length | Sustained writes/s | Acknowledged | `BUSY` later than 50 ms | Last second with a miss, of the ten afterwards | Memory node's peak, MiB (pool) |
| --- | --- | --- | --- | --- | --- | --- |
| CPU, with files in memory | 5 min | 590,000 | **73%** | 0.07% | 1st | 1,265 (1,024) |
| The one real disk | 5 min | 493,000 | **60%** | 1% | 7th | 1,337 (1,024) |
| Disks of 100 MiB/s | 1 min | 85,000 | 90% | 0.003% | 3rd | 409 (256) |
| CPU, through RESP | 30 s | 154,000 | **76%** | **19%** | 10th | 892 (1,024) |

```sh
benchmarks/overload.py --probe 40 --recovery 10 --threads 16 [--folder /dev/shm]
benchmarks/overload.py --probe 30 --duration 60 --recovery 10 --threads 8 --disk-rate 100 --pool-mib 256 --folder /dev/shm
benchmarks/overload.py --probe 16 --duration 30 --recovery 10 --threads 8 --interface resp
```

The share counts `SET`s alone. The benchmark also deletes keys whose `SET` was refused, so deletes take more of the capacity than in the closed
loop: in the first row the owners logged 846,000 writes/s of both kinds. Refused deletes make the data outgrow the file cache. In all rows but the
third, the generator left out 15% to 23% of the writes. The last row is from a build that still refused some Redis clients for their pace; now all are held back. In it, 1% of the acknowledged writes waited over 13 s. A client of 500 writes/s had
under 0.1% of them refused, but waited up to 0.5 s.

### Inserts matched by deletes

`benchmarks/churn.py --ack memory` runs ten minutes at 300,000 writes/s on 20 million keys, 6.3 GiB live. From the second minute on,
the fullest memory node held 1.44 times the live bytes on disk, journal included, and 1.49 at most. In the first minute, after the load's burst,
disk use peaked at 2.5 times. Shorter runs of the current build peak at 1.52 to 1.55.

| Ten rows from the head of a queue | First scan, ms | Median | 99th percentile |
| --- | --- | --- | --- |
| Before any delete | 21 | 0.3 | 0.5 |
| After its first million keys were deleted | 164 | 0.3 | 0.6 |
| While it moves on by 95,000 keys/s | 1.5 | 1.7 | 2.6 |

### Sixty nodes on one machine

`benchmarks/scale.py --ack memory --rate 50000 --keys 300000` runs 3,000 ranges on 20 compute and 40 memory nodes.
Idle with 2,048 ranges, those nodes use 1.1 to 1.6 cores, by their threads' run times over five seconds in three runs.
The machine does not carry 300,000 writes/s with so many processes: a range gets too few writes to batch, and sends and wake-ups fill the cores.

| At 50,000 writes/s | Trials | Worst write, ms: median, worst | Trials over 50 ms |
| --- | --- | --- | --- |
| No fault | 10 | 20, 33 | 0 |
| A compute node with 150 ranges is killed | 5 | 43, **59** | 2 |
| It is frozen | 5 | **56**, **72** | 3 |
| It returns | 10 | 47, **86** | 4 |

### Many and greedy connections

`benchmarks/connections.py` measures modest RESP clients, at 20,000 writes/s, beside others on one node of two lanes, for 5 s each.

| Beside | Their worst write, ms | The node grows by, MiB |
| --- | --- | --- |
| Nothing | 11 | 0 |
| 10,000 idle connections | 19 | 18 |
| 10,000 active ones, on that node; on three | **51**; 8 | 9 |
| One that pipelines 1 MiB `GET`s and never reads; 500 of them | 24; **747** | 72; 1,118 |
| One that pipelines small `SET`s; 50 | 42; 47 | 58 |
| One that pipelines 1 MiB `SET`s; 50 | 27; **121** | 148 |
| One that pipelines 1 MiB `GET`s; 50 | 35; **108** | 71 |
| `RANGE`s of 60 MiB; `MGET`s of as much | 19; **160** | 122 |
| 200 that pipeline `PING` | **222** | 505 |
| 1,000 that never finish a 7 MiB command | **94** | 132 |
