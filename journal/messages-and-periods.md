# Messages, and the length of a period

## The problem

Messages and wake-ups were a quarter of all CPU. After requests moved into batches they were about a fifth, on 3 + 3 nodes at their peak: sends 9.6%, reads 4.2%, polls and sleeps 4.3%, and futexes 2%.
On 20 + 40 machines they also cost time. A period there lasts 4.4 to 5 ms, against 2 in the wire model, and a write waits for it twice.

`weir_loop_*` and the waits of `weir_net_*` were added to see this. They count for each socket call, and never for each request.

## A longer period under load

3 + 3 nodes of one lane ran at 400,000 writes/s on eleven cores of a busy machine. Each figure is one run of 3 s.

| Period of a lane | CPU-s per million: compute, memory | Median write, ms |
| --- | --- | --- |
| As the pacer chooses, 2 ms or nearly | 1.95, 4.40; 1.87, 4.13 | 6.9; 6.9 |
| 4 ms, with two polls | 1.89, 4.10; 1.91, 4.81 | 8.3; 6.2 |
| 4 ms, with one poll | 1.73, 3.91 | 9.4 |
| 2 ms, and 1 ms on the memory nodes | 1.72, 4.05 | 8.3 |

The best saves 9% for 2.5 ms. Before batches a 4 ms period had saved 13%, and doubled the wait through a proxy. At this rate a replica's batch often passes 64 KiB, which is sent without waiting, so a longer period saves less than it seems to.
A cadence on memory nodes saves about 6%, much of it in the senders, which no longer wake them. But it adds over a millisecond, and at full size a memory node uses only 0.7 of its four cores.

**Neither was adopted.** The main job misses by its waits, and not by its CPU.

## A shorter period at full size

In one run on 20 + 40 machines, every second compute node had its period capped at 3 ms. These are the nodes that carried a full load.

| Period | Nodes | Sends/s | Thousand packets/s out | Mean wait inside the owner, ms: write; lookup |
| --- | --- | --- | --- | --- |
| 3.7 to 5.0 ms | 7 | 10,200 to 11,400 | 16.5 to 18.4 | 11.1 to 15.9, mean 13.8; 9.1 to 12.2, mean 10.6 |
| 3.0 ms | 6 | 15,400 to 16,800 | 20.9 to 24.1 | 9.7 to 22.8, mean 15.5; 6.3 to 16.9, mean 11.5 |

The shorter period should have taken about 1 ms off those waits, and it does take 0.7 ms off the wait in front of the owner. So what it saves, the further packets seem to give back in the tunnel, though machines differ by more than that.
The run's median was 22.8 ms against 25.2 in the one before, with a fifth fewer ranges. The allowance stays at 100 µs for a send.

## Where the packets go

A loaded compute node sent 17,300 packets a second, and the wire model 12,800.

| Packets a second | To |
| --- | --- |
| 4,900 | Twenty clients, and standbys |
| 2,400 | About eleven memory nodes, for verbs |
| 3,000 | Those and others, for calls |
| 2,300 | All forty, for the lease |
| 4,700 | Bare acknowledgments, and the second halves of sends of over 60 KB |

The wire model writes to six memory nodes. So **the number of replica sets on a node is the largest lever,** and the lease is the next.

| Option | Verdict |
| --- | --- |
| One message a period for verbs and lookups together | On paper. It would take 10 of 45 sockets away, or 6 of 36 with two replica sets: about 1 ms of a write's 23. A memory node serves the two on separate threads, so lookups would be handed over both ways, and their replies held for the disk's. It needs a new kind of stream, beside the old one for upgrades. |
| Other periods for verbs than for replies | On paper. For a given number of sends, a write's two waits are least if each kind's period follows the root of its number of sockets. That saves 0.4 ms. |
| Sends in phase with the peer's | On paper. A hop there takes 3 to 4 ms and varies by as much, so no phase survives it. |
| Fewer bare acknowledgments | On paper. Linux sends one when a read empties a socket that has had two small packets since its last send. That was 22% of the packets to clients, whose tick is shorter than the period. Peeking, and dropping the bytes after the send, would avoid it. A period of 3 ms does too. |
| Another congestion control than BBR | Not tried again. In 438 looks at a loaded node's sockets, two had bytes that the kernel was holding back. |

## Two bursts

A period's 45 sends left in one burst, of about 750 KB. If the tunnel is busy for over half the time, it needs over 2 ms to pass that on, and a write waits behind the burst twice. That is an estimate; the tunnel was not measured.

So a period of over 2 ms now has two steps. Calls and verbs leave with the first, and replies with the second. The packets stay as many. It is also simpler, as every poll begins a step.

| On [the rig](lanes-in-phase.md#the-rig), at 90,000 writes/s | One burst | Two |
| --- | --- | --- |
| A crew of two: median write, ms | 10.2, 11.4 | 10.2, 9.8 |
| Its CPU-s per million | 5.4, 5.1 | 4.5, 4.4 |
| One lane: median write, ms | 9.8 | 9.8 |
| Its CPU-s per million | 3.3 | 3.6 |

The rig has no tunnel, so it shows only that this does no harm. **None of the runs at full size above had it.**

## Copies

Copies were 7.6% of a saturated lane, and 11% of a crew's. The largest two were a record's way into its batch of verbs, and from there into the stream. Batches are now cut at 48 KiB instead of 256, so that the first buffer stays in the cache.
That can save at most 1.5% of a lane, which is under the noise, and was not measured. Sharing one record among the three streams would save about 5% of a lane, or under 2% of all nodes. It needs buffers with several owners, and was not built.
