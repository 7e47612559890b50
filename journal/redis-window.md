# A Redis connection's window

## The problem

A **unit** is a `SET`, a lookup and half a `DEL`. In release 0.4.1 a full proxy lane spent 5.3 µs on one. Of that, 1.7 went into a request and a pending reply for each command, and 1.9 into the router's entry and call.
A prototype without those four objects took 1.8 µs. [Frames](client-frames.md) are the router's half, and this is the port's.

On 20 + 40 machines, ten proxies carried 0.79 of 1.8 million writes/s and refused the rest themselves. Owners answered in 14 ms and were 65% busy, while replies waited 133 ms for their turn. Three things stood in the way:

- One throttle for each lane allowed the rate times the quickest answer ever, plus 14 ms. What is in flight is the rate times the mean delay, so after one slow spell it stayed shut in 3 runs of 3, at half a core.
- No owner could refuse a proxy's calls. So the fullest owner held up every pipeline, and the port refused the commands of all owners alike.
- A connection could have 64 scans in its window, answered or not, and 256 lookups for each half millisecond of its quickest lookup ever.

## Slots

| Option | Verdict |
| --- | --- |
| A second front end for `SET`, `GET` and `DEL`, as in the prototype | Each rule of order, permission and expiry would be written twice. |
| **One front end, which copies a command only if it must wait** | Built. Every command of one key is parsed in place into the same request, and is a slot of 64 bytes once the store has it. |
| Slots and replies in arrays that double | Built first, as "Keep a Redis connection's commands in a ring of slots" (372d6fc6). Growing moves megabytes, and the room needs a timer to shrink. |
| **In small pages** | Built. Nothing moves, and an idle connection keeps none. |

A scan walked the whole window for its predecessors. Each slot now has a tag of 16 bits, a hash of as many bytes as recent scans' bounds had in common. A scan compares 32 tags at a time, and looks only at the slots that match.
An ordered index would cost each command more than that costs the one in 250 that scans (on paper).

The index of keys was the largest single cost at first, 7% of the proxy, nearly all of it one cache miss. Reading its buckets in order before a long run of commands, with half the size, took that to 3.6%.
It now holds only commands that have not settled, so a long wait does not make it larger.

One proxy lane and three owners of one lane each, on eleven cores of a crowded machine. Each figure is one closed loop of 3 to 5 s, and like runs differ by a tenth. The steps of others came in between, so only the first two rows differ by this work alone.

| Build | Thousand writes/s | Proxy, µs a unit |
| --- | --- | --- |
| Before, 6,000 in flight | 110, with 5% refused | 7.8 |
| Slots, 6,000 in flight | 117 | 6.5 |
| And frames, 12,000 in flight | 177, 179 | 4.3, 4.2 |
| And the share of a turn, and prefetching | 208, 217 | 3.9, 3.6 |
| And pages, under a heavier crowd | 189 | 3.6 |

By the first row this machine was 1.5 times slower than the prototype's. The goal of 2 µs is missed. A fifth is the kernel's and a third the router's, and no function of the port has over 5%.

| Load | Before | After |
| --- | --- | --- |
| Only writes, thousand/s | 202 | 355 |
| Two scans for each write, thousand scans/s | 46, with refusals | 67 |
| 600 connections with pipelines of 24, thousand writes/s | 95 | 107, 126 |
| 2,000 connections without pipelining | 19.7 | 17.9 |
| Values of 8 KB | 32.9, with refusals | 34.2 |
| Values of up to 1 MiB | 2.7 | 2.7 |

Without pipelining, three quarters of a lane's time are the kernel's: 20 µs a command with 2,000 connections, and 29 with 10,000. Only more lanes help there.

## The share of a turn

Cheaper commands let a turn begin four times as many. At 170,000 writes/s the port then refused 14% of them, and replies waited 41 ms although owners took 3. The loop gives answers a share of each turn by time, and commands were begun by count.
So a full lane began more than it finished, until the windows were full of answers that lay in their sockets. Commands now keep to the loop's share too. The same load then had none refused, and waits of 11 ms.

## Who refuses

| Option | Verdict |
| --- | --- |
| A fixed window, and owners alone refuse | Nobody refuses when the port lacks CPU, or when commands wait for each other. The client falls behind without end, and then all its writes are late. Bulk loads would still have to be told from the rest. Not built. |
| A fixed window, and both refuse | Built first. A queue of 41 ms at the owner is no overload to it, but the port's refusals wait behind it. Tests saw them after 52 to 95 ms. |
| **Both refuse, and a connection that is overloaded or loading has a limit** | Built |

So the throttle is gone, and the limit of bulk loads serves both cases. A connection that keeps up has no limit, so nothing can latch. The limit falls only while even the quickest answers are 12 ms later than usual, which one slow owner does not cause.
If the delay outlasts the least limit for 200 ms, it becomes the usual one.

Offered 440,000 writes/s, twice its closed loop's 217,000, the proxy acknowledged 255,000 with a median of 34 ms. The slowest refusal took 116 ms, on a crowded machine.

## A slow owner

With all that, the ten proxies carried 1.76 million writes/s, and refused 1.5%. Some owners had most of their cores stolen, so the worst wait of each second was 200 to 900 ms. A window's 32,000 slots were 570 ms of its rate.
It is now bounded by 64 MiB, some three seconds, and a command that is unanswered 8,192 commands later no longer counts as in flight.

In that run 9,000 `GET`s a second were sent again, because their answers had overtaken [an earlier `GET`'s](ordering-reads.md). Such a one now waits for that answer, and takes the later of the two.
My first version of that gave a wrong answer, which a reviewer (a model) found by reading. Predecessors are found by 32 bits of a hash, and a false match used to cost only a wait. Now it could give a `GET` another key's value, so the keys are compared, and that is asserted.

The larger window has not run on separate machines, and that nothing latches is shown only by a unit test. A run behind a delaying relay was spoilt by a crowded machine: the proxy lost its lease three to five times a second, and refused 97% of the writes, where the C++ client carried three quarters of them.

## What stands in the way

**Replies leave in order.** A deep pipeline's median is about the worst wait of the thousands of commands before it. On those machines it was 122 ms, where the C++ client had a median of 25 and a p99 of 96.

**Commands that wait for each other.** Two in a hundred do, so every deep pipeline has some. With verbs of 4 ms and 100,000 writes/s, the median was 17.0 ms against the C++ client's 9.0. A throw-away build that ignored all order had 13.5, and one that ignored it only between commands of one key 13.2.
A `GET` behind a `SET` could be judged by the write's position. A `SET` could pass a `GET` only if replicas read at exactly the owner's commit point, and the `GET` would be refused at a fail-over. One without the other leaves a wait in every window, so neither was built.

## Lanes

Redis clients at three compute nodes, on the same eleven cores, with 24,000 in flight:

| Lanes of each node | Thousand writes/s | Compute CPU-s a million |
| --- | --- | --- |
| One for both jobs | 207 | 6.9 |
| Two for both jobs | 265 | 8.5 |
| One that owns, and one for Redis | 282 | 7.2 |

So `weir local up` gives Redis clients lanes of their own on a large machine, as a compute node does.
