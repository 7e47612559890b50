# What a command waits for in a proxy, at full size

## The questions

On 20 + 40 machines a write through a proxy took 76 ms where the C++ client's took 22. One machine cannot say why: it has no twenty owners whose hosts stall one at a time.

1. What is the limit for replies that leave in order? The wire model now gives that, with `--connections`.
2. Where does one command's time go: before it is read, behind an earlier command on its key, at its owner, or behind other commands' replies? Whose replies are those?
3. Why do ranges move under a steady load, and what does a transfer wait for?

## The first cluster: 9e33778d

The machines are those of [the earlier runs](where-the-time-goes.md#method), in three zones, with default settings. The prefix was spread, ten million keys were loaded, and each run was timed for 15 to 25 s. The hosts took 0.6 / 1.5 / 2.1 cores of the compute machines. No answer was wrong.
Each proxy had 64 connections. A throw-away patch logged every command of one connection in sixteen: its birth, and when it was begun, sent, answered and replied to.

| One run each | Median write, ms | Missed | Refused `SET`s | Carried, million/s |
| --- | --- | --- | --- | --- |
| The wire model, before; after | 22; 16 | 18%; 6.4% | | |
| The same answers in order, on 64 connections a machine | 338; 1,565 | All | | |
| On 6,400 connections a machine | 99; 617 | 65%; 84% | | |
| C++ client | 23 | 5.2% | None | 1.80 |
| 5,000 transfers a second beside it | 59 | 76% | None | |
| Ten proxies | **243** | 99% | **12%** | 1.41 |
| Two proxies, beside eight C++ machines at 22 to 28 ms | 71 and 126 | 81% and 97% | 0.2% and 14% | |

The first run of the model was `weir-wire-model`. The second was its simpler forerunner, which sends fewer messages, with the same `in_order.h`. Another run of that one fell seconds behind, on its first use of its files.

**In order, the model is far worse than Weir.** One of twenty owners always has a slow host, its link then stands hundreds of milliseconds behind, and the model neither moves load nor asks a second replica. So on these hosts it is no floor for pipelines. It shows that the slowest owner alone decides their wait.

### One command

| Median; slowest 1%, ms | Two proxies (the better one) | Ten proxies |
| --- | --- | --- |
| From its birth until it is begun | 2; 10 | 11; 842 |
| At the store: a `GET` | 19; 91 | 25; 176 |
| A `SET` | 22; 88 | 27; 159 |
| A `DEL`, which reads first | 30; 115 | 36; 198 |
| A `SET` in order, among `SET`s alone | 50; 375 | 114; 1,756 |
| Among all commands, if none had waited to be sent | 65; 668 | 155; 1,877 |
| As it was | 66; 668 | 157; 1,886 |

- **Four or five owners of twenty headed the line** three quarters of the time. Their hosts took 1.5 to 2 cores, and their slowest 1% took 120 to 580 ms, against 35 to 80 for most others.
- **`DEL`s headed it half of the time,** as they cross a slow owner's link twice.
- **Commands that wait for each other added 1 ms.** I had guessed that they were a main cause.
- **The proxies were full.** Their two lanes were 86% to 96% busy, at 3.8 µs a command. Input then waited, so the ports refused 333,000 commands a second, and the owners 167,000 writes that came overdue. Many of those were [needless](bugs/scans-of-other-groups-refuse-a-write.md).
- With four lanes a proxy refused nothing itself, but the median stayed at 237 ms: more lanes send more packets to the slow owners. I stopped that run's nodes too early, which spoilt its last seconds.

## The second cluster

The questions: on the same machines, what do a port without limits, a planner that relieves slow nodes first, and the quicker transfers gain? What do moves gain at all? What does a pool of short pipelines carry?

The new build was the work up to "Record the stored formats", with the first forms of those three. Each row is one run of about 20 s. The hosts took 0.6 / 3.0 / 3.5 cores in the new build's C++ run, and 0.9 / 2.0 / 2.2 in the old one's. No answer was wrong.

| | Median write, ms | Missed | Refused | Take-overs a second |
| --- | --- | --- | --- | --- |
| The model, before; after | 15; 14 | 5.0%; 1.5% | | |
| In order, on 64 connections a machine | 94; 29 | 87%; 30% | | |
| C++ client: 9e33778d; new | 22.3; 21.8 | 2.8%; 4.5% | 0.02%; none | 4.6; 3.9 |
| Transfers beside it | 52; 50 | 56%; 50% | None | |
| Proxies | 72; 68 | 84%; 76% | 0.6%; 0.7% | 6.6; 0.9 |
| The new proxies, with no moves but the returns from standbys | 80 | 92% | 2.1% | 0.4 |
| The C++ client likewise, at nine tenths of the rate, as one load machine began late | 19 to 23 | 1.0% | None | 0.2 |
| A pool of 12,000 connections with 16 in flight | 1,829 | All; 1.07M a second were carried | 1.2% | 2.2 |

**The same build's proxies had 243 ms on the first cluster and 72 on this one.** So only runs on one cluster can be compared. In the pool, a proxy's two lanes were full, and half of their time was the kernel's.

## The third cluster

The questions: is the C++ client any slower, and are proxies and transfers any quicker, in three runs of each build in turn? What happens with the user's 750 ranges, beside a backup, an overload and faults?

The new build is 50898e76. These hosts were starved: they took 1.5 to 2.9 cores of the compute machine at 90%, and 2.4 to 4.5 of the last. No answer was wrong in any run.

### In turn

Each pair of runs had a new cluster, with the prefixes of the ledger and of the accounts spread, so about 165 ranges. Each was timed for 15 s. The order was old, new, new, old, old, new.

| | 9e33778d | New |
| --- | --- | --- |
| C++ client: median write, ms | 32, 33, 50 | 41, 28, 26 |
| Missed, % | 21, 24, 50 | 36, 15, 9.9 |
| Refused, % | 0, 0.26, 0.71 | 0.44, 0, 0 |
| Take-overs a second | 18, 16, 16 | 13, 6.8, 1.5 |
| Transfers: median, ms | 74, 84, 113 | 88, 60, 55 |
| Times a plain write | 2.4, 2.6, 2.3 | 2.2, 2.1, 2.1 |
| Proxies: median write, ms | 149, 178, 85 | 191, 71, 132 |
| Refused, % | 15, 6.6, 4.2 | 9.5, 4.6, 9.2 |
| Carried, million/s | 1.47, 1.58, 1.64 | 1.62, 1.64, 1.59 |
| Overtaken at owners, thousand/s | 275, 127, 74 | 71, 50, 93 |
| Refused by the ports for overload, thousand/s | 357, 118, 56 | 282, 93, 238 |
| Take-overs a second | 6.3, 7.1, 7.9 | 3.5, 2.5, 2.6 |

Only two differences are clear of the noise: transfers take less against a plain write, and there are fewer than half as many take-overs. **Proxies are no quicker.** Those on slower machines still run out of CPU, and then refuse.

### Where the time goes, with 750 ranges

The spread prefix was split further under the load. Each column is one run of 20 s, on ten million keys. The model ran before and after, and the limit for a transfer is two of its commits.

| | The limit | C++ client | Proxies |
| --- | --- | --- | --- |
| Loading: the load machines were done after, s | 5.6, at 1.8M/s | 4.7 / 5.0 / 5.0, on 80 ranges | 5.5 / 5.9 / 7.2 |
| Writes carried, a second | 1.80M | 1.80M | 1.61M |
| A write: median; slowest 1%, ms | 14, 1,943; 17, 196 | 24; 121 | 203; refused |
| In order, the median | 1,138; 4,029 | | |
| A lookup: median; slowest 1%, ms | 15 and 19; over 2,000 | 20; 107 | 199; refused |
| Missed | 5.6%; 14% | 5.4%, none refused | All; 8.5% refused |
| Mean wait of a write inside its owner, ms | | 13 / 18 / 52 | 25 / 37 / 50 |
| Compute machine, of 8 cores: Weir computes | | 0.75 / 0.83 / 0.87 | 1.20 / 1.36 / 1.44 |
| Weir is in the kernel, mostly sending | | 0.25 / 0.31 / 0.34 | 0.32 / 0.37 / 0.40 |
| Busy in all, with the tunnel | 1.5 / 1.6 / 1.8 | 2.4 / 2.6 / 2.6 | 3.0 / 3.2 / 3.3 |
| Taken by the host | 0.5 / 1.0 / 3.4 | 0.2 / 1.8 / 3.1 | 0.7 / 1.7 / 2.3 |
| Idle | 5.9 / 6.3 / 6.6 | 5.1 / 5.5 / 5.7 | 4.3 / 4.8 / 5.0 |
| Memory machine, of 4: Weir computes; is in the kernel | | 0.41; 0.23 | 0.44; 0.30 |
| It waits for the disk; is idle | 0.15; 3.1 | 0.33; 1.9 | 0.33; 1.5 |
| A proxy's lane is busy | | | 0.89 / 0.95 / 0.95 |
| Take-overs a second | | 5.2 | 7.0 |

The C++ client is within twice the limit. Its last ones were on slower machines: nine load machines missed 4.2% to 5.0% and one 13%, and one owner's writes took four times as long as the others'.
Through proxies, the owners' lanes are 70% busy and the proxies' 90%, and every reply waits for the slowest owner. The pool of the second cluster, with four lanes in each proxy, carried 0.81M a second.

### A backup, an overload and faults

One run of 215 s on that cluster had the ledger through the C++ client, and 5,000 transfers a second. Beside them a script paid across groups and read across ranges through the compute nodes' Redis ports, and checked its record.
**Nothing was lost of 342 million writes, 726,000 transfers and 15,972 payments,** as far as lookups, the books and a reading of all live keys at the end show.

| Seconds | What happened | Carried, million/s | Worst write on the median load machine, ms |
| --- | --- | --- | --- |
| 0 to 10 | Nothing | 1.79 | 398 |
| 10 to 70 | Ten backups ran, each of a tenth of the keys. | 1.80 | 822 |
| 70 to 87 | A second 1.8M were offered, of which 1.2M were carried. Some backups were still stopping. | 1.39 | **6,245** |
| 87 to 107 | Nothing | 1.78 | 1,159 |
| 107 to 123 | A compute and a memory machine lost power. | 1.80 | 1,009 |
| 123 to 138 | They were back. | 1.80 | 840 |
| 138 to 161 | A zone of 6 + 14 machines was cut off. | 1.70 | **5,217** |
| 161 to 186 | It caught up. | 1.80 | 2,391 |
| 186 to 206 | All machines and etcd lost power, and were started 9 s later. Service was back 7 s after that. | 0.34 | 6,516 |
| 206 to 215 | Nothing | **1.09** | 552 |

What broke, none of it traced:

1. **No backup finished its base.** Eight needed 13 to 43 s for their first point, and two never got one: "the ranges kept changing during the read". A second try beside the ledger alone was no better in 40 s. Meanwhile the median write took 57 ms instead of 24, and transfers often over a second. Two backups had not ended 40 s after `SIGTERM`.
2. **`SNAPSHOT OPEN` went unanswered 14 times,** and 170 `MGET`s across ranges got that same `BUSY`.
3. **Overload and the loss of a zone made writes wait for 5 to 6 s.** With about a hundred ranges, b088940c had 1.5 s and 0.5 s there. The old build did not run with 750, so this may be the ranges, the hosts or a regression.
4. **After the full stop, only half of the rate was carried** for the run's last seconds.
5. **Three in ten Redis payments got `BUSY`,** nine tenths of them as overtaken. A transfer there takes most of the 90 ms.

## One idle machine

9e33778d and f379f5a9 ran in turn on 32 cores, with 3 + 3 nodes, files in memory and runs of 4 s. No answer was wrong.

| Thousand writes a second | 9e33778d | f379f5a9 |
| --- | --- | --- |
| C++ client | 1,467, 1,656, 1,634 | 1,691, 1,667, 1,745 |
| Redis, 8,192 in flight | 399, 459, 480 | 437, 451, 478 |
| Redis, 32,768 in flight | 765, 838, 847 | 822, 806, 834; 0, 15 and 34 were refused |
| Transfers, C++ client | 184, 202, 192 | 182, 207, 196 |
| Transfers, Redis; up to 0.6% were refused by both | 147, 141, 144 | 140, 152, 142 |
| `scan-heavy` through Redis at 96,000: worst write, ms | 20, 18, 20 | 16, 15, 15 |
| `surge` likewise | 36, 19, 33 | 14, 16, 16 |

The first run of the old build met memory that had never been touched. So the C++ client is no slower, and the peaks through Redis have not moved. At their peak, 12% to 61% more of the C++ transfers took over 50 ms, though their median fell from 28 ms to 24.

## What stands in the way

| Aim | Reached | What stands in the way, and the measurement that shows it |
| --- | --- | --- |
| Proxies carry all, within twice the model's median | 1.6 to 1.78M, at 68 to 203 ms | One slow host decides every pipeline's wait: the model in order had medians of 29 ms to 4 s. A proxy's two lanes are 90% busy at 450,000 commands a second, and more lanes send more packets. |
| They refuse none | 0.7% to 9.5% | A write that waits 90 ms behind a slow owner is overdue, and the load reads new keys at once on other connections. The [rule of late writes](true-births.md) then must refuse it. A lane that lacks CPU [loses half its rate to refusing](one-rule-for-the-port.md). |
| Pools likewise | 0.8 to 1.1M | Half of a proxy's time is the kernel's, for a packet with a few commands. |
| A tenth as many moves | A seventh to a half of the take-overs in most runs, and 85% in one | Hosts really do turn slow, and [without moves](resting.md) more Redis writes were refused. |
| A transfer takes twice a write | 2.1 to 2.3 times | Its [eight hops](hops-of-a-transfer.md). The two commits do not overlap. |
| 900,000 a second on one machine with 8,192 in flight | 450,000 | [A message costs 35 to 40 µs](small-batches.md), and carries five commands. |
| Twice Valkey's held rate | Not measured on idle cores | On busy ones Weir held a third of it. |
