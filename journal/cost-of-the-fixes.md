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
