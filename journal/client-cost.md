# What the client and the load generator cost

## The problem

At 500,000 writes/s the generator, with its client, took 5.7 CPU-s for a million SETs and lookups: as much as the
compute nodes that it shares a machine with. Yet `client_benchmark` gave 0.2 to 0.3 µs an operation. The profile showed
why: no function was slow, and nearly every sample was the first load from some object. An operation touched about eight
objects, each from a free list, and a few milliseconds passed between its sending and its answer.

All figures here are from a crowded 32-core virtual machine (load 20 to 40 during most of them), where one setting
varies by a quarter from run to run. The sides were run alternately.

## Steps

One thread, a 1 ms tick, 150,000 writes/s with their lookups, deletes and scans, 3 + 3 nodes of one lane. CPU-s for a
million SETs and lookups. The last two rows ran under the profiler.

| Step | Before | After |
| --- | --- | --- |
| `SlotTable` gives out its lowest free slot, from rows of 64 | 2.63, 2.33 | 1.45, 1.73 |
| Writes, lookups and the checker's histories on such shelves, with their bytes inside; answers checked 32 at a time; routes found by integers | 2.25, 1.94 | 1.60, 1.67 |
| The next free place is prefetched, and a reply's object eight replies ahead | 1.38, 1.40 | 1.31, 1.30 |

The defaults went from a thread for each 150,000 operations/s and a 200 µs tick to one for each 500,000 and up to 1 ms.
With each build's own defaults and nodes, the generator on two cores, that load cost **4.51 and 4.27 before, and 1.27 and
1.36 after**. Other runs of the new defaults gave 1.07 to 1.45. The longer tick adds about 1 ms to the median wait, and that
is counted against the store. So slow loads keep the short one.

**The order of free places mattered most.** A free list is warm in a micro-benchmark. Under real load answers come out of
order, and the loading phase has thousands in flight, so the list becomes a shuffle of all the memory ever used. Taking the
lowest free place keeps what is live on few pages, and what is issued together adjacent.

**Checking in batches weakens nothing.** Answers are checked in the order of arrival, and before anything further is
issued. The clock is read after a batch's last answer, so a wait can only be overstated, by microseconds.

## Many links, and hiccups

Twenty compute nodes do not fit on four cores, so this was one thread at 200,000 writes/s against stand-in owners that
only answer, over loopback TCP. Before is `44d18a0` with the same tick. There were two runs of each, apart from the first row.

| Lanes, ranges | Before: CPU, median write | After: CPU, p99 |
| --- | --- | --- |
| 6, 48 | 2.2, 2.8 ms | 1.1, 2.6 ms |
| 40, 3,000 | 3.5 to 5.2; fell a second behind | 2.0 to 2.3, 3 to 7 ms |
| The same; the owners stop for 30 ms each second | 3.1 to 4.9; 99 ms to a second | 1.6 to 2.2, 30 to 35 ms |
| The same; the generator stops for 30 ms each second | 2.8 to 2.9; over 500 ms | 2.1, 32 ms |

The thread is 65% to 90% busy in the last three rows, and drains each hiccup. With 40 links, 42% of its time is the
kernel's. A tick that grew with the links would cut that, but it would be charged to the store's waits; and a thread that
is short of time already takes longer turns, with larger sends. The largest batch was doubled so that it can.

With 3,000 ranges a miss on the range's `Path` was 7% of the time. A dense table of links took 2.27 and 2.19 to 1.93 and 1.89.

## Wrong guesses

- I expected `Dispatcher::Review`, which walks every errand, to be what makes a backlog feed itself. It was 1% to 3% of the
  profiles, and hiccups drain although it is unchanged.
- Large pages from the allocator did not help: 1.78 and 1.42, against 1.45 and 1.07 without.
- Keeping a write's bytes inside it was at first slow. GCC compiles a `memcpy` whose size has a known bound to `rep movsq`, and
  `std::ranges::copy` became a loop over bytes. `std::copy` calls the library.
- Several "misses" were loads of something just stored in smaller pieces. Those wait for all earlier stores, cold ones
  too, and shrank when the places to be written were prefetched.

What is left is flat. The largest item is the map of chain ends, at 8%.

## Long scans

A scan asked for a page when the last had come, because only that says where the next begins. The cores were idle for
three quarters of the time. The last option was built; the others were weighed on paper.

| Option | Price |
| --- | --- |
| Read a snapshot's ranges side by side | An answer is at most 64 MiB and a range up to 1 GiB, so most scans are in one |
| Read from both ends | Twice as fast at best, and no use with a limit |
| The replica builds the next page ahead | State on the replica, and the transfers still take turns |
| The replica names keys to cut at | Exact, but needs the indexes of all runs and memtables merged |
| The client guesses where pages end, from the last full one | A bad guess costs a small or a second page |

The guess treats keys as numbers. Plain bytes would do badly on decimal or hexadecimal keys, where most of the space is
empty, so the digits are the bytes that the page's keys differ in. Four pages are asked for at once, which is what an
owner's meter allows one connection. Ranges are read side by side by the same code.

One caller and one range, median ms, in two runs:

| Read | Before | After |
| --- | --- | --- |
| 10,000 rows of 300 B | 16, 5.5 | 5.3, 3.9 |
| 180,000 rows of 300 B | 291, 147 | 39, 37 |
| The same in reverse | 292, 274 | 52, 41 |
| A million rows of 40 B | 381, 325 | 153, 126 |
| The same into a sink | 270, 263 | 76, 54 |
| `MultiGet` of 100,000 keys, with 1,024 in flight for 256 | 285, 268 | 140, 97 |

The gain can exceed four times, probably because threads that do not sleep between pages stay warm. A scan with a limit that runs past
its first range still reads that range twice.

A caller that waits for each answer gains nothing from any of this: a `Get` took about 0.2 ms before and after, and its
client's profile is sleeping and waking.

## Settling after the load

Keys are loaded as fast as the store takes them, which leaves flushes and merges owing that the timed run did not cause.
The generator now waits until the nodes' disk writes fall to a tenth, for no longer than the loading took. It was
not measured how many runs that saves. It also means that a short run starts without debt, so it proves less than a long one.

## Each operation, by the number of ranges

CPU for each operation, from `build/client_benchmark` on one core of a shared 32-core machine, the best of 15 runs. The
values have 300 bytes. The times leave out system calls, but include an in-memory connection and a
stand-in owner, which with the framing take 70 ns.

| ranges in use | `Put` | `Get` | `Scan` of one range, no rows |
| --- | --- | --- | --- |
| 1 | 206 ns | 135 ns | |
| 64 | 224 ns | 146 ns | 508 ns |
| 4,096 | 271 ns | 190 ns | |
