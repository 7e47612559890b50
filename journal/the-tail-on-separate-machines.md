# The tail on separate machines

## The questions

On one machine the standbys hide every injected stall, but [on 28 machines](standbys-on-separate-machines.md) some writes were late in most seconds. One machine cannot say why,
since it has no late packets and its processes share their stalls.

1. Where do those writes wait? Does a host stop a whole machine or one core, and do the standbys act in time? The smallest cluster for this has 8 compute, 16 memory and 4 load machines.
2. With what that teaches, do 20 + 40 machines hold the ledger's peak, through the C++ client and through proxies? Only the full size has its fan-out.
3. The first full-size runs collapsed. Do a calmer planner and fewer packets cure that, and what does each gain?
4. A few machines then had most late writes. Does keeping ranges off them help, and how patient should a standby be?
5. What does the resulting build do with its defaults, three times, and when nodes are cut off or lose power?

## Method

Compute and load machines had 8 cores of shared hosts, and memory machines 4, with pools of 8 GiB. Traffic passed through a tunnel that runs TCP inside TCP, with one thread that carries all of a machine's packets.
Every run founded a new cluster, loaded 16 to 60 million keys, warmed up for 15 s and offered 90,000 writes/s for each compute node. No answer was wrong in any run.
Each letter below is one set of machines. **Sets differed far more than builds,** so the wire model ran between the runs, and only figures within a set can be compared.

A throw-away patch, "Trace late writes, and vary settings in slices of a few seconds", logged round trips, stalls, alarms and late writes by owner. It also drew a setting for each slice of one to four seconds,
from the wall clock, so that all nodes agreed. That compares settings under the same hosts' moods. A slice inherits some of the last one's backlog and moves, which hides part of each difference.

## The runs

| Set | Nodes | Build | Lanes | Median, worst, ms | Missed, % | Refused | CPU-s per million: compute, memory | Wire model: median, late % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| A | 8 + 16 | 6feb091, in slices | 2 | 12, 205 | 0.49 | 0 | 4.4, 6.9 | |
| A | | With Reno for BBR | 2 | 15, 262 | 1.9 | 0 | 4.8, 7.2 | |
| A | | 6feb091 | 1 | 12, 178 | 0.43 | 0 | 2.7, 6.6 | 13, 0.57 |
| A | | With Reno | 1 | 11, 132 | 0.20 | 0 | 2.6, 6.1 | |
| A | | At a tenth of the rate | 1 | 9, 80 | 0.025 | 0 | 20, 49 | |
| B | 20 + 40 | With stuck ranges, in slices | 2 | 47, 2,451 | **45** | 0.7% | 7.5, 10.4 | 18, 7.0 |
| B | | | 1 | 35, 951 | **30** | 9.7% | 4.7, 9.4 | |
| C | 20 + 40 | With a calmer planner and fewer sends, in slices | 2 | 19, 650 | 4.6 | 501 | 4.7, 8.2 | 12, 1.8 |
| C | | | 1 | 15, 439 | 2.0 | 1,610 | 2.9, 7.0 | |
| D | 20 + 40 | With slow nodes emptied; 60 million keys, 90 s | 1 | 17, 224 | 0.85 | 1,029 | 2.5, 6.5 | 14, 2.7 |
| E | 20 + 40, older processors | The same, in slices | 1 | 22, 695 | **7.1** | 0.7% | 4.0, 8.7 | 18, 4.6 |
| F | 20 + 40 | a9acd10, with no patch and its defaults | 1 | 25, 677 | **10.1** | 0.62% | 3.6, 7.5 | 20, 2.5 |
| F | | Again | 1 | 25, 622 | **6.3** | 0.18% | 3.6, 7.4 | 20, 2.4 |
| F | | No node is emptied unless the rest are at most half busy | 1 | 23, 594 | **4.8** | 0.06% | 3.7, 7.6 | |
| F | | The same | 2 | 33, 612 | **15.8** | 0 | 5.8, 8.7 | 18, 2.0 |
| F | | The same, with faults | 1 | 24, 655 | **6.3** | 0.54% | 3.5, 7.6 | |
| F | | A long period's turns are no backlog | 1 | 29, 736 | **20**; 9 on the median load machine | 0.01% | 3.8, 7.7 | Not run |

One run on F was lost because the generators started before the cluster was founded. One run each on B and E was lost, because loading took longer than I had allowed. A new cluster loads only 0.7 to 1.3 million keys a second there, since each generator's window waits for the slowest owner.

## Where writes wait

**Not in stalled processes.** On A a real-time thread on every core saw 3 stops of over 25 ms in one run and 17 in the other, most on one machine, yet almost every second had late writes. They had two other causes.

- **Slow machines.** A write's wait was about 3.5 ms and twice its owner's round trip to the memory nodes. That round trip was 3 to 5 ms on most machines, and 8 to 25 on a few, for ten seconds to minutes.
  Those had one to three cores stolen, and their tunnel's threads waited longest for a core. On C with one lane, four machines of twenty had 95% of the late writes.
- **Slow links.** One owner's links to two or three memory nodes fell 100 to 250 ms behind together, while its beats to the standbys were on time. The spells lasted about 200 ms, which fits the probing of BBR
  in the tunnel's own connections. That is a guess, since the tunnel is not ours to change. Reno on Weir's sockets was worse once and better once, so it was not adopted.

## Stuck ranges

For slow links, a beat now names the ranges most of whose replicas are overdue, and a standby that gets prompt answers from them takes the range. The lag is that of a verb's execution, so a slow disk moves nothing.

| Late, %, in slices | No standby acts | For silence only | For stuck ranges too |
| --- | --- | --- | --- |
| B, one lane; lag over the quickest round trip ever | 19.7 | 19.9 | 22.4 |
| C, two lanes; lag over the usual round trip, and a standby takes about a quarter more at most | 5.6 | 4.3 | 3.9 |
| C, one lane | 2.6 | 2.1 | 1.4 |

The first form gave the few quick lanes all that they could be given. **On slow processors even the second did harm.** On E, lanes were about 68% busy, and a standby that took a third more fell behind itself:

| Patience on E | 12 ms | 15 ms, growing with late beats | 35 ms |
| --- | --- | --- | --- |
| Late, % | 12.6 | 6.0 | 3.6 |
| Ranges taken a second | 35 | 7 | 3 |

So the patience now also grows with the standby's busy share, from 15 ms at half to 37 at 70%.

## Why the full size collapsed

On B a compute node wrote to 20 to 35 memory nodes instead of six, its load swung between 15,000 and 199,000 writes/s, and its tunnel's thread was up to 86% busy. Weir's own reactions fed one another.

| Cause | Cure |
| --- | --- |
| Nodes that often stalled were emptied, and refilled 5 s later. Each round scattered their ranges. | Deleted, and later replaced as below |
| A lane that answered surveys late lost up to 60% of its load, although the delay was the network's. The others were then overloaded. | Only a lane's own queue counts for that. |
| Links were counted by lane, but a node's lanes share their packets. | They are counted by node. |
| A memory node counted as quiet after 5 ms, which was less than a round trip. A fifth of all lookups were hedged. | The 5 ms come on top of the usual round trip. Hedges fell to 1% or 2%. |
| A node sent 20,000 to 30,000 times a second. | [A period of 100 µs for each send](cost-of-a-lane.md#sends) |

The last was measured alone. With 0, 50 and 100 µs, C had 5.0%, 5.0% and 3.4% late with two lanes, and 2.5%, 1.9% and 1.6% with one. On E, 60, 100 and 150 µs gave 7.0%, 7.2% and 6.3%.

The planner's changes were measured alone only in the pretend cluster, by `planner_benchmark --benchmark_filter=Restless`. These are means of six seeds over its last three minutes, for one lane and for two.

| | Links of a node | Busiest lane, of its capacity | Load not served, % |
| --- | --- | --- | --- |
| Before | 6.9, 11.7 | 1.35, 1.25 | 4.6, 3.4 |
| No node is emptied for its stalls | 6.5, 10.0 | 1.22, 1.12 | 2.4, 1.3 |
| And only a queue takes load off | 6.5, 11.0 | 1.22, 1.18 | 2.5, 2.1 |
| And links by node | 6.5, 6.8 | 1.22, 1.13 | 2.5, 1.4 |

That model never scattered as badly as the real cluster, and shows no gain from the second change. On C the planner's own placement had 7 to 8 links, and standbys raised that to between 11 and 17.
Counting only by node broke six of the planner's tests on small clusters, so a lane's own links still choose among equally good moves.

## Slow nodes

I had deleted the emptying of nodes, and the next run showed that it was the largest gain left. What was wrong was its signal and its haste. `SlowNodes` goes by the median round trip that a lane reports,
empties at most a fifth of the nodes, and keeps them empty for minutes. An empty node always looks well, so it returns early only if it is needed or a slower one needs its place.

Weir's late share was 1.15 times the wire model's on C without this, and 0.32 times on D with it. These are different machines, and a third of C's slices had no standbys, so the gain is not measured cleanly.
On D the late writes were spread over all owners.

Most of F's machines were slow. Emptying three of them left the others up to 82% busy, so the limits on the median lane's busy share fell from 65% and 80% to 50% and 60%. One run followed, and it was a little better.

## The result

**The peak is not held, and on slow hosts Weir is worse than the wire model.** On F it missed at least twice the model's share in every run. Its median write is 5 ms slower, its compute machines use about two cores,
and neither standbys nor moves help where no lane has time to spare. On D, where lanes were about 45% busy, it missed a third of the model's share. So a lane's CPU for each send and request is now the lever.

Lanes that were at most 76% busy on average refused writes. I suspect that a 5 ms period's several turns made a lane think that it was behind, so that it counted the network's delay as a queue. The last run excuses
those turns. It refused fewer although the hosts were worse, but that is one run, and the change has no test.

In the run with faults, a compute node and a memory node were cut off for 10 s, and later another pair lost power. The worst waits in those seconds were about 380 and 680 ms, where the seconds around them had 140 to 430.
No write was unknown.

## Through the Redis protocol

| Set | Path | Carried, thousand writes/s | Median, ms | Missed, % | Refused, % |
| --- | --- | --- | --- | --- | --- |
| C | A proxy of three lanes on each load machine; 20,000 connections with 16 in flight | All; three machines of ten fell behind | 41 | 37 | 0 |
| C | Straight to the compute nodes, 400 connections | 830 | | 100 | 19 |
| D | Proxies of two lanes; 160 deep pipelines | 1,540 | 133 | 84 | 13 |
| E | 0e314e2; 15,000 connections, in batches of 12 | 1,080 | 2,617 | 100 | 0.03 |
| E | 0e314e2; 320 deep pipelines | 890 | | 75 | 31 |
| F | 36,000 connections, in batches of 12 | 930 | 4,094 | 100 | 0.6 |

**The last three rows had no thread short of CPU,** and more connections changed nothing. So some bound in the proxy probably limits it when round trips are long. The first row's build, on quicker hosts, did not meet it. It is not traced.
The suspect is the lane's throttle. Once engaged it aims at the quickest answer ever plus 14 ms, which is less than the usual 25 to 30 there, and it cuts a connection's exempt load to less than one batch.

In the first row a proxy's call to an owner took 21 ms, as the C++ client's did. The load machines were short of CPU, at under four commands to a loopback packet.
Going straight to a node doubles its bytes, and round trips between nodes rose to 46 ms.

## Wrong guesses

- That stalls of whole machines make the tail. The standbys were designed for those.
- That a shorter patience would hide more. It helps only while the standby has time to spare.
- That 8 + 16 machines say much about 20 + 40. With 16 memory nodes, scattered ranges cannot make many links.
