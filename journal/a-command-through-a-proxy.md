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

## The third cluster

The questions: is the C++ client any slower, and are proxies and transfers any quicker, in three runs of each build in turn? What happens with the user's 750 ranges, beside a backup, an overload and faults?
