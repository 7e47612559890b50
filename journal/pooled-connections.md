# Pooled Redis connections

## The problem

On separate machines a pipelined command [took 31 ms](standbys-on-separate-machines.md) where the C++ client's took 13, and 10,000 connections carried only 10,500 writes a second.
On one machine, 600 connections of 16 commands could not carry 100,000 writes a second, which eight deep ones carried at half the CPU.

Most of the time was the kernel's. A request and its reply on a loopback socket that has left the cache cost each side about 13 µs on these virtual machines, and a command in a long batch costs the proxy 2.
So what counts is commands for each packet.

## The generator

It dealt reads out in turn and writes by their key's hash. With hundreds of connections nearly every command had a packet of its own, and waited for its one connection while others were idle.
A hot key's writes were held to 16 for each round trip, and fell behind without end. No application with a pool behaves so.

| Change | Effect |
| --- | --- |
| A batch goes to the next connection with room. A write follows one of its key that is in flight, as the checker needs their order. | On 32 idle cores, one proxy carried 180,000 writes a second over 1,500 connections. Before, waits reached 4.8 s. With 300,000 keys it gained almost nothing, since nearly every status update was a follower. |
| Status updates prefer keys that are at rest | On 20 + 40 machines the first change alone left under four commands in a packet, and the load machines short of CPU. This one was measured only together with the gathering below. |
| As many hot keys as their share needs, at waits of up to 200 ms | I first allowed for 50 ms. Three of ten load machines then had writes that waited for up to 18 s. |

This is an easier load than the old one, so figures with `--pipeline` from before and after cannot be compared. `--batch 1` still sends each command alone.

## The proxy

**Replies left in pieces.** Eight commands go to eight owners, and each longer run of answers at the front made a packet: 2.7 on average, by arithmetic. A paced loop now holds the replies to up to 64 commands that arrived together
until the last is there, or they are 30 ms old. Their client awaits them all anyway. An idle loop holds nothing.

One run each at 60,000 writes a second, with verbs delayed by 15 ms, on five busy cores:

| | CPU-s per million: proxy, generator | Median, ms |
| --- | --- | --- |
| Batches of 8 | 6.9, 5.0 | 25.4 |
| With gathering, and status updates at rest | 5.5, 4.1 | 23.1 |
| The same with batches of 16 | 4.7, 3.2 | 22.5, but the p99 rose from 47 to 80 |

**A pool starved large commands.** A connection with little in flight never waits for the lane's room, but its load counted. So 600 of them filled the lane's 4 MiB, and each large command waited 10 ms or more for the one before it.
A connection's first read counts as large. Now the first 16 KiB of each connection are not counted.

**The lane's bound ignored distance.** It allowed 7,000 small commands, which is 350,000 a second at 20 ms. It now grows with the quickest write, but only for small commands, since large ones would queue on the link.

## Ten thousand connections

Nothing but the cost of packets was found. A command took 19 µs on each side, 71% to 77% of it in the kernel, so one lane and one generator thread end at 20,000 writes a second.
With 12 of each on 32 idle cores, the last two seconds of one run carried 229,000 and 236,000. That is 32% of the peak through proxies and 41% of the direct one, where the aim was half.

## Wrong guesses

- I suspected BBR's pacing, since it takes a delayed acknowledgement for a round trip of 13 ms. Reno gave the same waits.
- I expected the front end to be why RESP took twice the C++ client's CPU. But those runs had different windows and key counts. With the same ones (18 ranges, 3 million keys, 4,096 a thread; one run of 4 s each on 32 idle cores):

  | | Writes a second | CPU-s per million | Compute, memory, proxies |
  | --- | --- | --- | --- |
  | C++ client | 885,000 | 10.3 | 3.5, 6.8 |
  | RESP to any compute node | 541,000 and 566,000 | 14.4 | 7.9, 6.5 |
  | Six proxies of one lane, and compute nodes of two instead of three | 734,000 | 11.8 | 3.3, 4.9, 3.6 |

  About 0.9 of the first row was the first touch of the pools, which flatters the ratios. Without it they are 1.5 and 1.25.
- The front end's own code is under a third of a proxy's time, nearly all in scattered cache misses. Keeping `+OK` as a code instead of in a buffer, with two smaller changes, saved 4% of two proxies that ran side by side.

## One proxy at a load machine's rate

One run of 4 s each, at 180,000 writes a second with verbs delayed by 5 ms, on 32 cores whose host was busy. The proxy had two lanes.

| | Median, p99, ms | Late | Cores: proxy, generator |
| --- | --- | --- | --- |
| C++ client | 8.7, 10 | 0 | 0, 0.8 |
| 1,500 pooled connections | 15.5, 80 | 4.6% | 1.9, 1.5 |
| 16 deep pipelines | 12.3, 94 | 5.7% | 1.4, 0.5 |

The pool kept the lanes 94% busy, so it needs three. I did not trace the late writes of the deep pipelines.

## Beside the peers

`benchmarks/peers.py --seconds 5`, one run each. The machine's cores waited about 100 s for the host's during each row, so only the peaks say much. The deep closed loop made Weir refuse about a quarter of its writes.

| Writes a second | Kvrocks' peak; a rate that it held | Weir's peak through RESP | Weir at twice Kvrocks' peak |
| --- | --- | --- | --- |
| On the disk | 272,000; 136,000 | 314,000 | Not carried |
| On tmpfs | 219,000; 109,000 | 565,000 | Carried, but not held: 3,585 failed, and the worst took 243 ms |

On the disk Valkey's peak was 539,000, and that of Kvrocks with a synced replica 64,000.
