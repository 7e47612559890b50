# Three hundred processes, and a plan for a thousand

**100 compute and 200 memory nodes start, rest, and come through faults with every answer right. [On separate machines](#on-separate-machines) their rate is limited by packets, far below five times the ledger's.
With 4,500 ranges they were never seen at rest: on one machine, making those uses up all 32 cores, and live nodes then lose ranges.**

The runs on one machine are `benchmarks/many_nodes.py build/weir 300 --ranges-per-node 15` on a 32-core machine that ran nothing else, with default settings and no client. Each is a single run. The script splits in stages, to 9, 650 and 4,500 ranges.

| | At first | With local freeing and claims | With fewer moves at once, too |
| --- | --- | --- | --- |
| Commands that split, side by side | 12 | 12 | 1 |
| Healthy after the start, s | 7.2 | 7.3 | 10.8 |
| To 650 ranges and to rest, s | 60 | 42 | 34 |
| The nodes' CPU-s for that | Not counted | 545 | 280 |
| To 4,500 ranges | Never ended | 57 s | 105 s |
| Fail-overs of live nodes | Not counted | 32,000 | 16,800, in a storm of about 50 s |
| At the end | All cores busy, and etcd out of reach | The same | All nodes up and all ranges served. One fail-over in 110 s, while 10,000 copies moved. |

In the last run the host withheld 510 CPU-seconds, against 70 and 80. That run also had a gentler script, so it does not show what the change gains by itself.
While it came to rest with 650 ranges, the nodes used 3.1 cores and etcd 1.8, the script's calls of `weir status` included. That is 250 packets a second for each node, against 120 [at 60 idle nodes](#sixty-nodes).

Not run there, as no run came to rest in time: a load, any fault, `weir status` with a clock, and a backup.

## What grew with the cluster

### Freeing a copy

A check before a copy is freed asked all memory nodes for their copies, about ten times. At 60 nodes, 88 freed copies a second made 865 such searches, and took 5.8 cores in lanes and call loops.
But only the replicas of confirmed owners count as later copies. So where the old copy's node is known, as after every move, the check asks it and those replicas: four nodes in place of 200. The rule is unchanged.
Left-overs of joins and recoveries are still searched for everywhere.

### Announcing a move

| Messages of a move, at 300 nodes | Before | Now |
| --- | --- | --- |
| Its claim and its release | 400 | About 18. The other nodes get them with a beat that is due anyway. |
| Its route | 400 | 100, if the node that passed it on has answered since |

These are counts by reading. Each message wakes a real-time thread.

Claims went everywhere for the sake of left-over copies: two that have heard none can depose a live owner. That can now happen if the owner changes while two such copies exist, within a rare beat of 2 to 10 s.
It costs one take-over, whose claim those nodes then get at once. I weighed having them ask all compute nodes for claims first. That is one more reaction that grows with the cluster, and would come just when it is slow.
With up to six memory nodes, every node still hears everything at once.

### Moves at once

The planner allowed eight arriving copies for each memory node, so 1,600 in all. In the second run it ordered 41,000 changes of replicas, while 2,700 copies were freed.
Small copies move as fast as they are allowed to, and every compute node hears of each. So at most 8,192 divided by the number of memory nodes now move at once: 204 at the user's size, and 40 here.

### Beats without clients

A freeing check confirms its own owner, and that call counted as a client's. So did a split. Each made the lane beat to its standbys for four seconds, which took 0.07 cores a lane. They no longer do.

### The feed's files

`weir status` and the planner listed every file of the change feed. They now ask each node to merge adjacent files into runs, and check that every position is on three nodes. Only if one is not do they list the files.
The old test, that three nodes each have a whole run, fails for an hour after any copy has moved. The gain was not timed: 810,000 files should become about 27,000 runs.

### A recovery

It [asked all nodes about all keys for each range](bugs/a-recovery-of-many-ranges-crawls.md).

## Sixty nodes

`many_nodes.py build/weir 60` makes 3,000 ranges. After all these changes it had 12 cores of a busy machine, in one run.

| | Measured | The aim |
| --- | --- | --- |
| Fail-overs, from the start to the end | 0 | 0 |
| At rest after the last split, s | 17 | |
| Idle: the nodes' cores; etcd's; packets a second | 0.74; 0.25; 7,100 | 1.5 cores |
| `weir status`, s | 0.7 to 0.8 | |

A backup beside 1,200 writes a second **did not finish its base** in the time left, in that run or in a second. In the second, it could take no point for 30 s: "the ranges kept changing during the read".
The machine's load average was over 200, writes waited up to 330 ms, and standbys took ranges about 50 times a second. So this says little about a quiet cluster, but it shows that a point needs all ranges to stand still. With 9 nodes and 1,980 ranges, the lag stayed within 3 and 4 s in two runs.

## Wrong guesses

- **That the searches were the whole trouble.** They were 85% of a move's cost by my estimate. Without them the cluster got further, and collapsed all the same.
- **That alarms fed the storm.** Each makes about 800 messages, but they came to a twentieth of its packets.
- **That memory nodes read all addresses from etcd for each copy.** Only repairs do.

## What is left, worst first

1. **Full cores still make live nodes lose ranges.** Lease threads have real-time priority, but were off the CPU for up to 22 ms of a turn in the last lines of one log. They take the locks of replicas and of the directory, which starved threads hold, so I suspect those. Once etcd is starved too, every rare beat comes five times as often and carries replica sets: 32 MB a second. Separate machines do not share their cores, so this may not show there. That is not tested.
2. **Marks.** Each moved copy leaves three marks in etcd, and every compute node watches them all. At 92 copies a second that took 8 cores in etcd, and about 4 in the threads that watch it. This one will show on separate machines.
3. **A new route** still goes to every compute node, by the leases and by etcd.
4. **The roll call.** A compute node with Redis clients asks every memory node 44 times a second, which is 1.8 million messages at this size. It was not changed, since [no cheaper way keeps its promise](calling-the-roll.md#what-the-roll-call-is-for). Proxies avoid it.
5. **The freed sets** of the leases were to be deleted. They stay, since [a port that has missed a move](missed-copies.md) relies on them.

## A thousand nodes, on paper

That is 333 compute and 667 memory nodes, 30 million writes a second and about 15,000 ranges. Writes, reads, merges and repairs stay inside a range, and need nothing new. These do not:

| | At 300 | At 1,000 as built | The plan |
| --- | --- | --- | --- |
| Connections | 76,000, measured | 840,000; 2,500 on a compute node | Cells |
| Watch events for 100 moved copies a second | 30,000 | 100,000 | Marks leave the watched prefix. Only a range's owner and standbys need its replicas' marks, and can read them. |
| A roll call, for each caller | 8,800 a second | 29,000, a whole core | Cells |
| The planner's look | 0.1 s, by its cost for each range | 0.3 s | One planner for each cell |
| Searches after a crash of all nodes | One for each range, to 200 nodes | To 667, of which two are often away | Ask only the range's cell |
| A freeze of all ranges, for a backup | 100 lanes within 20 ms | Seldom all at once | One point for each cell, or points by commit times |
| A client thread's batch for one lane | A fifth of that at 60 nodes | Single requests | Proxies for each cell |

**A cell** is about 20 compute and 40 memory nodes over three zones, which is the size that has been run on separate machines. It owns whole intervals of keys. A range's owner, standbys, replicas and witnesses all lie in its cell, and leases, claims, alarms, marks and searches stay inside it.
So each node's steady work is that of 60 nodes. etcd holds the cells' intervals, and each cell has a prefix of its own, or its own etcd.

A Redis port then calls the roll of its own cell only. For a key of another cell it acts as a proxy does today, and takes the word of that cell's callers. That is the weaker promise for partial partitions, unless clients connect to their keys' cell.

A range changes cells seldom, by a swap of replicas like any other. Its log names both cells until the old copies are freed, and searches then ask both. A small planner above the cells moves intervals, by their bytes and load.

In order: take the marks out of the watch; take the lease threads off shared locks; run 300 nodes on separate machines; only then build cells. The first two are needed at 300 as well.

## On separate machines

One machine cannot give 300 nodes any load. The questions: does each node carry the same rate at 300 nodes as at 60, at the same cost? Does the cluster come to rest after faults, and with 4,500 ranges, once nodes do not share their cores?

This is a scaled-down run of 7c9b3fbf with default settings, on one cluster. 100 machines of 4 cores had a compute node each, and 100 had two memory nodes each, in three zones, with pools of 4 GiB. 25 machines of 8 cores ran `weir bench --threads 2 --tick 3ms`, and one ran etcd.
Their traffic went through a tunnel in user space. The keys' prefix was spread first. Each row is one run, in this order, and the idle figures are from 263 of the nodes.

| Step | Result |
| --- | --- |
| The wire model at 4.5 million writes/s, which is half the ledger's rate for each node | **99% missed,** with a median of 282 ms |
| Start, and `weir spread` | Healthy with 402 ranges within 66 s |
| Loading 50 million keys as fast as possible | **About a million a second.** It took 43 to 72 s on the 22 machines that missed the time for the timed part, so that did not run. Live nodes lost 20 to 120 ranges a second. |
| Half a minute later, with no client and 550 ranges | No fail-over in 12 s. The nodes took 5.3 cores and etcd 1.5. A node sent 47 times a second. |
| 450,000 writes/s for 50 s, with the faults below | All but 1.6% were carried, but **71% missed.** The median was 64 ms, and the worst 4.7 s. The nodes took 143 CPU-s a million, twelve times what 60 nodes take at the ledger's peak. |
| A compute machine and a memory machine were killed for 30 s | No write was refused. |
| Meanwhile one more of each was frozen for 10 s | Ranges with a copy on both memory machines refused writes for those 10 s, as they must. 585 writes ended as `UNKNOWN`. |
| Afterwards | No answer was wrong, and all 2.5 million keys were read back. The cluster was healthy 20 s after the last node's return, and had no fail-over a minute later. |
| `weir status` | 0.3 to 0.5 s |
| One `weir split` with 4,096 keys, and no client | **It had made only about 1,300 ranges after 70 s,** when it was stopped. Meanwhile there were 90 take-overs a second, of which 25 were fail-overs from live nodes. |
| 18 s later, with 1,858 ranges | No take-over in 14 s. The nodes took 5.3 cores and etcd 1.0. A node sent 41 times a second. |

**The cluster does come to rest, and its idle work does not grow:** a node sends no more than one of 60 does. Splitting unsettles live nodes on separate machines too, so shared cores were not the whole cause.

**The rate for each node is not level, since packets grow with clients times owners.** Each of 50 generator threads sends to 100 nodes at every tick. At 450,000 writes/s that is about one operation a packet, and the tunnel's one thread was 84% busy on the median load machine, while lanes were 25% busy.
The wire model fails in the same way. So at this size a client must send less often, or to fewer nodes, which is what [cells](#a-thousand-nodes-on-paper) are for. A real network takes many more packets than this tunnel.

The comparison with 60 nodes on the same machines is missing, through two slips. In one try etcd had not started in time. In the other, which was to repeat both sizes with fewer packets, the generator refused a tick of 15 ms. The wire model's run with 60 nodes was the machines' very first, and missed 55%.
Not run: adding nodes, losing a zone, restarting all, and a backup.
