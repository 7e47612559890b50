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

## Pacing

A compute lane that serves over 20,000 requests a second spaces its turns, up to 500 µs apart at 60,000.
It sleeps outside epoll, so its senders pay for no wake-up. Memory nodes need no pacing of their own,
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

## Overdue reads

Every waiting read was looked at each 5 ms, to hedge it. In overload, with 200,000 waiting, that was the
top entry of the whole machine's profile (11.7%), and kept the lane overloaded. Reads are now looked at
three times, and then every 100 ms.
