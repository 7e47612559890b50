# What the fixes cost together

Each bug's file has its own cost. This one compares whole builds.

**Method.** The ledger's closed loop on a million keys for 15 s, against a local cluster on one 32-core machine. The two builds ran in turn, three times each. The host was noisy.

| | 9efa86a, before the fixes | 19b066aa, which is 0.3.0 and two small fixes |
| --- | --- | --- |
| Thousand writes a second | 423, 527, 218 | 527, 466, 227 |
| The nodes' CPU seconds for a million | 13.3, 11.1, 20.7 | 11.5, 12.6, 21.2 |

No difference shows, but these runs could not have shown one of under a quarter.

0.4.0 is not yet timed in this way. Its writes [wait for the third copy](bug-two-disks-that-go-back-lose-writes.md#cost), so it is slower.
