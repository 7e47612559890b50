# Standbys: what was built to hide a stalled owner

[Hiding a stalled owner](hiding-a-stalled-owner.md) chose two designs in the wire model: the watching standby, and moving load off nodes that stall often.
Both were built, and the first does nearly all the work. The second did harm on 60 machines, and [was replaced](the-tail-on-separate-machines.md).

## Results

`benchmarks/stalls.py --stalls 11 --warm-up 4s --keys 300000` ran five compute and six memory nodes on an otherwise idle 32-core machine and its disk, at 96,000 writes/s with
`--verb-latency 3ms`. Once a second a random compute node stood still for 60 to 200 ms. The baseline had leases of 15 ms, and the take-over in two round trips already.
The runs alternated. In the third of each, the machine's own host was restless: its CPUs waited 180 s or more in all, against under 1 s.

| Stalled | Design | Late in each run, % | Worst, ms | CPU-s per million |
| --- | --- | --- | --- | --- |
| A compute node | Baseline | 0.93, 0.72, 9.68 | 206, 165, 177 | 29.2, 29.9, 32.9 |
| | Both designs | 0, 0, 0 | 40, 31, 44 | 26.1, 25.8, 28.9 |
| And a memory node | Baseline | 1.12, 0.79, 1.80 | 234, 146, 188 | 29.3, 29.5, 32.4 |
| | Both designs | 0, 0, **0.018** | 38, 39, **61** | 26.4, 25.8, 28.5 |
| The same compute node, ten times | Baseline | 1.19, 1.22, 1.91 | 199, 207, 219 | 29.6, 30.0, 31.6 |
| | Moving load alone | 0.42, 0.36, 0.39 | 133, 120, 140 | 26.1, 26.8, 29.3 |

None was refused or wrong. "Moving load alone" is the code without the call of `alarm_` in `OwnerWatch::Look()`. It needs three stalls to act, and leases hide none of those.

The standby alone, before the second design and the short take-over existed, ran once at 48,000 writes/s on four cores of a busy machine, with its files in memory. None was late, and the worst took 44 ms,
or 39 ms with a memory node. Release 0.1.3's design had 1.5% and 1.1% late there, and 246 ms at worst.

So the short take-over by itself hides little: it is the noticing and the calling of clients that count. CPU fell by a tenth, although there are more beats than before. Probably
that is because they now wake no thread of their own, but I did not profile it.

More runs on the idle machine, at the same rate and latency. "Before" is the baseline above for the proxies and the 9 s surges, and otherwise lacks all changes of 0.2.

| | Late writes before | Late writes now | Worst now, ms |
| --- | --- | --- | --- |
| Both kinds of node stall; through four proxies | 35,748, 62,413, 61,969 | **1**, 0, 0 | **50.01**, 42, 46 |
| Both kinds stall; three compute nodes of four lanes, three memory nodes | 27,494, 29,443, 19,529 | 0, 0, 0 | 49.7, 46, 45 |
| There, each compute node restarts | 0, 0, 460 | 0, 0, 0 | 34, 36, 44 |
| The `surge` shape for 9 s, C++ client | 0, 0, 0 | 0, **4**, 0 | 30, **51**, 45 |
| The same through RESP | 772, 0, 4 | 0, **142**, 0 | 38, **56**, 43 |
| Through RESP for 12 s, a few commits earlier | 8,607, 761, 27,920 | **26,806, 49,344, 37,468** | **350, 666, 317** |

In the 9 s surges all late writes came in the first second, while the new cluster spread its load. The last row did not repeat: run by itself, the same commit had 425, 0 and 0 late, and 59 ms at worst.
Each of the bad runs began just after another cluster's files were deleted, so I suspect the disk, but have no proof.

Single runs on those four cores, with three compute nodes. "Before" also lacks the other changes of 0.2.

| | Before | Now |
| --- | --- | --- |
| Idle, cores | 0.10 | 0.10 |
| 100 writes/s, cores | 0.49 | 0.43 |
| Restarting each compute node at 20,000 writes/s, worst write | 29 ms | 19 ms |
| The `surge` shape through RESP at 20,000 writes/s, worst write | 27 ms | 24 ms |

`benchmarks/saturation.py`, for 15 s with eight spinning processes on the four cores, had no take-over.

## Where it departs from the design

| The design | Built | Why |
| --- | --- | --- |
| The planner assigns standbys, and routes name them. | Each lane takes the next nodes on a ring of the members, from other zones. `AwaitMoves` names them to clients. | No order can be lost, and a standby that stops answering is passed over in 120 ms, without etcd. |
| Four standbys for each lane | Four for each node, and two for each lane at least | A second lane adds no beats. From the third on, each adds 530 a second. |
| Mutual pings and echoes | One-way beats, answered sixteen at a time | It takes as few packets, the relation need not be mutual, and an idle owner just stops. A delay that grows slowly is not noticed. |
| Lag behind the second quickest peer | Silence, while the range's replicas answer a ping | One rule serves two nodes and twenty. It also shows that the take-over can succeed. |
| `Cover` and `Ping` | One call, which carries the changes | |
| The old owner takes its ranges back. | The planner returns them, and counts them on their old lane meanwhile. | Only one party moves ranges, so nothing can fight. |
| Each alarm adds 2 ms of patience. | Each late beat adds a tenth, fading in 2 s. | It counts the standby's own stalls too, and stays high once the alarms have stopped. |

Three rules were not in the design. All came from reasoning, and only the first has a test.

- **Probation.** A request that holds a lane would move its range, be resent, and hold the standby, for ever. So a range is covered again only 32 beats after an alarm.
- **Learners.** Each take-over makes a new replica start again. A range that a standby has taken is neither covered nor returned while it fills one. A member that copies a checkpoint has no such shelter.
- **Planned moves.** The new lane has a range covered as it sends its fences, since its stall holds the range from then on.

## Leases

The old time-out of 15 ms stretched to one and a half times the last gap, so one stall switched fail-over off for the next. In the baseline above, ten stalls of one node failed over only three to five ranges.
It is now a fixed 100 ms. Offers still follow each other in 15 ms, and a node is still fenced after 90 ms.

I had expected to delete the clients' early probes and the doubts. But no standby watches an idle lane, and the first write to one that was frozen then took 129 ms, where it had taken 45. So both stay, and a doubt gives an idle node 12 ms. That write now takes 21 ms.

Watchers are now dealt out over the zones. By hash alone, five of a node's six witnesses could share a zone, whose silence fenced that node for 0.7 s.

## A load that slows any owner

Under ThreadSanitizer on one core, a client with 44 writes of 1 MiB kept its range moving: twelve times in 12 s, and each move had it send them all again. The growing patience counts late beats and not their length,
so it never catches up with an owner whose every turn is long. A scenario with such an owner had 25 take-overs in 10 s. It has one, now that probation ends only after 32 punctual beats in a row.
The planner also waits until the standby is calm.

That still left seven moves in the real case, whose stalls are as far apart as those of the benchmark. A back-off by time would thus also stop the hiding of stalls. What differs is the price of a move. So a standby that gets a write of over 64 KiB keeps its new ranges, uncovered, for 30 s.

## A bug that the new timing showed

When a memory node woke from a long stall, its lease's echo could arrive just before its other answers. The lanes then took their connections to it for stuck and reset them, which made a recovery begin again.
The scenario for that had passed by the luck of its draws. Lanes now hear of the return 20 ms later.

Large answers do the same. Each replica sends the whole retry table in a take-over. With 14 MiB of answers in it, under ThreadSanitizer, one test's write found no owner in time; repeats of that test had one or two alarms each.
A range with over 2 MiB there now has no standby. Sending the table from one replica only would be the better cure, and is not built.

## Not measured

Nothing here ran on separate machines, where the 15 ms and the growing patience may need other values. A stall of an owner together with its standby waits for the lease.
