# 0.1 on separate machines

Each node and each of up to ten load generators had a 4-core virtual machine on shared hosts, whose processors differ by up to a factor of two. Traffic went
through a user-space tunnel that took 1.4 cores of a compute node. Beside the load, a plain TCP echo took 1.5 to 3.5 ms, and up to 535 ms.
The pool leaves each memory node files' memory of at most a quarter of its data, except in the row at 50,000.

```sh
weir memory ... --pool-size 1090MiB
weir compute ... --lanes 1
weir bench ... --rate 1800000 --keys 120000000 --duration 10m --warm-up 15s --threads 2 --tick 3ms --part I/10 --start-at T --json > I.json
weir bench --merge *.json --json > all.json
benchmarks/plot.py time OUT.png all.json
```

| Compute + memory | Keys, millions | Seconds | Offered, thousand writes/s | Acknowledged | Write median, p99, worst, ms | Late; refused | Lookup p99, ms | CPU |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 3 + 6, an earlier build | 4 | 50 | 50 | 50: **held** | 7, 11, 33 | 0; 0 | 11 | 21.7 |
| 2 + 4, an earlier build | 12 | 80 | 190 | 190 | 12, 18, 152 | 0.4%; 0.15% | 20 | 8.3 |
| 20 + 40 | 120 | 60 | 900 | 899 | 13, 28, 146 | 0.03%; 0 | 27 | 16.9 |
| 20 + 40, with faults | 120 | 600 | 1,800 | 1,799.5 | 15, 32, 330 | 0.15%; 0.02% | 33 | 11.4 |
| 20 + 40 | 120 | 60 | 2,500 | 2,489 | 20, 99, 2,372 | 2.3%; 0.4% | 93 | 10.8 |
| 20 + 40, two lanes | 120 | 60 | 3,600 | 2,678 | 1,032, failed, 2,048 | 75%; 7% | Failed | 12.1 |

Each row is one run; those on 20 + 40 are of commit dd31a17, on the same hosts. The whole 1.8 million is carried, with 99.8% of the writes inside 50 ms, but **it is not held**.
In the last row the generators, with three threads each, ran a second behind and left out 17% of the writes. The hosts decide much: one earlier build had 0.3% late
at 1.8 million on these, and 6.4% on others. Each copy wrote 2.5 to 2.9 bytes to disk for each user byte.

![The worst waits of each second, through four faults](../docs/images/waits-through-faults.png)

The worst write of a usual second waited 62 ms, and 105 of the 600 seconds had none over 50. It waited 221 ms when a memory node was cut off, 202 for a compute node,
and 253 in a power cut of one of each; seconds without a fault had as much.
No write of the load was unknown, and a [recorded check](../docs/testing.md#checking-a-cluster-of-your-own) beside it found every promise kept.

## Those figures were not reproduced

They had one lane a compute node, which is not the default. Commit 13947fe ran later on 20 + 40 such machines, with the same `weir bench` flags. Each row is one run.

| Cores a machine | Compute lanes | Keys, millions | Pool | Offered, thousand writes/s; seconds | Late, refused or not issued | Refused | Median, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 4 | 2, the default | 120 | 1,090 MiB | 1,800; 120 | **41%** | 7.0% | 45 |
| 4 | 1 | 120 | 1,090 MiB | 1,800; 200, with four faults | **12%** | 1.9% | 30 |
| 4 | 1 | 360 | 8 GiB | 1,800; 100 | **5.5%** | 0.6% | 25 |
| 8 | 1 | 60 | 8 GiB | 1,800; 70 | **6.0%** | 1.9% | 19 |

In the first row a generator was saturated. **Through RESP the cluster collapsed** at 500,000 writes/s and as many lookups, on 800 connections and 8-core machines: every
write took over 50 ms, some took 12 s, and about 400,000 a second were taken. The cause is not known.

## What limits it

- **Writes** cross the tunnel four times, and wait for whichever host is slowest. Half the rate has late writes too.
- **Packets are the cost** there, so one lane a node is better than the default two. A compute node talked to six memory nodes on average, and to eleven at most.
