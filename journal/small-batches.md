# Redis commands in small batches

## The problem

On one machine of 32 cores, with 8,192 commands in flight, 3 + 3 nodes carried 460,000 writes/s through the Redis protocol, at 20 CPU-s per million. The goal was 900,000, which leaves a command 3.6 ms. It took 7.

## No single wait is the cause

Throw-away switches on 9e33778d took each wait away, some of them unsafely. Each row is one run of 4 s on an idle machine, with three million keys and files in memory.
The host was busier at first, so the defaults gave 368,000 in the first run and 456,000 in the fifteenth. The first six rows fall between those two.

| Change | Thousand writes/s | CPU-s per million | Compute nodes' sends, thousand/s |
| --- | --- | --- | --- |
| None, at first | 368 | 22.6 | 148 |
| No waits for clocks | 403 | 20.1 | 176 |
| Clocks are asked without a pause | 408 | 21.4 | 192 |
| No spacing of the journal's commits | 418 | 20.6 | 183 |
| A `DEL` has no count | 487 | 17.8 | 193 |
| Reno in place of BBR | 425 | 19.2 | 185 |
| No loop is paced | 442 | 23.2 | 283 |
| And no spacing of commits | 402 | 25.3 | 261 |
| **And no waits for clocks** | **438** | 23.2 | 265 |
| And a `DEL` has no count | 525 | 19.7 | 274 |
| The row in bold, with loops that poll for 100 µs before they sleep | 400 | 30.8 | 278 |
| Ports at 500 µs and owners at 250, and no other wait | 511 | 19.3 | 234 |
| Lanes share their connections | 440 | 19.1 | 89 |
| The same without waits | 507 | 21.1 | 179 |
| None, later | 456 | 20.3 | 218 |

I had expected the pacers to hold most of the 7 ms. **With every deliberate wait gone, a command still took 7 ms.** The lanes then make more and smaller messages, and the time goes into those.

## The cost follows the messages

| Lanes of a node: owner, port, memory | Thousand writes/s | Compute nodes' sends for each write | Their CPU for it, µs |
| --- | --- | --- | --- |
| 3, 3, 3: the default | 456 | 0.48 | 26 |
| 2, 2, 3 | 505 | 0.31 | 18 |
| 2, 2, 1 | 539 | 0.35 | 18 |
| 1, 2, 1, without waits | 442 | 0.19 | 14 |
| 4 that also serve Redis, 3 | 409 | 0.59 | 25 |

Fewer lanes cost the other loads more than that gains, so the defaults stay. These are thousand writes a second in two rounds, of which the first had a busy host.

| Lanes | C++ client | 8,192 in flight | 32,768 in flight | A pool without pipelining |
| --- | --- | --- | --- | --- |
| 3, 3, 3 | 1,280; 1,590 | 376; 429 | 677; 824 | 123; 159 |
| 3, 3, 2 | 1,409; 1,615 | 348; 433 | 777; 829 | 146; 151 |
| 3, 2, 2 | 1,561; 1,649 | 392; 489 | 814; 866 | 100; 110 |
| 2, 2, 2 | 1,346; 1,361 | 417; 502 | 687; 762 | 101; 113 |

Each write has its lookup and half a `DEL`. So the line through the first of those tables is about 7 µs, and 35 to 40 µs for each message. The call that sends takes 16 of them, and the one that receives 5. The rest is wake-ups, small batches and cold caches, and perhaps that 32 busy processors share 16 cores.
Nine port lanes, nine owners and three memory nodes have 108 connections, and the compute nodes send one message for every five commands. The C++ client has one stage fewer, and four times the window.

The lease threads are 6% of the CPU with a third of the lanes, and less with all. About 2% of the commands wait for clocks on one machine and 7% at full size, mostly on the load's hot keys.

**900,000 needs messages that cost a third as much.** Between the processes of one machine that takes shared memory. It would be a second transport, which no cluster of separate machines uses, so it was not built.

## Frames that chance had split

A flow's call could be shed unless the flow had less than half of an equal share in flight. With a call or two in each flow, that only asked whether it had any, and [the two kinds took separate frames](redis-peak.md#proxies-at-full-size-again). The call itself now counts, so no flow is spared until the mean is over two.

| A proxy | Calls in a frame, before and after |
| --- | --- |
| One lane, with 21 owners, in three pairs | 2.5 → 2.9; 2.8 → 3.1; 2.7 → 3.1 |
| At full size, in runs on different machines | 3.8 → 4.7 |

The pairs' CPU changed by −1%, +2% and +4%, which is within their noise. At full size a lane now makes about 70 frames a turn for 40 owners, so one for writes and one for lookups is all that is left.
The rest of a proxy's profile is flat. Apart from [two prefetches](dropped-prefetches.md), no function of Weir's had 3%.

## Other loads

These are pairs of clusters that ran at the same time on ten busy cores: 9e33778d, and a build with both changes and the other work of the same days. So they show only that nothing got slower.

| Load | Before → after, in three pairs |
| --- | --- |
| Deep pipelines: thousand writes/s | 87 → 95; 87 → 89; 86 → 89 |
| C++ client at 100,000/s: CPU-s per million | 14.0 → 14.7; 15.3 → 14.9; 14.1 → 13.3 |
| 2,000 connections without pipelining, at 8,000/s: the same | 144 → 147; 153 → 161; 161 → 152 |
| 1,000 writes/s: median, ms (two pairs) | 1.28 → 1.23; 1.25 → 1.26 |
| `redis-benchmark`, 50 connections: thousand `SET`s a second | 14.8 → 15.3; 16.1 → 16.4; 16.9 → 15.8 |
| The same with 16 in a pipeline | 119 → 120; 124 → 122; 125 → 123 |

In one run of `benchmarks/peers.py` on those cores, Valkey peaked at 257,000 writes/s and held 192,000. Weir peaked at 278,000 and held 69,000: at 104,000 and 139,000 its lookups' p99 was 22.5 ms. Compilers shared the cores, so that says little about an idle machine.
