# 0.2 against 0.1.3 on one machine

The work towards 0.2 changed many paths at once, so commit 653c85d was timed as a whole against release 0.1.3 (f0e975b).
The tables call that commit 0.2. Later commits were not timed.

On one machine, 0.2 is 12% faster through RESP, and under overload it refuses work where 0.1.3 delayed it. It is not clearly
cheaper, and at a steady rate on a disk its waits are no better. No answer was wrong in any of the 24 runs.

## Method

The machine was an otherwise idle virtual one, with 32 AMD EPYC cores and 128 GiB, on a shared host. Cases A and B ran on one such
machine, and C and D on another. Each commit was built with `scripts/build` and driven by its own `weir bench`, so the client and the
generator differ as well as the nodes. The commits took turns, 0.1.3 first, three times each, with no warm-up. Every run is listed, and each had a fresh cluster:

```sh
build/weir local up --dir DIR --compute 3 --memory 3 --pool-size 6GiB
build/weir bench --dir DIR --json FLAGS
build/weir local down --dir DIR
```

| Case | `DIR` is on | Lanes of a compute node | `FLAGS` |
| --- | --- | --- | --- |
| A | tmpfs | 3, the default | `--closed-loop --window 4096 --keys 12000000 --settle 3s --duration 15s` |
| B | ext4, one virtual disk for all nodes | 3 | `--rate 300000 --keys 10000000 --settle 10s --duration 20s` |
| C | tmpfs | 2, by `--compute-lanes 2` | As in A |
| D | tmpfs | 3 | `--interface resp --closed-loop --keys 3000000 --settle 3s --duration 15s` |

CPU is in seconds for a million successful SETs and lookups. The waits and the counts of refused and late operations are those of SETs.
A late SET succeeded after more than 50 ms, and the worst wait covers only successes. A p99 of "failed" means that over 1% failed.
A missed delete was late or failed; a failed one is tried again, and can count again. "Disk" is the bytes written by all copies for each user byte.
No SET ended unknown or went unissued, and no scan failed.

## Runs

### A: closed loop in memory

| Version | Writes/s | Nodes' CPU | Of it, compute | Of it, memory | Generator's CPU | Median, ms | p99, ms | Worst, ms | Refused | Late | Failed lookups | Missed deletes | Disk |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0.1.3 | 985,954 | 9.73 | 3.15 | 6.58 | 3.07 | 5.6 | 149 | 1,212 | 14,466 | 459,955 | 0 | 25,284 | 5.00 |
| 0.1.3 | 1,001,339 | 9.31 | 3.14 | 6.17 | 3.08 | 5.4 | 99 | 1,132 | 18,842 | 315,214 | 0 | 32,900 | 5.15 |
| 0.1.3 | 972,917 | 9.62 | 3.36 | 6.27 | 3.19 | 4.6 | 14 | 641 | 0 | 24,123 | 0 | 5,334 | 5.13 |
| 0.2 | 925,632 | 9.74 | 3.92 | 5.82 | 2.83 | 12.1 | failed | 58 | 843,839 | 1,713 | 842,173 | 2,514,309 | 5.91 |
| 0.2 | 1,026,239 | 9.13 | 3.75 | 5.38 | 2.63 | 11.3 | failed | 132 | 488,669 | 1,989 | 487,607 | 1,176,039 | 5.64 |
| 0.2 | 1,073,661 | 8.69 | 3.57 | 5.12 | 2.50 | 10.8 | failed | 36 | 367,544 | 0 | 369,517 | 1,137,978 | 5.64 |

### B: 300,000 writes a second on a disk

| Version | Writes/s | Nodes' CPU | Of it, compute | Of it, memory | Generator's CPU | Median, ms | p99, ms | Worst, ms | Refused | Late | Failed lookups | Missed deletes | Disk |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0.1.3 | 298,099 | 9.33 | 3.20 | 6.13 | 1.63 | 6.5 | 153 | 191 | 35,998 | 156,394 | 0 | 103,379 | 5.46 |
| 0.1.3 | 299,938 | 10.11 | 3.40 | 6.70 | 1.69 | 6.6 | 39 | 62 | 0 | 5,911 | 0 | 2,947 | 5.64 |
| 0.1.3 | 299,930 | 10.36 | 3.38 | 6.98 | 1.69 | 6.4 | 44 | 96 | 0 | 39,705 | 0 | 19,894 | 6.77 |
| 0.2 | 299,886 | 9.87 | 4.57 | 5.30 | 1.64 | 8.0 | 40 | 64 | 0 | 11,289 | 0 | 5,768 | 5.25 |
| 0.2 | 299,877 | 10.07 | 4.66 | 5.41 | 1.69 | 8.1 | 50 | 97 | 0 | 59,216 | 0 | 29,540 | 5.22 |
| 0.2 | 299,884 | 10.10 | 4.71 | 5.38 | 1.74 | 8.1 | 63 | 185 | 0 | 99,887 | 0 | 49,828 | 5.27 |

### C: closed loop in memory, with two lanes

| Version | Writes/s | Nodes' CPU | Of it, compute | Of it, memory | Generator's CPU | Median, ms | p99, ms | Worst, ms | Refused | Late | Failed lookups | Missed deletes | Disk |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0.1.3 | 960,903 | 9.07 | 2.68 | 6.39 | 2.80 | 6.9 | 106 | 1,114 | 3,326 | 276,627 | 0 | 46,086 | 5.28 |
| 0.1.3 | 977,539 | 8.09 | 2.54 | 5.55 | 2.68 | 6.4 | 141 | 1,220 | 20,366 | 741,179 | 0 | 19,470 | 5.71 |
| 0.1.3 | 1,074,435 | 7.81 | 2.45 | 5.36 | 2.53 | 7.0 | 115 | 1,180 | 4,406 | 290,585 | 0 | 25,381 | 5.40 |
| 0.2 | 1,073,773 | 8.25 | 3.33 | 4.92 | 2.48 | 9.8 | 37 | 58 | 0 | 6,630 | 0 | 3,420 | 5.58 |
| 0.2 | 1,091,523 | 8.11 | 3.28 | 4.83 | 2.55 | 8.8 | failed | 45 | 505,465 | 0 | 503,574 | 1,198,127 | 5.54 |
| 0.2 | 1,099,475 | 8.29 | 3.28 | 5.01 | 2.64 | 9.8 | failed | 37 | 1,100,235 | 0 | 1,101,967 | 2,915,427 | 5.67 |

### D: closed loop through RESP

| Version | Writes/s | Nodes' CPU | Of it, compute | Of it, memory | Generator's CPU | Median, ms | p99, ms | Worst, ms | Refused | Late | Failed lookups | Missed deletes | Disk |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0.1.3 | 415,707 | 19.91 | 9.68 | 10.23 | 2.06 | 7.5 | 13 | 39 | 0 | 0 | 0 | 0 | 7.92 |
| 0.1.3 | 432,669 | 18.76 | 9.25 | 9.51 | 2.00 | 7.3 | 12 | 38 | 0 | 0 | 0 | 0 | 7.66 |
| 0.1.3 | 429,254 | 19.12 | 9.41 | 9.71 | 2.04 | 7.3 | 12 | 34 | 0 | 0 | 0 | 0 | 7.48 |
| 0.2 | 485,677 | 18.50 | 10.81 | 7.70 | 1.84 | 6.2 | 13 | 47 | 0 | 0 | 0 | 0 | 7.99 |
| 0.2 | 481,943 | 18.80 | 11.01 | 7.79 | 1.87 | 6.2 | 13 | 56 | 0 | 63 | 0 | 28 | 7.87 |
| 0.2 | 482,420 | 18.59 | 10.90 | 7.69 | 1.88 | 6.3 | 12 | 43 | 0 | 0 | 0 | 0 | 8.10 |

During 0.2's first round of A and B, the machine's cores waited 17 s in all for the host's. In every other round they waited under 6 s.

## What the runs show

- **The peak is clearly higher only through RESP**, where the median rises from 429,000 to 482,000 writes a second. Through the C++ client it
  rises by 4% with three lanes and by 12% with two, but the versions' ranges overlap in A and touch in C.
- **Overload ends in refusals.** In A and C the worst successful write falls from 641 to 1,220 ms to between 36 and 132 ms, and few writes are late.
  But five of 0.2's six runs refuse 2% to 6% of the SETs, and fail as many lookups. 0.1.3 refused at most 0.14% of the SETs, and failed no lookup.
  The median write also waits longer: twice as long in A.
- **Neither version holds 300,000 writes a second on this disk.** The late counts vary too much to rank the versions. The median write is slower in
  every run of 0.2, at about 8.1 ms against 6.5.
- **The compute nodes spend what the memory nodes save.** By the medians, the memory nodes' CPU falls by 11% to 21%, and the compute nodes' rises by
  16% to 38%, most in B. The sum moves by between -5% and +2%. These runs do not say which change costs the compute nodes more.
- **Bytes written fall by 7% in B**, and rise by 3% to 10% in the closed loops.

Runs of 15 to 20 s do not reach a steady state of merges. The settling also ended sooner for 0.2 in most runs of A and C, so the versions may have started with different debts.
No node stalled or failed on purpose, and no traffic crossed a network, so these runs say nothing of fail-overs or of wide clusters.
