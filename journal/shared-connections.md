# One connection for all lanes of two nodes

## The problem

Every lane had a connection to every other, so packets grew with the square of the lanes. On separate machines, two lanes missed 41% of the writes where one missed 5.5% to 12%.
Without TLS, nothing but TCP's 16 bits checked the bytes.

## Options

| Option | Verdict |
| --- | --- |
| Lanes share the socket under a mutex, and the last to end its turn sends | On paper: no hop, but turns must be aligned, and a lane that hangs with the mutex stops all. |
| The first lane carries the others' traffic | On paper: its long turns, or its hang, stop the others. |
| **A network loop for every four lanes, and none for a lone lane** | Built, for compute nodes and proxies. It reads at the start of a period and sends in the middle, so a request and its verbs fit in one. |
| The same on memory nodes | Not needed: any lane serves any range, so a whole connection goes to the lane that has fewest. Lanes beyond the number of compute nodes then stand idle. |
| One connection for verbs and calls together | On paper: two threads serve them, so one would pay a hop, and appends would queue behind large replies. |
| Both nodes' calls on one connection | Not built. It would halve the packets that only forward, but two nodes that dial at once need a way to move streams. |
| All C++ clients of a process share connections | Not built. It needs a hidden thread, and a hop. |

[The design](wire-of-0.2.md) had two lane numbers in the header. The [bundle](../docs/formats/bundles.md) has a stream's number instead, since a caller must be able to give up one stream and begin another.
Bundles are cut at 16 KiB wherever that falls, so that a large value holds up no other stream.

Three things that separate connections gave for free had to be rebuilt:

- The spare that gets round a lost packet names another connection.
- Redialling escaped TCP's back-off. Now a connection takes no new streams once one is given up after 50 ms of silence.
- A stopping node refused connections, which left a write in no doubt. Now it refuses new streams too.

## Measured

`benchmarks/lanes.py --dir /dev/shm --pool-size 4GiB --warm-up 3s --duration 2`, with three nodes of each kind on an idle machine of 32 cores. Each cell is one short run,
before and after this change alone. Packets are those of the whole machine, Redis clients' and bare ACKs included. The host was short of CPU in the closed loops, and in the later runs at 600,000 and 250,000.

| Load | Lanes | Thousand packets/s | Compute CPU-s per million | Median write, ms | Thousand writes/s, if not as offered |
| --- | --- | --- | --- | --- | --- |
| C++, 300,000 | 1 | 49, 48 | 2.5, 2.8 | 4.5, 4.7 | |
| | 2 | 86, 55 | 3.3, 4.7 | 4.3, 5.8 | |
| | 4 | 276, 50 | 7.8, 5.4 | 3.1, 6.5 | |
| C++, 600,000 | 1 | 65, 62 | 2.3, 2.7 | 5.8, 9.3 | 578, 560 |
| | 2 | 109, 68 | 2.6, 3.7 | 4.6, 7.6 | |
| | 4 | 184, 64 | 3.4, 4.7 | 4.6, 7.9 | |
| RESP, 100,000 | 1 | 113, 114 | 11.1, 11.3 | 5.6, 5.6 | |
| | 2 | 214, 103 | 17.8, 22.4 | 5.2, 8.4 | |
| | 4 | 435, 90 | 33.1, 31.9 | 5.3, 10.0 | |
| RESP, 250,000 | 1 | 83, 82 | 6.8, 6.4 | 79, 49 | 222, 246 |
| | 2 | 186, 88 | 9.9, 12.1 | 7.4, 13.8 | |
| | 4 | 434, 81 | 17.0, 18.9 | 6.7, 15.2 | |
| C++, closed loop | 1 | 91, 78 | 2.6, 2.8 | 5.1, 5.8 | 560, 529 |
| | 2 | 297, 157 | 3.2, 4.6 | 3.5, 4.5 | 835, 701 |
| | 4 | 568, 137 | 4.2, 5.7 | 3.5, 4.9 | 898, 633 |
| RESP, closed loop | 1 | 82, 85 | 7.1, 7.1 | 13.8, 13.8 | 218, 216 |
| | 2 | 184, 177 | 8.9, 11.7 | 9.4, 8.9 | 328, 349 |
| | 4 | 459, 168 | 13.6, 16.8 | 7.6, 8.2 | 412, 375 |

At a given rate, packets no longer follow the lanes. That has a price where packets are cheap, as on loopback: with several lanes a write waits 1 to 8 ms longer, compute nodes mostly use more CPU, and
the C++ client's closed loop, whose rate follows its wait, loses 16% to 30%. The cause of the CPU was not traced. The gain is for networks that limit packets, and has not been measured on one.

## The default

A second lane raises the peak by a third to three fifths, for 1 to 3 ms and about the same packets. Four lanes gave little or nothing more, and longer waits. So a compute node has one lane, and two from eight CPUs.
[Later work](cost-of-a-lane.md#the-network-loop) changed that default, and kept sharing for wide clusters only. The network loops then [lost their threads](lanes-in-phase.md).

## A wrong guess

A relay pauses its lane's end while much is unsent, and waits to hear that it has drained. The first version said so only if output had outlasted a turn, so output that left all at once stalled the stream for good.
The test of a lane that does not read found it.
