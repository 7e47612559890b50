# What the fixes cost together

Each bug's file has its own cost. This one compares whole builds.

**Method.** The ledger's closed loop on a million keys for 15 s, against a local cluster on one 32-core machine. The two builds ran in turn, three times each. The host was noisy.

| | 9efa86a, before the fixes | 19b066aa, which is 0.3.0 and two small fixes |
| --- | --- | --- |
| Thousand writes a second | 423, 527, 218 | 527, 466, 227 |
| The nodes' CPU seconds for a million | 13.3, 11.1, 20.7 | 11.5, 12.6, 21.2 |

No difference shows, but these runs could not have shown one of under a quarter.

A later comparison ran in the same way on a quiet host.

| | 9efa86a, before the fixes | fa066861, which is 0.4.1 but for a few small fixes |
| --- | --- | --- |
| Thousand writes a second | 788, 828, 837 | 695, 741, 717 |
| The median write, in ms | 4.9, 4.7, 4.6 | 5.6, 5.2, 5.4 |
| Its 99th percentile | 10.1, 8.9, 9.0 | 11.3, 12.9, 10.9 |
| The worst | 37, 24, 26 | 31, 40, 33 |
| The nodes' CPU seconds for a million | 9.9, 8.6, 8.7 | 10.1, 9.4, 9.6 |

So the fixes cost about 13% of the peak, and a tenth more CPU. The likely cause is that writes [wait for the third copy](bugs/two-disks-that-go-back-lose-writes.md#cost). This load uses the C++ client, so it leaves out what the Redis ports pay for the fence.

## 0.5.0 against 0.4.1

The fixes before 0.4.1 had cost a third of the Redis path's peak, and nobody saw it, because only the C++ client was timed. `benchmarks/headline.py` now times both.
It ran with `--keys 3000000 --seconds 6` on a quiet 32-core machine, each build in turn. 31566ddf has the new rules for late writes, histories, old disks and clocks, without their later corrections.

| | f42caaea, which is 0.4.1 | 31566ddf |
| --- | --- | --- |
| C++ client: peak, thousand writes/s | 1,132, 1,198, 1,142 | 1,148, 1,165, 1,100 |
| Its CPU seconds for a million | 8.5, 8.0, 8.4 | 8.2, 8.2, 8.4 |
| At 700,000/s: median write, ms | 5.0, 5.0, 5.0 | 4.9, 5.0, 5.0 |
| Its worst | 30, 18, 15 | 17, 19, 20 |
| Redis protocol: peak | 339, 328, 311 | 336, 329, 341 |
| Its CPU seconds for a million | 22.6, 22.4, 24.6 | 22.6, 23.1, 22.0 |
| At 200,000/s: median write, ms | 7.0, 6.9, 7.0 | 6.7, 6.8, 6.6 |
| Its worst | 19, 19, 20 | 18, 20, 19 |
| Its CPU seconds for a million | 33.0, 32.5, 32.4 | 31.7, 31.6, 31.6 |

The peaks do not differ by more than the runs do. The steady Redis load takes about 3% less CPU and time, probably since requests now wait for a clock by key and not by group.
The lost third has not come back. The rules were not timed one by one.

The same comparison with all corrections did not bear those two readings out.

| | f42caaea | 251726b4 |
| --- | --- | --- |
| C++ client: peak | 1,143, 1,213, 1,127 | **1,045, 1,012, 1,086** |
| The same in seven more pairs | 1,197, 1,208, 1,170, 1,143, 1,169, 1,218, 1,260 | **1,076, 1,142, 1,143, 1,107, 1,112, 1,128, 1,149** |
| In those, CPU seconds for a million: compute nodes | 3.1 to 3.4 | **3.5 to 3.7** |
| Memory nodes | 4.7 to 4.9 | 4.7 to 4.8 |
| Redis protocol: peak | 328, 331, 317 | 319, 327, 333 |
| At 200,000/s: CPU seconds for a million | 32.9, 32.5, 32.7 | 34.5, 32.1, 33.5 |

So the C++ client's peak is 6% to 9% lower, and the Redis path's is unchanged. All of the loss is in the compute nodes, which take about a tenth more CPU.
The likely cause is that [every request now notes its key](late-writes.md) in a table of 2 MiB a lane, which is a cache miss. That was not profiled.

## After the request path was redesigned

`benchmarks/headline.py --keys 3000000 --seconds 6` ran 0.4.1 and e5c31975 in turn, on a machine of their own. Its host was short of CPU in the first pair.

| | 0.4.1 | e5c31975 |
| --- | --- | --- |
| C++ client: peak, thousand writes/s | 877, 1,113, 1,191 | 1,364, 1,596, 1,390 |
| Its CPU-seconds a million | 9.6, 7.9, 8.1 | 6.2, 5.8, 6.4 |
| Redis protocol: peak | 306, 327, 304 | 381, 427, 476 |
| Its CPU | 25.7, 24.2, 24.5 | 21.0, 19.8, 20.4 |
| Its median write at 200,000 a second, ms | 7.5, 6.8, 6.9 | **8.1, 7.7, 7.7** |

The Redis median is about a tenth longer, which is not traced. The ports now have lanes of their own, so a write crosses one more loop.
An earlier try with dc417ce9 met a host that kept the machine waiting for 190 to 400 CPU-seconds in five runs of six. It gave 739, 1,358 and 814 against 557, 558 and 832, and 196, 400 and 168 against 136, 163 and 203.
