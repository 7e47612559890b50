# Threads and batches

## The problem

On the test machine (a 32-core AMD EPYC virtual machine) one TCP exchange costs 6 to 9 µs of CPU on a
busy core and about 30 µs when it wakes one ([event-loop.md](event-loop.md)). A write crosses TCP four
times and a lookup up to five, so the cost of an operation is mostly decided by how many share a send.

## Who owns a replica

Two designs were weighed on paper; only the first was built.

| Design | Connections for one compute lane | Price |
| --- | --- | --- |
| Any lane of a memory node serves any range, under the range's own mutex | 2 for each memory node | A lock on each call. It is rarely contended, since a range has one owner and so one connection |
| Each range is pinned to one lane, with no locks | 2 for each *lane* of each memory node | Batches shrink by the lane count, and a split's children must stay on one lane or share files across threads |

Verb threads never take that mutex. They touch only the region and the journal's queue.

## Lanes

300,000 writes/s and as many lookups, 3 compute and 3 memory nodes, 15 s on 3 million keys, with pacing.
Compilers shared the machine (load 28 to 35), so only the CPU column means anything.

| Lanes in each node | CPU-s per million operations, all nodes |
| --- | --- |
| 2 | 12.2 |
| 3 | 12.3 |
| 5 | 24.0 |

The first default was cores / nodes, which is 5 here. It is now half that. The same load costs about 20
on a quiet machine with 3 lanes, against 12 on the crowded one: idle cores answer at once, so batches are
smaller and each pays for a wake-up. That surprised me, and it means that CPU figures from a shared
machine flatter the store.

## The first pacer

A compute lane that served over 20,000 requests a second spaced its turns, up to 500 µs apart at 60,000.
It slept outside epoll, so its senders paid for no wake-up. Memory nodes seemed to need no pacing of their own,
because their input arrives in the lanes' batches.

Pacing by bytes was rejected on paper: one client that writes 64 KiB values and waits for each would be
slowed severalfold. Counting requests cannot slow a closed loop below 20,000 a second for each lane.

Measured on a quiet machine, alternately, with 3 lanes, 300,000 writes/s and 6 s on 500,000 keys. The
other side was the same build with the sleep switched off.

| | CPU-s per million operations | Median lookup, ms | Median write, ms |
| --- | --- | --- | --- |
| Paced | 19.2, 19.0 | 1.8, 1.6 | 4.5, 3.4 |
| Not paced | 27.0, 26.7 | 1.0, 1.1 | 3.2, 3.4 |

Pacing stays: 29% less CPU for 0.6 ms on a lookup. It is not enough. The nodes use about 12 cores at
150,000 writes/s (38.7 CPU-s per million) and 12.5 at 300,000, so nearly all the cost is per turn, not per
operation. Through RESP at 100,000 writes/s they use 16, since every lane forwards to every other over
TCP. Fewer, fuller turns and forwarding in memory within a node are the next things to try.

## The second pacer

At 500,000 writes/s compute nodes cost 5.9 CPU-s per million operations, and 2.7 with fewer lanes and turns 1 ms apart. But a
longer spacing could not simply become the default:

- At 2 ms a lane collapsed. A turn reads 256 KiB from a socket, and the lane slept whatever it had left behind, so a backlog
  could hardly drain. Now a turn that fills a read, leaves output or has a timer due at once is followed without a pause. So are
  those of a take-over.
- "Cannot slow a closed loop below 20,000 a second" had hidden that above it the pacer halved their rate.

The spacing now doubles, from 250 µs to 2 ms, while a loop makes over 10,000 socket calls a second and serves 5,000 requests.
For 14 ms in every 64 it tries half or twice the spacing, and keeps the shorter if requests come 15% faster, or the longer
unless they come 8% slower. Trials follow the wall clock: a client that waits on nine lanes would not show a change in one.

Closed loop, one lane, thousands of writes a second, two runs each. These and the figures below are from five cores of a
busy machine, with three memory nodes on a RAM disk.

| Operations in flight | First pacer | Second | None |
| --- | --- | --- | --- |
| 1 | 1.7, 2.3 | 1.8, 2.0 | 1.9, 2.1 |
| 32 | 18, 18 | 36, 33 | 33, 28 |
| 1,024 | 100, 110 | 170, 175 | 209, 192 |

The last row still loses 9 to 19%, probably to the trials and the band between their thresholds. (The first column also lacks the
changes below.)

Memory nodes' loops use the same pacer, up to 500 µs; it engages when many lanes feed one loop. With ten, it saved verb threads
8% and lanes 2%, and call threads nothing. Such a loop also holds the news of a FLUSH for up to 2 ms, to share a packet with
its next reply: 10% more, for roughly 0.6 ms on a write.

## The cost of an operation

| Change | Why |
| --- | --- |
| Verb completions are read first in a turn, and confirm a round at once | Rounds were confirmed at the turn's end, so nearly every lookup's answer was copied twice and held, with three allocations |
| A read holds its key and its client inline; queues lie in one array; a range's end of turn needs no closure | `operator new` was 9% of a lane, nearly all of it cache misses. It is now 1.5% |
| Recent keys are indexed only when asked for | The hash table was freed and regrown every few turns, and plain writes never ask |
| The retry table keeps bare numbers and each client's highest | A new write needs no search |
| A write is stored as its difference from the last in the record | The log fell from 1.19 to 1.10 bytes for each user byte, and from 1.28 to 1.18 with many ranges |
| Verb threads prefetch the regions of 16 verbs together | 12% with many ranges, 3% with few |

Compute CPU-s per million operations, alternately, before and after all of it (the client improved meanwhile too):

| One lane | Before | After | Median lookup, ms |
| --- | --- | --- | --- |
| 120,000 writes/s, 3 memory nodes | 2.6, 2.1, 2.8 | 1.9, 2.0, 1.5 | 3.4 to 4.7 |
| 45,000 writes/s, 9 memory nodes, 37 ranges | 8.1, 7.4, 8.4 | 5.2, 5.0, 5.5 | 3.4 to 4.7 |

The second shape is far from the goal of 2. A turn there costs 36 sends and reads or more, and a record for each range with only
a few writes in it. Only fewer peers and ranges for each lane would change that much.

At 150,000 writes/s, about 80% of the closed-loop peak, the compute node or all memory nodes were stopped for 30 ms, eight times.
Nothing was refused, and the worst waits were 41 to 70 ms. The old build refused 46,689 writes in the same run. At 165,000, in two
runs with a shorter warm-up, the new one refused 9,026 and 48,231, with waits near 300 ms in the first seconds.

What did not help:

- Link-time optimisation. Side by side, compute nodes cost 3.0, 3.1 and 3.0 with it and 3.3, 3.1 and 2.9 without.
- Prefetching all of a range's objects when a turn first touches it: 1.5% with many ranges, nothing with few.
- Judging by whole runs, which differed by 20% on the shared machine. Switching a change on and off every 41 ms within one run,
  and summing each thread's CPU time by state, resolves a few percent.

Weighed on paper only: one FLUSH for all of a turn's ranges would nearly halve the verbs, but one revoked handle would then fail
it for all. Writing to the third replica less often would save packets, but a commit could no longer go to whichever two are quickest.

## Overdue reads

Every waiting read was looked at each 5 ms, to hedge it. In overload, with 200,000 waiting, that was the
top entry of the whole machine's profile (11.7%), and kept the lane overloaded. Reads are now looked at
three times, and then every 100 ms.
