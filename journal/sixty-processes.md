# What one machine can carry with 60 nodes

The aim was 300,000 writes/s and as many lookups on 3,000 ranges, with a compute node's failure under 50 ms. One 32-core
virtual machine does neither. Unless marked, these are single runs on a machine that ran nothing else, though its host did.
No run had a wrong answer.

## The rate

Each owner was placed on four memory nodes, the best case. Cores include the benchmark's.

| Writes/s | `--ack memory`: cores; p99, worst in ms | `--ack disk` |
| --- | --- | --- |
| 100,000 | 23; 15, 31 | 23; 22, 52 |
| 200,000 | 27; 70, 111 | 27; 134, 289 |
| 300,000 | 28; 604, 643 | 29; 621, 714 |

A range gets 100 writes a second at most, so nearly every record holds one write, and only a pair of nodes can make a batch.
Most of the cost is then in sends and wake-ups: at 25,000 writes/s under `--ack disk` the nodes already use 18 cores.
With each owner on nearly all memory nodes, 300,000 offered gave 277,000, and 63,000 refusals.

Pacing began only at 20,000 requests a second for a lane, which twenty lanes reach when the machine is already full. So the
spacing became a flag, and a large local cluster uses 1 ms. At 300,000 writes/s beside compilers, the nodes and the benchmark
took 23.9 cores at 500 µs, 19.4 at a fixed 1 ms and 18.7 at 2 ms. On the quiet machine the gain was smaller: 28.2 at 500 µs, 28.1 at 1 ms
and 26.1 at 2 ms, with median writes of 19, 7 and 9 ms. Pacing the memory nodes' loops as well saved nothing.

## The fail-over

The worst write in ms of each trial, kills and freezes in turn, with 150 to 158 ranges handed over.

| Writes/s | Placement at the start | Variant | Trials |
| --- | --- | --- | --- |
| 50,000 | 80 pairs of nodes | | 30, 43, 52, 42, 44, 46 |
| 50,000 | 80 | Pacing from a fifth of the rate | 46, 51, 49, 50, 53, 43 |
| 50,000 | 80 | That, and a scheduler slice of 300 µs for event loops | 31, 42, 42, 39, 40, 43 |
| 100,000 | 80 | Pacing from a fifth of the rate | 66, 41, 66, 58, 51, 72 |
| 100,000 | 80 | That, with 2 ms | 42, 60, 53, 62, 78, 83 |
| 25,000, `--ack disk` | 80 | Pacing from a fifth of the rate | 55, 46, 50, 62, 49, 56 |
| 50,000 | The planner's, 210 | `benchmarks/scale.py --ack memory --rate 50000 --keys 300000`; the host was busy | Medians 69 and 63, worst 100; 9 of 10 over 50 |
| 150,000 | The planner's, 203 | | 108 to 237 |
| 300,000 | The planner's, 194 | Overloaded without any fault | 236 to 988 |

In the first row, successors began after 11 to 20 ms, the median range was served at 18 to 25 ms and the last at 20 to 36, and
the worst write ended 8 to 16 ms after that. A kill is hardly quicker than a freeze, since the connections close only once
the process's memory is gone. Fences already leave in one send for each pair of nodes.

Neither variant was kept: each is one run, and the host's load differed between them. The slice (`sched_setattr`) looks the
most promising. Not tried: saving the take-over's `Sync` round trip when a replica's log is the adopted one, and sending
clients to the successor before it serves.

A fail-over spreads 150 ranges over 19 nodes, which then talk to more memory nodes. Trials a few seconds apart outran the
planner's gathering, and ended at 350 to 555 pairs, so each trial made the next one's cluster dearer.
