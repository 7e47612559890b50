# Sharing the disk between the journal and the rest

## The problem

The first full run (300,000 writes/s and as many lookups, 20 million keys, `--ack disk`, three memory nodes
on one disk) had writes waiting over a second while lookups were fine. The device's counters, sampled four
times a second, showed why. It has two moods: 0.1 to 0.3 ms a write at up to 1.2 GB/s, and, for ten seconds
to a minute at a time, 5 to 20 ms a write at about 500 MB/s.

That is the virtual disk, not Weir. `fio` alone (1 MiB direct writes, one at a time) gave 3.4 GB/s for
2 GiB early on. Later, over 35 s, it gave 1.0 to 1.6 GB/s for 13 s and then 170 to 580 MB/s. It looks like
a write cache in the host that fills, but that is a guess.

At this rate the three journals alone write about 400 MB/s, and flushes and merges bring it to 660.

## What was tried

"Shared" runs were on a machine that other work was using. "Alone" runs were on a second machine of the
same kind that ran nothing else, the two sides alternating. Its disk had the same moods.

### Removing files in steps (4156ad0): kept

The file system is mounted with `discard`. Beside a loop of 64 KiB synced writes, shared:

| Removing 64 MiB files | Median write, ms | Worst, ms |
| --- | --- | --- |
| At once (three runs) | 12.7, 9.1, 8.4 | 26, 36, 13 |
| Truncating by 8 MiB | 5.0 | 11 |
| By 4 MiB | 2.2 | 10 |
| By 2 MiB | 1.0 | 11 |

I thought this was the cause of the long stalls. It was only a small one.

### Holding flushes and merges at a gate (b80d534): kept

Before, only merges slowed for the journal, by at most four times. Now each step of either waits for a
journal commit, and pauses if that took over 4 ms. The other side is 4156ad0, or this code with the gate open.

| | Without: writes missed, worst | With |
| --- | --- | --- |
| Alone, 70 s, three runs | 34%, 3.5 s; 37%, 2.9 s; 55%, 5.3 s | 25%, 2.4 s; 66%, 4.9 s; 73%, 5.2 s |
| Quiet first machine, 3 min, one run | 46%, 4.8 s | 2.4%, 0.23 s |

The two rows disagree. In the first, the disk seems often to have fallen below what the journals alone need,
and then no order helps: the gate only postpones flushes until the pool is three quarters full. In the second
the slow mood gave about 420 MB/s, and the gate held most such seconds at 30 to 50 ms, where they were 1 to
4 s without it. It stays for that case, on thin evidence. Its price is that the journal outgrows its size and
merge debt builds up (5.4 GiB at the end of that run).

### A shorter journal (29aacd8): dropped

The guess was that a 1 GiB lap would be rewritten while still in the host's cache. Alone, 45 s, three runs:

| Journal | Writes missed | Worst write, s | Disk bytes per user byte |
| --- | --- | --- | --- |
| 4 GiB | 1.4%, 57%, 56% | 0.2, 5.1, 0.75 | 6.6, 6.7, 6.1 |
| 1 GiB | 25%, 74%, 53% | 4.0, 4.7, 2.6 | 7.2, 7.1, 7.1 |

### Letting the journal skip, under `--ack memory`: kept

I expected `--ack memory` to be immune, and it was worse: 30% of writes missed over three minutes. The
journal's queue points into log segments. Once it lagged, it pinned the pool; pool pressure forced 2,639 small
flushes, which freed nothing and took more of the disk. The journal now releases each entry as it passes, and
skips those that a checkpoint already covers. The next run had 912 flushes and missed 3.0%, all in the first
seconds after the closed-loop load. One run each, and the disk's moods differed.

### Never freeing files, and wider spacing of turns: both dropped

Through RESP a connection's replies come in order, and a GET behind a SET of its key costs a second round trip, so one
slow commit delays every command, some of them twice. In bursts, discards took over half of the device's time, so I
guessed that they caused the slow commits. The other guess was a shortage of CPU. 300,000 writes/s on 64 connections,
25 s, no fault, alone, the variants in turn:

| Variant | Write p99, ms | Worst, ms | CPU-s per million operations |
| --- | --- | --- | --- |
| As it is | 64, 28, 30 | 153, 67, 83 | 28.4, 28.2, 27.9 |
| Removed files keep a link, so nothing is discarded | 87, 90, and one run with many refusals | 191, 207 | 27.6, 27.8 |
| Turns up to 1 ms apart, not 500 µs | 62, 40, 40 | 131, 126, 133 | 25.0, 23.5, 22.5 |
| Both | 210, and two runs with many refusals | 336 | 24.3 |

Neither helped the tail. The runs with refusals were not looked into; the kept files may have filled that disk. Each variant
is a one-line change, and has no commit. Wider spacing does save a sixth of the CPU.

## What is left

Fewer bytes. Values left in the journal would remove the flush's copy, a third of the total. Journalling on only
the two replicas that are needed for a commit would remove a third of the journal's, but then a slow disk costs a
pause. The 22 bytes of retry header on each write could be about 9. None of these is built.
