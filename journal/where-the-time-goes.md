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

## Which waits make the tail

Each of these questions had a cluster of its own, since one machine has neither a tunnel nor a host that stalls it.

1. How long does a machine stay slow, and so could a planner avoid it? What do the third copy, the length of a period and a lane's sleeping each add to the tail?
2. Does relieving a slow machine within a second gain what a replay of that trace says? With fewer witnesses, are earlier notes or shorter periods worth their packets? Is one lane better than two?
3. Does the planner come to rest once it stops refining the balance, and which slow machines does it still leave loaded?
4. Does a weight for each node do better than emptying a few?
5. The same again, as the fourth run hardly used the weights. And what do the proxies gain from fuller batches?

These runs were timed for 80 to 130 s, after a warm-up of 15. They had a throw-away patch that logged commit times and switched settings every half second, so **none is a figure of the defaults.** No answer was wrong. [Slow spells](slow-spells.md) has what they taught.

| Cluster | Build | Loaded after, s | Write: median; slowest 1%, ms | Missed | Refused | The model: median, ms; missed | CPU: compute; memory, µs | Cores taken from the compute machines |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 5e72831f | 24 | 18; 91 | 4.4% | 0.05% | 13, 14; 9.8%, 6.5% | 8.6; 13.9 | 0.6 / 1.7 / 2.1 |
| 2 | c76abd81 and the next | 22 | 20; 114 | 5.0% | 0.06% | 17, 14; 17.5%, 5.6% | 7.4; 14.1 | 0.6 / 1.3 / 1.6 |
| 2 | The same with `--lanes 1` | 22 | 22; 187 | 10.8% | 0.07% | 14, 16; 5.6%, 11.7% | 5.3; 13.0 | 0.9 / 2.3 / 3.4 |
| 3 | edfdb310 | 28 | 19; 147 | 5.5% | 0.16% | 14, 14; 11.1%, 10.0% | 8.0; 13.5 | 0.6 / 1.8 / 2.6 |
| 4, older processors | 9b4e83cf | 35 | 38; 772 | 35% | 0.15% | 37, 25; 41%, 30% | 9.6; 15.2 | 1.2 / 3.9 / 4.7 |
| 5, older processors | A little later | 37 | 55; refused | **54%** | **1.3%** | 31, 25; 36%, 28% | 10.8; 16.0 | 1.7 / 4.2 / 4.3 |

In the last run 0.03% of the writes ended as `UNKNOWN`, and 1.3% were not issued. Three runs through proxies gave no result, on clusters 1 and 5, because two to nine of the load machines had not loaded their keys in time.

A typical write of the first run spent its 18 ms like this. The owner's figures are measured means, and the rest is what remains.

| Waiting for | ms |
| --- | --- |
| The generator's tick | 1.5 |
| The way to the owner and back, and the client's loop | 6 |
| The owner's next poll | 1.1 |
| Two copies: 0.8 for the owner's next send, 0.4 for the disk, 1.0 for its next poll, and the way | 6.8 |
| The third copy, or a note | 1.7 |
| The owner's next send | 0.9 |

## 5e72831f and b6a687a0 in turn

The questions: on the same machines and with no patch, what do the weights, the shared witnesses and the cheaper flushes gain? What do frozen nodes cost now, and what do proxies carry?

Both were built with Clang, and ran on one cluster of older processors, in the order of the rows. Each was timed for 60 s, and the last two for 30 and 25. No answer was wrong.

| Run | Loaded after, s | Write: median; slowest 1%; worst, ms | Lookup: median; slowest 1%, ms | Missed | Refused | CPU: compute; memory, µs | Moves; take-overs a second |
| --- | --- | --- | --- | --- | --- | --- | --- |
| The model | 11 | 17; 173; 592 | 17; 174 | 6.0% | | 4.3 in all | |
| b6a687a0 | 28 | 20.7; 53; 296 | 18.9; 51 | **1.3%** | None | 9.1; 14.3 | 3.0; 1.1 |
| The model | | 16; 48; 234 | 16; 114 | 0.9% | | | |
| 5e72831f | 33 | 20.7; 69; 405 | 19.1; 67 | 2.2% | None | 10.5; 16.8 | 6.1; 0.9 |
| b6a687a0 | 33 | 19.9; 56; 561 | 18.1; 53 | **1.4%** | None | 9.2; 14.0 | 2.7; 0.8 |
| The model | | 16; 34; 217 | 16; 114 | 0.5% | | | |
| 5e72831f | 37 | 20.5; 61; 363 | 18.9; 55 | 2.1% | None | 10.5; 17.0 | 2.2; 0.9 |
| b6a687a0 | 29 | 18.4; 49; 321 | 17.3; 48 | **0.9%** | None | 9.0; 14.3 | 4.3; 2.3 |
| The model | | 14; 32; 190 | 14; 99 | 0.5% | | | |
| 5e72831f | 27 | 21.0; 96; 576 | 19.7; 92 | 3.2% | None | 10.5; 16.8 | 5.9; 0.8 |
| b6a687a0, with a compute and a memory node frozen half-way | 25 | 18.9; 48; 333 | 17.6; 47 | **0.9%** | None | 8.4; 13.9 | 4.4; 1.5 |
| The model | | 15; 69; 271 | 15; 123 | 1.8% | | | |
| b6a687a0 through proxies, with deep pipelines | 21 | 74; refused; 869 | 73; refused | **86%**; 1.64M a second were carried | 4.5% | 14.1; 18.0 | 5.5; 0.4 |

**The changes together halve the late writes, and save a seventh of the CPU.** These runs do not say what each gains. Against the mean of the model's runs before and after, the first run and the frozen one are better, and the other two miss twice as many.

In the last run without a fault, the hosts took away 0.15 / 0.7 / 0.9 cores of the compute machines. A lane computed or sent for 0.39 / 0.45 / 0.46 of the time, and waited for a core for 0.02. The tunnel's one thread took 0.61 / 0.65 / 0.66.
A memory node's threads took about 0.6 of its four cores. So the machines mostly wait, for packets and for each other's periods.

## Why proxies refuse

The questions: which rule refuses a proxy's commands at full size, and what do they wait for? Do more lanes or more connections help? Where does each kind of node spend its CPU?

This was 7c9b3fbf, timed for 24 s on starved hosts. The wire model then missed 17.6%, with a median of 23 ms.

| Run | Loaded after, s | Write: median; worst, ms | Missed | Refused | CPU: compute; memory, µs | Cores taken from the load machines |
| --- | --- | --- | --- | --- | --- | --- |
| Proxies | 26 / 30 / 43 | 108; 637 | 98%; 1.37M a second were carried | 11% | 14.9; 19.6 | 1.3 / 2.5 / 4.9 |
| C++ client | 28 / 28 / 29 | 35; 640 | 28% | None | 9.4; 14.5 | 2.3 / 3.2 / 3.9 |
| Proxies with four lanes | 30 / 33 / 36 | 133; 1,241 | All; 1.25M | 21% | 18.1; 24.0 | 1.9 / 4.2 / 4.4 |

Nearly all refusals came from three proxies whose [limit had latched](redis-window.md#the-limit-latched-too). More lanes only took more CPU, and more connections were not tried. [Trials of the cure](redis-peak.md#proxies-at-full-size-again) ran on another cluster.
The profiles are flat. Copying bytes is the largest item of a lane, at about a seventh, and on a memory node no function has over 5%.

## The release

The questions: what does 0.5.0 hold through both interfaces, in three runs each? On the same machines, do the port's changes lower the refusals?

The release's code is that of 5e1ab26f, and "before" is 7c9b3fbf. Both were built with Clang. The rows are in their order. The C++ client was timed for 60 s, and proxies for 30. These hosts were starved throughout. No answer was wrong.

| Run | Loaded after, s | Write: median; slowest 1%; worst, ms | Missed | Refused | Carried, million/s | Cores taken from the compute machines | Take-overs a second |
| --- | --- | --- | --- | --- | --- | --- | --- |
| The model, on machines that had just started | | 1,207; over 2,000 | 65% | | | | |
| C++ client | 24 / 25 / 25 | 30; 245; 1,806 | **16%** | 0.23% | 1.79 | 1.6 / 3.8 / 4.1 | 11 |
| Proxies | 31 / 34 / 46 | 277; refused; **12,920** | All | 3.0% | 1.51 | 1.2 / 3.0 / 4.2 | 14 |
| Proxies, before | 27 / 39 / 52 | 206; refused; 1,521 | 99% | 4.0% | 1.54 | 1.5 / 2.5 / 4.0 | 14 |
| The model | | 18; 244; 600 | 12% | | | | |
| C++ client | 29 / 29 / 29 | 29; 120; 650 | **12%** | 0.09% | 1.80 | 1.2 / 3.1 / 3.8 | 6 |
| Proxies | 35 / 49 / 52 | 432; refused; 1,923 | All | 14% | 1.50 | 0.9 / 3.7 / 4.6 | 17 |
| Proxies, before | 34 / 37 / 56 | 141; refused; 1,264 | All | 14% | 1.45 | 1.4 / 2.6 / 4.6 | 6 |
| The model | | 19; over 2,000 | 21% | | | | |
| C++ client | 29 / 29 / 32 | 35; 772; 2,275 | **28%** | 0.07% | 1.79 | 1.7 / 3.9 / 4.5 | 15 |
| Proxies | 43 / 54 / 56 | 587; refused; **19,827** | All | 7.4% | 1.42 | 1.6 / 4.0 / 4.3 | 23 |
| Proxies, before | 37 / 48 / 49 | 323; refused; 2,027 | All | 9.7% | 1.29 | 1.4 / 4.0 / 4.2 | 17 |
| The model | | 20; over 2,000 | 21% | | | | |
| C++ client for 30 s, with a compute and a memory node frozen half-way | 23 / 25 / 27 | 32; 923; 1,513 | 26% | 0.21% | 1.76 | 1.2 / 2.4 / 3.4 | 10 |
| The model | | 24; over 2,000 | 31% | | | | |

In the second run through the C++ client, a lane computed or sent for 0.39 / 0.53 / 0.56 of the time, and waited for a core for 0.04. A memory node's threads took 0.65 of its four cores, and the tunnel 1.5 of a compute machine's eight.
A write waited 1.1 ms to be read and 1.5 to 1.8 to be sent at each crossing of the owner, and 18 for a replica. So the machines mostly waited, and the last ones were those whose host took half of their cores. The C++ client's refusals were nearly all for a range's backlog.

**On such hosts the port's changes are no gain.** Proxies carry as much as before and refuse a little less, but **their median is 1.3 to 3 times as long, and in two runs of three some connections fell 13 and 20 s behind.** Three changes may have a share:

- Limits are now lifted when they cost rate, so queues stand at the owners. Owners refused 8 to 17 times as many writes for lack of CPU.
- [Two silent memory nodes fence a port again](missed-copies.md), which is the safe rule. In the second run the proxies were fenced 16 times a second, against 3, and owners turned down 194,000 overtaken writes a second, against 9,000.
- Deep pipelines keep replies back, so fewer of their writes are given up.

The wait of 13 s was inside one proxy's windows, for about 4% of its writes, and that proxy refused nothing for overload. It had repeated 4,600 lookups, ten times as many as the others. My guess is a hot key's `GET`s, which are sent again one after another once a fail-over has made their answers incomparable.
A window holds many seconds of such a chain before it is full, and only a full window counts as overload.

### The port's changes, one at a time

The questions: which of them lengthens the proxies' waits, and does the release do as well as the earlier builds on hosts that are not starved?

The second stays open, as the next cluster's hosts were starved too: they took about one core of the median compute machine. The model missed 21%, 7% and 17%, before, between and after the two rounds. In each round the C++ client ran first, for 40 s.
It missed 10% and 13%, with medians of 26 and 30 ms, and 0.25% and 0.05% were refused. Proxies ran for 24 s, in one order and then in the reverse. No answer was wrong.

| Proxies | Carried, million/s | Refused, % | Not sent, % | Median write, ms | Worst, s | Overtaken at owners, thousand/s |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 1.37, 1.64 | 10.4, 3.9 | 11.7, 4.0 | 155, 220 | 1.1, 1.1 | 5, 13 |
| **The release** | 1.72, 1.73 | 2.8, 2.1 | 0.4, 1.1 | 315, 206 | 1.9, 2.1 | 25, 18 |
| It never lifts limits | 1.58, 1.69 | 6.3, 2.1 | 5.5, 3.7 | 157, 98 | 1.1, 1.1 | 3, 2 |
| It keeps no replies back for deep pipelines | 1.73, 1.65 | 2.9, 4.4 | 0.1, 1.8 | 319, 277 | 3.2, 6.0 | 29, 39 |

**Lifting the limits is a trade: 2% to 9% more writes are carried, and they wait twice as long.** It also brings the waits of several seconds. The kept replies are not the cause, and save some refusals. The restored fence is in all three new builds, and the third row shows that it need not cost much.
Nearly all writes were late with every build. The release lifts limits, since without that single proxies have fallen to almost nothing. That choice was made before these runs, and they do not clearly support it. A limit that follows the best rate, in place of none at all, is the next thing to try.

## One machine, at the release

This was 5e1ab26f, built with GCC, on 32 cores that ran nothing else, after 90 GB of its memory had been touched once. [The manual](../docs/performance.md#one-machine) has the commands and the figures.
`benchmarks/headline.py` ran it in turn with 0.4.1, and the host kept the cores waiting for 6, 13 and 2 s in those three rounds.

| | 0.4.1 | The release | The aim |
| --- | --- | --- | --- |
| C++ client: peak, thousand writes/s | 1,105, 955, 1,256 | 1,704, 1,420, 1,772 | 2,400 |
| Its CPU-s a million | 8.5, 9.8, 7.8 | 5.6, 6.6, 5.5 | 4 |
| At 700,000: median write, ms; missed | 5.0, 31, 5.1; 41% in the second | 5.0, 5.8, 4.6; none | |
| Redis protocol: peak | 285, 273, 360 | 644, 653, 868 | 1,200 |
| Its CPU-s a million | 28, 31, 22 | 16, 15, 12 | 1.3 times the C++ client's |
| At 200,000: median write, ms; missed | 11, 10, 7.1; 2% and 4% in the first two | 9.8, 9.8, 7.7; none | |

The Redis peak was 859,000 to 874,000 for 1cc6ed38 on another day. The two low runs here had a busier host, on which 0.4.1 was as much slower, so no loss is shown. The two builds were not run in turn.

Two other shapes ran once each, in turn with 0.4.1. Expiring keys were not timed, since that shape has no closed loop.

| Peak: thousand writes/s; CPU-s a million | 0.4.1 | The release |
| --- | --- | --- |
| `scan-heavy`, C++ client | 248; 31 | 320; 26 |
| `scan-heavy`, Redis protocol | 96; 77 | 126; 62 |
| `mixed-sizes`, C++ client | 5.8; 1,090 | **4.7; 2,065** |
| `mixed-sizes`, Redis protocol | 4.8; 1,728 | 5.3; 1,695 |

Large values through the C++ client may have become slower. That is not traced, and the host kept the cores waiting for 31 s in that round. At a steady 2,800 a second they took 9% more CPU than in 0.4.1.

**1.8 million writes/s were held for a minute in two runs of three,** after a warm-up of 10 s. In the third the host kept the cores waiting for 128 s, and the cluster [fell behind](falling-behind.md).
An earlier benchmark had been stopped by its time limit just before each of those runs, and may have left an idle cluster.

## What stands in the way

[Later runs](a-command-through-a-proxy.md) trace a command through a proxy, and have 750 ranges.

| Gap | The measurement that shows it |
| --- | --- |
| On these machines nothing holds 50 ms. | The model missed between 0.2% and 65% in every run, and its worst write never took under 120 ms. One quiet machine holds the whole rate. |
| The median is 1.3 to 1.7 times the model's. | The third copy costs 2.7 ms and a fifth to a third of the late writes. Each crossing of the owner costs 2 ms. Shorter periods give it back in packets. |
| A machine that turns slow makes writes late for a second or two. Where many are starved, Weir refuses writes, and can miss more than the model. | The release refused 0.05% to 0.25% in all six runs on such hosts, for a range's backlog. |
| CPU is five times the limit. | A memory node has over 6,000 wake-ups a second, and about half of its time is the kernel's. Only copying has over 4% of a lane. |
| Proxies do not carry the load in time. | A deep pipeline waits for the slowest of twenty owners, and for every move. Its median was 62 to 74 ms on fair hosts, and 200 to 600 on starved ones. |
