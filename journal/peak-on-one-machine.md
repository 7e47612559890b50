# What bounds the peak on one machine

## The question

3 + 3 nodes on 32 idle cores peaked at 1.4 to 1.6 million writes/s, and the aim is 2.4. Nobody had looked which thread is full.

All runs are on a virtual machine with Zen 3 processors, with files in memory, pools of 6 GiB and three million keys. Each is one closed loop of 5 s, and runs of one setting differ by about 5%.
Costs are nanoseconds for a SET with its lookup and half a delete, over all nodes.

## No thread is full. The machine is.

At 5e72831f:

| Lanes a node; the generator's threads and window | Thousand writes/s | Idle cores | Lanes; the busiest | Generator | Calls | Flushes and merges | Verbs | Journal |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1; 8 of 4,096 | 912 | 20.5 | 3,220; 98% | 3,290 | 2,060 | 2,190 | 760 | 620 |
| 2; 8 of 4,096 | 1,296 | 11.0 | 4,360; 97% | 4,070 | 2,510 | 2,850 | 1,010 | 700 |
| 3, the default; 8 of 4,096 | 1,411 | 5.2 | 5,080; 84% | 4,360 | 2,950 | 3,360 | 1,250 | 750 |
| The same, on nine ranges from the start | 1,526 | 5.8 | 4,830; 84% | 4,160 | 2,760 | 2,720 | 1,140 | 690 |
| 3; 8 of 8,192 | 1,642 | 4.4 | 4,610; 88% | 4,170 | 2,790 | 2,680 | 1,050 | 710 |
| 3; 4 of 8,192 | 1,477 | 9.6 | 4,340; 77% | 2,700, all full | 2,610 | 2,750 | 1,220 | 740 |

So three lanes are right, and the peak is the cores divided by the sum of all costs. A closed loop keeps about 27 cores busy, so **2.4 million need 11.2 µs for everything,** the generator's 3.5 too. The sum was 16.

## What was done

| Change | Gain by itself |
| --- | --- |
| [Copies that avoid `rep movsb`](string-instructions.md) | 7% of the peak, by the setting that it imitates |
| [Sorting in parts, lazy witnesses and smaller changes](flushes-and-sweeps-in-steady-state.md) | A sixth of the flushes' cost in long runs, and little in short ones |
| [Other compiler flags](build-flags.md#again-on-an-idle-machine) | None. Not adopted. |
| Turns of 4 ms on lanes | 4% less CPU, but a peak of 1,683, and an open loop at 1.8 million fell over a second behind. Not adopted. |

With them, and seven threads of 6,144:

| Thousand writes/s | CPU-s per million | Lanes | Generator | Calls | Flushes and merges | Verbs | Journal |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1,811 | 5.37 | 3,730 | 3,520 | 2,610 | 2,390 | 1,060 | 620 |
| 1,763 | 5.58 | 3,780 | 3,610 | 2,710 | 2,490 | 1,110 | 640 |

**Both aims are missed:** the sum is 14 µs, and the nodes take 5.4 CPU-seconds a million, not 4.

## Held rates

**None was held.** Each row is one run on three million keys. The last three are `benchmarks/held.py --acks disk --keys 3000000 --duration 60`, with the default pools of `weir local`, on another machine.
Its host kept the cores waiting for 39 to 141 CPU-seconds in each run, where the earlier ones had under 7. So they do not show what an undisturbed machine holds.

| Offered, writes/s | Files | Time, s | Write: median; worst, ms | Late | Refused | CPU-s per million | Disk bytes a byte and copy |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1,800,000, at 5e72831f; 1,189,000 were carried | In memory | 8 | 183; 951 | 12.5 million missed | 4.6 million | 7.3 | 2.09 |
| 1,800,000, on nine ranges from the start and seven threads | In memory | 10 | 10.4; 56 | 204 | None | 5.5 | 1.73 |
| 1,800,000, eight threads | In memory | 60 | 1,023; 1,483 | 77.9 million | 23.1 million | 6.3 | 1.50 |
| 1,600,000, eight threads | In memory | 60 | 10.6; 702 | 8.3 million | 527,375 | 5.2 | 1.46 |
| 600,000 | On its disk | 60 | 1,745; 6,032 | 16.6 million | 8.5 million | 10.0 | 1.63 |

1.8 million is the closed loop's peak, so it has no slack. An overload also raises the cost of each write, and none of the runs that fell behind at that rate caught up. [Later runs](falling-behind.md) traced that.
That disk took 591 MiB/s, which carries about 380,000 writes/s. A rate of 80% of that was not run.

Three runs of `benchmarks/headline.py --keys 3000000 --seconds 4` in turn, on an idle machine and with the same script for both, show all changes together:

| | 5e72831f | 1cc6ed38 |
| --- | --- | --- |
| C++ client: thousand writes/s; CPU-s per million | 1,502, 1,600, 1,551; 6.6, 6.0, 6.2 | 1,641, 1,709, 1,631; 5.8, 5.5, 5.7 |
| Redis protocol | 807, 832, 819; 12.9, 12.1, 12.5 | 864, 874, 859; 11.7, 11.8, 11.4 |

## What is left

| Part | Share of all busy samples | What would lower it |
| --- | --- | --- |
| The kernel's sockets and wake-ups | 19% | Fewer connections. Each of nine lanes has one to every thread of the generator, and two to every memory node. |
| The generator and the client library, without the kernel | 20% | Their own machine |
| Lanes, without the kernel | 17% | No function has over 0.9%. |
| Indexing and lookups | 16% | Likewise |
| Flushes and merges | 17% | One replica that flushes for all three, which leaves one readable copy |
| Copies and checksums of verbs and journals, and the journal's writes | 6% | |
| etcd | 2% | With three memory nodes there are no witnesses, so a third copy that waits for a core has marks left: 330 a second at 1.8 million, at over 1 ms of etcd's CPU each. In an overload that grows, to 8% on twelve cores. |

## Not built

| Option | Why not |
| --- | --- |
| The verb thread submits the journal's commit | On ext4 a sync is always finished by a worker of the kernel, which sleeps as often as the journal's thread does. On paper it saves one wake-up in five. |
| Verbs and calls on one loop and one connection | On paper it saves a seventh of a compute node's packets at full size, and 8% of a memory node's CPU. But appends would wait behind scans and indexing, and joining the two had doubled the p99 before. |
