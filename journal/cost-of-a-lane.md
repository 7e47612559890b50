# What a compute node's lanes cost

Figures are nanoseconds of CPU for a SET with its lookup and half a delete, from `benchmarks/threads.py`, unless they say otherwise. Each is one run of 3 to 6 s.
"Side by side" means two clusters on the same five cores of a busy machine. Threads that a change does not touch then agree within about 5%.

## The problem

Compute nodes cost [16% to 38% more](0.2-against-0.1.3.md) than those of 0.1.3, and the median write waited 1.6 ms longer. A closed loop had 2% to 6% of its calls refused while cores stood idle.

I expected copies in the network loop to be the cause. They were a tenth of the node. The cause was the number of sends and wake-ups: on an idle virtual machine a send
costs its thread about 25 µs (estimated from threads' totals), and each batch wakes three threads of a memory node.

## Sends

**A lane with many peers collapsed.** A turn took 0.8 ms of input, and then sent for longer than that, so a backlog never made batches larger. With 16 memory nodes and 8 clients, one lane
on an idle machine carried only 72,000 to 77,000 of 90,000 writes/s. A turn's input may now take three times as long as its sends, or a whole period, up to 3 ms.

**A machine's network can be the limit.** On 20 + 40 machines a compute node made 19,000 to 30,000 sends a second, and its tunnel saturated near 20,000. Every take-over also lifted the cadence for 5 ms.
A loop with over six peers of a kind now gives a period 100 µs for each of its sends, up to 5 ms, and a take-over only halves that. A light load makes few sends, so it hardly waits.
A further level of the pacer was rejected on paper: its trials last 14 ms, which is three such periods.

| Late writes on 20 + 40 machines, in alternating slices of 1 s | Before | 50 µs a send | 100 µs |
| --- | --- | --- | --- |
| One lane | 2.5% | 1.9% | 1.6% |
| Two lanes | 5.0% | 5.0% | 3.4% |

**A memory node answers a batch with one packet.** It used to hold the disk's news for the next batch's reply, which reached the owner a whole period late. It now holds the batch's reply for the news, up to 1.5 ms.
The price is that more lookups wait in the owner for their round.

Together, with 20 memory nodes at 40,000 writes/s, these took one lane from 17,600 to 10,900, the verb threads from 22,600 to 17,300 and the journals from 9,000 to 6,000. The median write rose from 5.1 to 6.3 ms.
The first alone, side by side at the peak on 100 ranges, saved the lane 3% and the verb threads 31%.

The client library keeps no cadence. It sends only in `Poll`, and a request that it held back could wait for as long as the program does not poll.

## The network loop

| Option | Verdict |
| --- | --- |
| **Each pair of lanes has its own connection, up to six peers of a kind** | Built. Side by side at 100,000 writes/s, two lanes cost 4,420 in place of 5,570, and the memory nodes' loops and journals 11% more. |
| **One owning lane on eight CPUs, and two lanes for Redis clients** | Built. On separate machines one lane took 2.9 CPU-s per million and 15 ms, and two took 4.7 and 19. Through RESP one node carried 91,000 writes/s with one lane, 100,000 with two, and 113,000 in the new way. |
| Wake a lane once for all streams, and fill one queue for all sockets | Built. It showed no gain side by side: 17,650 before and 17,520 after. |
| Run all lanes on the network loop's thread while they fit | On paper. Each stream would still be handed over twice in a period, and each lane would still have its own ranges. |
| Let a node add owning lanes under load | On paper. A bulk load would add them for good, unless the planner learnt to empty one. |

So in a wide cluster a second owning lane still costs more for each operation. It is no longer the default there below 16 CPUs.

## Closed loops

A closed loop's window gathers at its slowest lane. Once that queue had counted as overloaded, as in the loading of keys, each refusal only made room for the next call, so the overload never ended.

The client now notices that the peak of its calls in flight is the same, within 3%, in three periods of 80 ms. Such calls are not sheddable until they wait 500 ms.
A steady open load may pass for closed, which does no harm, since it stops passing as soon as it has more in flight.
The first version left out the calls that the client had refused by itself and not yet answered. It never recognised a loop that was already being refused.

## Huge pages

mimalloc's option alone showed nothing side by side, with 100 ranges: it leaves out each thread's first 32 MiB. With those too, the lane saved 6%, call threads 9% and the generator 15%.

Left on, it took a flood of unfinished commands to 2,020 MiB where 1,536 are allowed. Turning it off near the budget did not help, as the flood was quicker than the node's look at its size.
So only the heap that threads take at the start is huge, and only if the budget has 512 MiB to spare. That form was not timed by itself.

## Cycles

| Change | Side by side, before and after |
| --- | --- |
| Counters without a locked instruction, and output buffers and pending calls fetched ahead | Lane 3,990 and 3,780; generator 2,800 and 2,520 |
| Less of a range's state touched for a request and a turn | Lane 4,000 and 3,930 with 12 ranges; 11,300 and 10,390 with 150 |
| A client's neighbours in a chain fetched ahead or skipped | No change in the generator |
| Held answers without allocation, predecessors sought from the end, and a smaller table of chains | Lane 5,010 and 4,930 |

Single instructions took 2% to 4% of a lane each: a locked add, and copies of structs that had just been filled. All waited for earlier stores that had missed the cache.
Removing one mostly moved its wait to the next, so each gain was a third of what the profile promised.

Reading the wall clock once in a turn for a client's numbers failed a test: a write that is issued after a pause got a stale number.

**One call for a turn's lookups was not built.** The calls' own work is about 4% of a lane and 2% of a call thread. A batch would keep much of it, since cold reads and hedges need an id and a reply for each item.
Replicas already take their cache misses across ranges. With 150 ranges a turn has about one lookup for each, so there are no tickets to share.

## The roofline

One saturated lane, on 12 ranges of three memory nodes, on the busy machine. It cost 3,130. The stages are its profile's shares, and the floors are estimates from the costs of copies and checksums.

| Stage | Now | Floor | What is left |
| --- | --- | --- | --- |
| The kernel: TCP's bytes, sends and wake-ups | 780 | 350 | Longer periods, which cost waits |
| Copies and checksums | 400 | 110 | A record is copied three times for each replica |
| Frames, calls and their encoding | About 750 | 100 | No function has over 2.5% |
| Routing, admission, the retry table and the state of reads | About 1,200 | 170 | The same |

## Against 0.1.3

Commit 4d27718, which also has the same day's work on memory nodes, took turns with 0.1.3 on an idle machine of 32 cores. The load was [case A](0.2-against-0.1.3.md#method), for 12 s. No answer was wrong.

| | 0.1.3 | 4d27718 |
| --- | --- | --- |
| Thousand writes/s | 849, 821, 918 | 1,443, 1,162, 1,129 |
| CPU-s per million, all nodes | 11.1, 9.7, 9.4 | 6.8, 8.0, 8.2 |
| Of that, compute nodes | 3.6, 3.6, 3.3 | 2.7, 3.1, 3.1 |
| Median write, ms | 6.1, 6.9, 6.5 | 7.7, 7.4, 8.4 |
| Worst write, ms | 1,197, 1,150, 1,560 | 75, 65, 62 |
| Refused writes | 19,718, 36,973, 9,232 | None |
| Seconds that the cores waited for the host's, in the whole round | 11, 58, 20 | 5, 36, 58 |

By the medians that is 1.37 times the peak at 83% of the CPU, where the aim was twice at half. The busiest lane seems to set the peak. With twice the window, on 36 ranges, the rate was 1,287,000,
the busiest lane 91% busy and the busiest call thread 72%. Lanes then cost 5,980, about twice the figure above. That difference was not profiled.

`benchmarks/stalls.py` had no late or refused write in 12 stalls of a compute node, nor with a memory node stalling too. The worst write took 34 ms.

## Other loads

Lookups of 64 KiB from memory were not slower through C++: one node served 10,800 and 14,900 a second with 16 and 256 in flight, and 6,500 and 15,200 through RESP.

`time-ordered` is still bounded by one lane, at 365,000 writes/s on the idle machine. Before this work one run carried 393,000, with refusals, as the network loop then did that lane's sends. Only a range with several owners would lift that.
