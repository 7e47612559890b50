# Lanes that turn in phase

## The problem

On 20 + 40 machines at 1.8 million writes/s, a compute node's one lane was 81% busy on the median machine and 99% on the last, and 3.9% of the writes were refused for that. Five of its eight cores were idle.
Of the lane's 0.81 cores, 0.63 were its own code and 0.18 the kernel's.

With two lanes and their [network thread](shared-connections.md) nothing was refused, but more writes were late. A lookup spent 17.5 ms in its owner instead of 11, the node sent a fifth more packets, and memory nodes got 3.5 times the batches.
That thread read at the start of a period and sent in its middle, whether or not the lanes were done. Every hop also woke two more threads.

The tunnel of those machines takes 1.5 cores for a compute node's packets. So a node must use its cores without more packets, and without more wake-ups on a request's way.

## The rig

One compute node had four cores. Seven memory nodes and the generator had seven more, and the files were in memory. A throw-away switch made all of them act as in a wide cluster.
Twenty generator threads with a tick of 3 ms stood for the clients, so the node had 34 busy sockets and periods of about 3.4 ms. Each figure is one run of 3 s, on a machine that compilers shared.

## The options

| Option | Verdict |
| --- | --- |
| Stages: each lane has a network thread, which polls four times in a period | Built, as "Cut a lane's work into stages, with several polls in a period" (e17334b6), and replaced |
| A network thread that waits for the lanes before it sends | On paper. A hop has three wake-ups in a row, and each may wait for the host. |
| Each lane carries a share of the connections for all | On paper. A lane that has finished must wait for the others before it sends, and one that stalls stops every lane's traffic. |
| **Network loops without threads, which any lane turns** | Built: `io::Crew` |
| Lookups on one thread and writes on another | On paper. Both need the commit point and the keys' uses, for each request. |

At 90,000 writes/s:

| Design | Busy share of each thread, % | Compute CPU-s per million | Median write, ms | Thousand packets/s, whole machine |
| --- | --- | --- | --- | --- |
| One lane, as before | 65 | 3.8 | 9.2 | 23 |
| Two lanes and a network thread, as before | 28, 28; 35 | 5.7 | 11.8 | 37 |
| Stages: one lane and a network thread | 52; 41 | 5.5 | 9.8 | 24 |
| Stages: two of each | 41, 43; 26, 32 | 8.3 | 9.6 | 26 |
| One lane, with two polls in a period | 70 | 4.2 | 8.8 | 27 † |
| **A crew of two** | 51, 46 | 5.7 | 8.7 | 27 † |
| The same with one poll in a period | 44, 41 | 4.9 | 9.6 | 27 † |
| A crew of four | 29, 32, 35, 35 | 7.8 | 9.2 | 27 † |

† In this build memory nodes answered each batch with two packets. They now hold the first for the disk's news whenever the batch is large, which took one lane back to 22,000.

**Stages lost because a turn is dear.** Frequent polls keep the wait short, but each wakes a lane whose cache has gone cold: about 55 µs a turn. Two lanes then took 3,800 turns a second each.
Stages also leave all of a lane's own code on one thread, and that is three quarters of the work.

## The crew

All lanes sleep until the same instant. They take the network loops one by one, so they read side by side, and a lane that wakes late finds its input ready. Each then handles its own input, and the last to finish sends for all.
So a request depends on the wake-up of its own lane only, as with one lane. At the peak the sockets' work falls to the lanes that have time.

- **A period's length is set when it begins,** by the sends of the one before. It used to grow with its own sends, but a lane that finishes early could not know those.
- **A period of over 2 ms has two polls.** Less input then stands between the last poll and the sends. At first all sends left together, and a period had up to three polls; now [calls and replies take turns](messages-and-periods.md#two-bursts).
- **A lane begins on what it has read,** and only then waits for what others are still reading: at most 0.3 ms, without sleeping. Waiting first took a tenth of four lanes' CPU.
  Their cost was 6.0 to 8.1 CPU-s per million in five runs before, and 5.9 to 7.2 in five after.
- **A slow lane holds the others' sends until their next poll.** With light traffic each network loop wakes one lane. If that one is stuck, the next turn of any other stands in: within 5 ms while it is in use.
- **A crew is paced as one lane.** At first its pacers did not see the shared sockets, so with two clients the period stayed near 1 ms.
  Pacing took four lanes from 4.2 to 3.1 CPU-s per million and memory nodes from 6.8 to 5.8, side by side. The median write rose from 5.6 to 8.1 ms.
  Two of those three pairs had far more late writes with pacing. The machine's load was 77, and three runs by themselves had none, with worst writes of 32 to 42 ms against 21 in one without.
- **A memory node answers all lanes with one packet.** It sent 1.5 for each that it got. Its connections made their own calls to the disk, and a lane's small batch did not wait for the disk's news.
  Mending either alone left 1.3 to 1.7. With both, a crew of four makes 23,400 packets a second where one lane makes 22,300.

A lone write took 0.7 ms through a crew of two, as through one lane. With the network thread it took 1.0.

**A wrong guess:** that a waiting lane should yield its core, in case the reader needs it. On a busy machine that can cost a whole slice, so it now yields only when it has no input at all.

## On 20 + 40 machines

Each row is one run of 24 s at 1.8 million writes/s. The sets of machines differ. The second also has batches and the witness in the pool, and the third calmer standbys and fewer ranges. So the rows of one set compare lanes, but the sets do not compare designs.

| Set | Lanes | Each lane's busy share | Refused | Late or refused | Median, ms | Thousand packets/s from a node | Ranges |
| --- | --- | --- | --- | --- | --- | --- | --- |
| First: the wire model missed 1.1% and 3.8% | 1 | 81% | 3.9% | 19% | 29 | 12.6 | 120 |
| | 2 and a network thread | 45%; 38% | None | 23% on the median load machine | 39 | 15.4 | 172 |
| Second: it missed 1.3% | A crew of 2 | 41% | None | 6.0% | 25 | 17.3 | 240 |
| | A crew of 4 | 28% | None | 11.8% | 27 | 19.9 | 384 |
| Third: it missed 1.8%, 4.8% and 2.1% | A crew of 2 | 30% | None | 1.6% | 18.6 | 13.4 | 132 |
| | 1 | 44% | None | 2.8% | 17.0 | 12.6 | 111 |

**The lanes are no longer the limit there, and four are worse than two.** The crew keeps to its sends, but the planner makes ranges for every lane, and more ranges reach more memory nodes.
So the default is one lane for four CPUs, and two on four.

**With batches, one lane carries that load too.** It costs a compute node 2.6 CPU-s per million where two cost 3.7, and its median is 1.6 ms shorter. It had more late writes, but so had the wire model just after it.
Two stay the default for their room: one lane was half busy on the fullest machine, so twice the load would fill it.

## The peak

`benchmarks/peak_by_cores.py` gives one compute node of a wide cluster as many cores as lanes. The rest of the cluster and the generator had only seven to nine cores of a busy machine, and they were the limit from three lanes on.

| Cores | Thousand writes/s | Compute CPU-s per million | Lanes' busy share |
| --- | --- | --- | --- |
| 1 | 360, 320 | 1.9, 2.1 | 96% |
| 2 | 610 | 1.6 | 81%, 85% |
| 3 | 480 | 2.1 | 49% |
| 4 | 508 | 2.3 | 46% |

So two cores carry 1.7 times as much as one. **Three times on four cores has not been shown,** although the CPU for an operation would allow it.

## What stands in the way

- Hand-overs cost about a tenth of a crew's CPU, in misses on lines that another core wrote. Each stream has its own queue, lock and letter. One parcel for a lane and a network loop would need flow control to move to the lanes.
- A write still waits about half a period at each of the owner's two sends. [Messages and periods](messages-and-periods.md) has what was tried.
