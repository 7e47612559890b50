# Where the time goes at full size

## The question

One machine cannot say what a write waits for on 20 compute and 40 memory machines. So each large change is run there, beside a model that only moves the same bytes, with every thread's time counted.

## Method

There are 20 compute and 10 load machines of 8 cores, 40 memory machines of 4, and one etcd of 4. All are virtual, on shared hosts with AMD EPYC processors whose speeds differ. Their traffic passes through a tunnel that runs on their own cores.
Each run starts a new cluster with default settings and pools of 8 GiB, loads 20 million keys, warms up for 10 s, and is timed for 24 to 30 s. That is the full rate on 0.3% of the ledger's keys.
`weir bench --rate 1800000 --keys 20000000 --threads 2 --tick 3ms` runs in ten parts. For the Redis protocol each load machine also has a proxy, with 64 connections.

A sampler on each machine reads `/proc` and `/metrics` at both ends of the timed run. It also sleeps for 5 ms at a time, to see the machine stall. Three figures with slashes are the median machine, the one at 90%, and the last.
A write has **missed** if it was refused, was not issued, or took over 50 ms.

**The limit** is the wire model: the same bytes, hops and syncs on the same machines, with nothing stored, and an answer after two copies. It runs before and after Weir. For CPU the limit is 4.3 µs for a write with its lookup and half a delete,
a sum of the measured costs of cache misses, copies, checksums and messages.

## Before the redesign: 0ecfec00

Each column is one run. No answer was wrong.

| | The limit | C++ client | C++, `--lanes 2` | Redis protocol |
| --- | --- | --- | --- | --- |
| Loading: the load machines were done after, s | 11, at 1.8M/s | 40.3 / 40.4 / 40.4 | 37.3 / 37.6 / 37.6 | 27.8 / 32.7 / 32.7 |
| Writes carried, a second | 1.80M | 1.73M | 1.79M | 0.79M |
| A write: median; slowest 1%, ms | 16; 54 and 90 | 29; refused | 39; 923 | Refused |
| A lookup: median; slowest 1%, ms | 16; 104 and 149 | 25; refused | 35; 914 | 327; refused |
| Writes missed | 1.1% and 3.8% | **18.7%** | **30%** | **91%** |
| Writes refused | | 3.9% | None | 30% |
| Mean wait inside the owner: a write; a lookup, ms | | 16; 11 | 28; 18 | 14; 8 |
| Nodes' CPU for a write with its lookup, µs | 4.3 | 28 | 33 | 47 |
| Compute node: the busiest lane computes or sends, share of the time | 0.20 / 0.23 / 0.26 | 0.81 / 0.95 / 0.99 | 0.45 / 0.51 / 0.52 | 0.65 / 0.74 / 0.74 |
| Of that, in the kernel, which is mostly sending | 0.15 | 0.18 | 0.03, and 0.18 on the network loop | 0.14 |
| It waits for a core | 0.01 | 0.03 | 0.04 | 0.03 |
| The tunnel's cores | 1.5 | 1.6 | 1.6 | 1.5 |
| Cores that the host took away | 0.2 / 1.6 / 2.3 | 0.2 / 0.9 / 1.1 | 0.2 / 0.9 / 1.4 | 0.3 / 1.2 / 2.4 |
| Memory node: Weir's cores | 0.24 / 0.26 / 0.28 | 0.77 / 0.85 / 0.90 | 0.87 / 0.95 / 1.01 | 0.64 / 0.76 / 0.91 |
| Its threads wait for a core, s a second | 0.04 | 0.3 | 0.5 | 0.2 |
| Its disk is busy | 0.27 | 0.22 | 0.25 | 0.20 |
| Fail-overs of live nodes, a second; each takes, ms | | 2.7; 60 | **18; 78** | 1.1; 43 |
| etcd's cores | | 2.2 | 2.2 | 2.1 |

The model's very first run, on machines that had just started, missed 27%, with waits of 2 s. It is left out of the table. Two more runs of the C++ client ended before their timed part, because loading took 46 and 47 s.

### Why the last ones were last

- **The C++ client: more work.** The fullest lanes had 1.2 times the mean load, and no idle time. All refusals came from lanes that lacked CPU. The machines hardly stalled: one compute machine in twenty lost over 15 ms at a time, for 0.5% of the run.
- **Two lanes: Weir's own reactions.** No lane was full, and nothing was refused. But a standby waits for only 15 ms of silence unless it is busy, and packets are often later than that. Each needless take-over held a range's writes for 78 ms, the planner
  moved 24 ranges a second, and it had emptied four nodes as slow. So this is why a second lane made things worse, and a cheaper lane would do the same. One load machine was also short of CPU, and missed 90%; the others missed 22% to 26%.
- **The Redis protocol: the proxies.** Owners answered in 14 ms, yet a command spent 133 ms in its proxy, whose two lanes were 75% busy. The proxies refused nearly half of all commands themselves.
- **Loading: waiting for the planner.** All load machines ended together, at a quarter of the rate that the cluster then carried. Copies were told to move 421 times in one run, and the rate slumped for 15 s.

The owners' lanes and the proxies were busy, so they must be given less to do. The tail came from take-overs and from marks in etcd, so that coordination must change.

## After batches, witnesses and lanes in phase: c4a65802

The questions: do the gains that one machine shows for batches, witnesses, patient standbys and lanes in phase survive real packets, and how many lanes should a node of 8 cores have?

Each column is one run, on other machines than above. No answer was wrong. Two compute machines are missing from the last three columns' counts, as their samples were not fetched.

| | The limit | C++ client, two lanes by default | `--lanes 4` | Half the nodes at a shorter period | Redis protocol |
| --- | --- | --- | --- | --- | --- |
| Loading: the load machines were done after, s | 11 | 29.9 / 30.6 / 30.6 | 24.6 / 24.7 / 24.7 | 26.4 / 26.4 / 26.4 | 23.0 / 25.7 / 25.7 |
| Writes carried, a second | 1.80M | All | All | All | 1.76M |
| A write: median; slowest 1%, ms | 13 and 14; 51 and 54 | 25; 96 | 27; 141 | 23; 103 | 122; refused |
| A lookup: median; slowest 1%, ms | 13 and 14; 67 and 72 | 21; 95 | 24; 145 | 20; 104 | 122; refused |
| Writes missed | 1.3% and 1.0% | **6.0%** | 11.8% | 5.2% | **94%** |
| Writes refused | | None | None | None | 1.5% |
| Mean wait inside the owner: a write; a lookup, ms | | 16; 11 | 16; 13 | 15; 12 | 17; 10 |
| Nodes' CPU for a write with its lookup, µs | 4.3 | 24 | 29 | 24 | 27 |
| Compute node: the first lane computes or sends | 0.15 / 0.19 / 0.21 | 0.41 / 0.47 / 0.57 | 0.28 / 0.37 / 0.38 | 0.42 / 0.50 / 0.52 | 0.50 / 0.63 / 0.68 |
| Its packets out, thousands a second | 12.8 | 17.3 | 19.9 | 17.5 | 16.3 |
| Its bytes out, MB a second | 140 | 170 | 166 | 167 | 149 |
| Memory node: Weir's cores | 0.22 / 0.24 / 0.25 | 0.65 / 0.75 / 0.77 | 0.74 / 0.81 / 0.89 | 0.65 / 0.73 / 0.85 | 0.66 / 0.76 / 0.80 |
| Ranges | | 240 | 384 | 192 | 131 |
| Ranges that failed over from live nodes, a second | | 15 | 20 | 11 | 1.7 |
| Marks that were asked of etcd, a second; before, 480 | | 34 | 73 | 50 | 15 |

Lanes are no longer the limit, and etcd is off the path. Now the machines mostly wait.

- A request waits 0.9 ms to be read and 2 to 2.6 ms to be sent, each time that it crosses the owner. That is 7 of the 11 ms by which the median exceeds the model's.
- The last ones were behind take-overs. One or two times a second a standby still took all the ranges of a live node, for 54 ms each, and the planner gave them back.
- The planner emptied four nodes, mostly ones whose host took away 0.5 to 2 cores. The others then sent a fifth more bytes than the model's.
- More lanes made more ranges, and so more packets, flushes and take-overs.
- A proxy's two lanes were 75% to 93% busy, and its frames held under four items. Replies leave in order, so one slow owner held up every pipeline.

## With the new planner and calmer standbys: edd4af77

The questions: do fewer ranges and fewer take-overs close the gap to the model, also beside frozen nodes? Is one lane now better than two? Can a pool of shallow pipelines come near the C++ client?

Each column is one run, in this order: the default, the model, a pool, one lane, the model, deep pipelines, frozen nodes, the model. No answer was wrong.

| | The limit | C++ client | `--lanes 1` | A compute and a memory node frozen half-way | Redis protocol, deep pipelines |
| --- | --- | --- | --- | --- | --- |
| Loading: the load machines were done after, s | 11 | 19.9 / 20.5 / 20.5 | 14.5 / 14.6 / 14.6 | 29.1 / 29.3 / 29.3 | 22.9 / 23.9 / 23.9 |
| Writes carried, a second | 1.80M | All | All | All | 1.79M |
| A write: median; slowest 1%, ms | 13; 61, 92 and 85 | 18.6; 61 | 17.0; 102 | 19.4; 58 | 55; 319 |
| A lookup: median; slowest 1%, ms | 13; 70, 116 and 119 | 16.3; 58 | 15.1; 98 | 17.3; 53 | 55; 285 |
| The worst write, ms | 251, 295 and 318 | 218 | 384 | 207 | 664 |
| Writes missed | 1.8%, 4.8% and 2.1% | **1.6%** | 2.8% | **1.6%** | **57%** |
| Writes refused | | None | None | None | 0.5% |
| Mean wait inside the owner: a write; a lookup, ms | | 9.6; 7.2 | 9.8; 7.3 | 9.7; 7.4 | 12.0; 7.5 |
| Nodes' CPU for a write with its lookup, µs | 4.3 | 19 | 17 | 20 | 25 |
| Compute node: the first lane computes or sends | 0.15 / 0.21 / 0.22 | 0.30 / 0.40 / 0.41 | 0.44 / 0.50 / 0.51 | 0.33 / 0.44 / 0.47 | 0.43 / 0.52 / 0.53 |
| Its packets out, thousands a second | 12.8 | 13.4 | 12.6 | 13.4 | 15.9 |
| The tunnel's cores | 1.3 | 1.4 | 1.4 | 1.4 | 1.4 |
| Memory node: Weir's cores | 0.21 / 0.24 / 0.27 | 0.54 / 0.64 / 0.75 | 0.53 / 0.64 / 0.71 | 0.56 / 0.69 / 0.80 | 0.64 / 0.75 / 0.84 |
| Its disk is busy | 0.23 | 0.23 | 0.22 | 0.23 | 0.22 |
| Ranges | | 132 | 111 | 174 | 118 |
| Ranges that failed over, a second | | 0.5 | 1.7 | 0.3 | 1.7 |

Through the C++ client Weir now misses no more than the model, and its median is within one and a half times the model's. The model does not route around a slow machine or ask a second replica, which is why Weir can beat its tail.

- **The last ones were on slower machines.** In each run, one or two compute machines had nearly all the writes that took over 50 ms inside an owner. Their hosts took away 0.6 to 3.9 cores, and the tunnel lagged. The model's late writes gather on one or two owners in the same way.
  So on these machines nothing can keep every write under 50 ms, and that part of the job needs hosts that do not stall to be shown.
- **One lane or two** is not decided by these runs. One has the lower median and a third less CPU on compute nodes. Its run had a machine that lost 3.9 cores.
- **Through proxies the machines wait for each other.** Owners answer in 12 ms, but a connection's replies leave in order, so each waits for the slowest of some hundreds. A write that has waited for 90 ms beside another connection's use of its key is refused, which is nearly all of the 0.5%.
- **The pool measured its own limit.** 3,000 connections with 24 commands each, through proxies of four lanes, carried 0.6M writes a second. A batch of 12 took 37 ms, so the full rate needs about 170,000 commands in flight, and that pool had 72,000.
- That build could give a proxy's `GET` another key's value if their hashes collided, which a reader of the code found afterwards. The checker saw no such answer in these runs.

## The limits of 0.5.0

The questions: how does 0.4.1 fare on the same machines, what happens at twice the load and beside a frozen third of the memory nodes, and what does a pool that is large enough carry?

This was 729a55f4, on hosts that took away far more: 0.7 to 1.4 cores of the median compute machine, and over 3 of the last. Each row is one run, in this order. No answer was wrong.

| Run | Loaded after, s | Write: median; slowest 1%, ms | Missed | Refused | Nodes' CPU, µs | Cores taken from the median compute machine |
| --- | --- | --- | --- | --- | --- | --- |
| Defaults | 23.4 / 24.5 / 24.5 | 27; 1,032 | **26.7%** | 1.0% | 21 | 1.3 |
| The model | | 16; 268 | 13.8% | | | 1.2 |
| 0.4.1 | 34.3 / 36.1 / 36.1 | 24; 250 | **15.4%** | 0.06% | 21 | 0.8 |
| After `weir spread` | 10.3 / 12.3 / 12.3 | 21; 872 | 9.0% | 0.1% | 20 | 0.7 |
| Proxies, with 10,000 connections of 24 commands | 28.9 / 32.7 / 32.7 | 1,728; not issued | All; 1.2M a second were carried | 0.04% | 33 | 0.9 |
| The model | | 13; 804 | 6.2% | | | 0.9 |
| A zone of 13 memory nodes frozen half-way | 25.4 / 25.8 / 25.8 | 27; refused | 20.1% | 1.3% | | 0.7 |
| 3.6M writes a second | 34.6 / 34.7 / 34.7 | 63; refused | 58%; 3.1M a second were carried | 10% | 17 | 1.4 |
| The model at 3.6M | | 22; over 2,000 | 34% | | | 1.1 |

- **On such hosts Weir is well above the model, and in this one pair it was worse than 0.4.1.** Eight of twenty owners were on machines that lost over two cores, and 17% to 54% of their writes were late. The planner relieves one node in ten at most. One load machine was starved too, in most runs.
- **The refusals have a new cause.** They were for a range's `backlog`, and none for a lane's CPU.
- **`weir spread` brought the loading to the limit.**
- At 3.6M the lanes were 53% to 71% busy. The tunnels, which the model also fills, were the limit.

One pair on changing hosts does not say whether the redesign helps on the same machines. That is the next question, with three runs of each release in turn.

## 0.4.1 and 729a55f4 in turn

These ran on one further cluster, in the order of the rows. 0.4.1 was built with GCC, and 729a55f4 with Clang. No answer was wrong.

| Run | Loaded after, s | Write: median; slowest 1%; worst, ms | Lookup: median; slowest 1%, ms | Missed | Refused | CPU: compute; memory, µs | First lane busy | Fail-overs a second |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| The model | | 14; 95; 506 | 15; 102 | 6.0% | | | | |
| 729a55f4 | 23.4 / 24.2 / 24.2 | 22.3; 80; 519 | 18.4; 70 | **4.6%** | None | 7.8; 13.0 | 0.33 | 1.4 |
| The model | | 14; 60; 182 | 15; 72 | 1.8% | | | | |
| 0.4.1 | 26.8 / 28.2 / 28.2 | 23.6; 138; 533 | 17.8; 81 | 18.7% | 3,464 | 7.0; 14.6 | 0.53 | 1.5 |
| 729a55f4 | 24.6 / 24.8 / 24.8 | 20.7; 73; 245 | 18.1; 66 | **3.3%** | None | 8.0; 13.2 | 0.35 | 0.4 |
| The model | | 14; 41; 121 | 14; 56 | 0.4% | | | | |
| 0.4.1 | 30.3 / 30.4 / 30.4 | 23.6; 203; 616 | 18.4; 104 | 15.2% | 7,229 | 6.9; 15.1 | 0.54 | 4.5 |
| 729a55f4 | 33.0 / 33.2 / 33.2 | 19.9; 50; 208 | 16.8; 46 | **1.0%** | None | 7.7; 13.2 | 0.32 | 0.8 |
| The model | | 12; 34; 129 | 12; 47 | 0.2% | | | | |
| 0.4.1 | 32.1 / 32.3 / 32.3 | 21.8; 92; 256 | 18.1; 57 | 5.4% | None | 6.9; 15.0 | 0.56 | 2.5 |

On the same machines the redesign misses a quarter to a fifth as many writes as 0.4.1. It is still above the mean of the model's runs before and after it: 4.6% against 3.9%, 3.3% against 1.1%, and 1.0% against 0.3%.

**It saves almost no CPU here: 21 µs against 22.** The fall from 28 to 19 across the earlier tables was mostly a change of machines, since the first cluster had older processors. Two lanes take more than 0.4.1's one, and what batches save on one machine
probably goes into packets and wake-ups at this shape.

## What stands in the way

| Gap | The measurement that shows it |
| --- | --- |
| The median is 1.5 times the model's. | A request waits 0.8 ms to be read and about 2 ms to be sent at each crossing of the owner. A write also waits for the third copy, where the model takes two. |
| A starved compute machine makes its ranges' writes late, and the planner relieves few such machines. | On slow hosts eight owners had 17% to 54% of their writes late, and refused some for their `backlog`. |
| CPU is five times the limit. | A memory node has about 7,000 wake-ups a second. A store that holds only ten seconds of its writes also flushes every replica about once a second. |
| Proxies carry the load, but not in time. | Deep pipelines had a median of 55 ms. A batch of 12 commands took 37 to 66 ms, so no pool has carried the load. A proxy's frames held under four items. |
