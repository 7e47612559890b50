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

### Holding flushes and merges at a gate (b80d534): since replaced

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

## Tracing the slow commits

`--ack disk` still failed at 300,000 writes/s where `--ack memory` held 500,000. So I recorded the nodes' system calls and
the block layer's events (`perf record`), and listed all that was under way during each slow commit. Unless a section says
otherwise the runs have three one-lane memory nodes on seven cores, a million keys, no lookups, and values of 1,500 bytes,
so that 100,000 writes/s bring the bytes of 460,000 ordinary ones. Other work shared the machine and the disk.

The device serves its queue one request after another, and answers in batches. A commit needs three turns: the data, often the
inode, and the flush. Each turn waits for all that others have queued. What the commits waited for:

| Cause | Evidence | Remedy |
| --- | --- | --- |
| Discards, and writes to fresh space | 660 MB/s were discarded beside 1,000 written, at about the same cost a byte | Overwrite old files |
| The journal's own files | 12 to 23 were made each second, each with several syncs, sometimes by the writer. A journal over its size kept one spare, so it freed its files at each burst of trimming and then made them again. | Keep spares up to the recent peak, and two ahead. Now 2 to 4 are made. |
| A turn for each MiB | A journal that fell behind wrote one frame a call, and so got no larger share | One write a commit, up to 8 MiB |
| Small pages | A direct write of 1 MiB ran at 1.5 to 2.0 GB/s from small pages, and 2.6 to 2.9 from huge ones | The journal's buffer is in huge pages |
| The gate | It paused 100 to 180 times a second and left merges 90 to 130 MB/s or less, until the pool opened it altogether | Narrow before pausing |
| Other programs | The worst wait of one run, 24 ms, lay behind their buffered writes | None |

### Overwriting old files (71d75ca): kept

One thread writing 64 MiB files in a ring of 3 GiB, in MB/s for each of 24 seconds:

| | This disk | A second machine's, 8 s |
| --- | --- | --- |
| Remove the oldest and create one | 1,090 to 1,910, mostly 1,300 | 2,160 to 2,980 |
| Overwrite the oldest | 2,560 to 3,710, mostly 2,850 | 3,510 to 3,710 |

This is why never freeing files had not helped: it saved the discard, but still wrote to fresh space.

Sorted files vary in size, so each job says what it expects to write and takes the nearest spare. In a steady state 73% of the bytes
of sorted files overwrite a spare. Spares only fill the troughs under the recent peak, so they cost no peak space:
`benchmarks/churn.py` at 60,000 writes/s on three million keys stayed between 1.45 and 1.52 times the live bytes after its first 15 s.
Allowing 4% above the peak raised the reuse only to 75%, and was dropped. The same kind of pool was tried for the journal.
It saved the discards but not the syncs of making a file, so the journal keeps its own spares.

### A window instead of pauses (76e1dd9): kept

The old gate took any commit over 4 ms for its own fault. On machines whose syncs were slow anyway it starved the merges of an idle disk.
And it had two states, nearly shut and wide open, and opened only after pacing had begun. Now the delay sets how many steps run at once,
and one flush and one merge always may. Pauses remain for delays over 20 ms, until the pool or the debt nears pacing.

With disks slowed to 150 MiB/s that alone gained nothing: 110,000 ordinary writes/s held, as before, because one write of 1 MiB takes 7 ms there.
Cutting bulk writes to about 2 ms each raised it to between 150,000 and 170,000, which is 84 to 94% of the bandwidth. The size follows the quickest
recent write and not the delay, because on the fast disk writes of 128 KiB reach a third of the bandwidth, and cutting them under load would feed itself.

### Real-time disk priority for the journal: dropped

Beside a program that wrote 100 MB every two seconds, 3,491 and 1,614 writes were late without it, and 1,658 and 167 with it. It needs
a privilege and `mq-deadline`, and held neither run. It is a one-line change, and has no commit.

### Together

Runs of 20 s straight after the load. "After" also has the cheaper sweeps and other changes of the same day.

| Writes/s of 1,500 bytes | Before (44d18a0): refused, late, worst ms | After (2ebbfa1) |
| --- | --- | --- |
| 70,000 | 0, 0, 35; and 6,031, 17,521, 127 | Not run |
| 90,000 | 291,164, 43,051, 156 | 0, 0, 40 |
| 110,000 | 192,382, 124,517, 164 | 0, 0, 43; and 0, 603, 55 |
| 130,000 | Not run | 3,003, 137,934, 177 |

The main workload for 30 s on a second machine that ran nothing else, one run each. Its disk falls to about 450 MB/s once some 15 GB have been written.

| Writes/s, keys | Before: refused, late, worst ms | After (76e1dd9) |
| --- | --- | --- |
| 250,000, 10 million | 1,765,877, 1,026,586, 251 | 0, 7,138, 65 |
| 350,000, 10 million | Not run | 0, 47,312, 85 |
| 400,000, 4 million | 1,324,706, 455,775, 417 | 0, 35,326, 89 |
| 550,000, 4 million | Not run | 781,770, 2,529,391, 319 |

So none of these held, though below 550,000 only one to four seconds of each had a late write. Before the window, at 400,000 and 500,000 on ten million keys,
overwriting alone had made no clear difference there: the merges hardly ran, so there were no spares.

The journal's thread takes 0.37 to 0.49 CPU-seconds a GB, where it took 0.47 to 0.55. Copying is 22% of that and the checksum 11%; most of
the rest is the kernel's cost for each commit. So commits that are slow anyway are now spaced up to 2 ms apart.

### Wrong guesses

- That each sync waited for ext4's own journal. This file system has none.
- That copying and checksumming between writes needed a pipeline. They take 0.15 ms a MiB.
- That a sync made 6 ms slower would show the old gate's fault in 20 s. Both builds held 150,000; the old one only wrote a fifth less, and ran up debt.

## While copies are replaced

At 350,000 writes/s a memory node's failure made writes wait over 50 ms. I logged every disk call, journal commit, late write and change of set in
`benchmarks/failover.py --keys 1000000 --means kill --targets memory both --trials 2 --compute-lanes 3`, alone. With the files in memory
a memory node's failure cost 22 ms at worst, so the disk is the cause. The late writes came at three times:

| When | What they waited for | Remedy |
| --- | --- | --- |
| While the copies are made | Commits of 20 to 50 ms, with the device writing about 1,100 MB/s where it had 550. Half of the copied bytes were log, which no pace covered and which is written twice. | The log behind a checkpoint counts twice against the pace, which falls from 200 to 128 MiB/s. Copied files overwrite spares. |
| When the node returns | Commits of 30 to 90 ms, while it discards 200 to 500 MB of journal and about 300 of stale copies in a second | A removal rests between its steps for eight times their length, up to 10 ms. The stale copies still go on several threads at once. |
| When a compute node fails too, or returns | No slow commit. The longest take-over needs 13 to 32 ms, and the oldest write is often sent again 10 ms after that. | None |

I had suspected the moment with four members, and stalled lanes. Neither stood out. Pacing the log at its plain size was tried first: two runs had 41 and 57 ms
for a memory node, and still wrote over 1,000 MB/s. A restarted member's log is not paced, since at a pace below the write rate it would never catch up.

Worst writes in ms, alone, the two sides in turn. The failures are from four runs of the traced build, the rest from seven of `benchmarks/rebalance.py --scenarios changes`.
The remedies were measured only together.

| | Before: median, worst, trials over 50 | After |
| --- | --- | --- |
| No fault | 24, 50, 1 of 16 | 31, 68, 1 of 16 |
| A memory node is killed | 60, 204, 7 of 8 | 42, 60, 1 of 8 |
| One of each | 72, 176, 7 of 8 | 57, 94, 8 of 8 |
| The nodes return | 52, 310, 9 of 16 | 46, 129, 5 of 16 |
| A memory node is added | 48, 91, 3 of 7 | 50, 99, 4 of 7 |
| A memory node is drained | 62, 79, 7 of 7 | **82, 286**, 6 of 7 |
| Seconds from a memory node's kill to three copies, median of each run | 2.8 to 3.7 | 4.3 to 4.5 |

The medians of the rows with 16 trials are those of the runs' medians. The drain got no better, and its worst write is higher, which is not explained.
In its two worst runs the load generator itself stalled for 132 and 183 ms. The other five had 0 to 1,249 late writes, against 1 to 28,475 before.

I suspected the rests, which keep a flusher's thread asleep, and took them out (145110e). That was wrong. Worst writes in ms, four runs each, alone and in turn:

| | With rests (kept) | Without |
| --- | --- | --- |
| A memory node is added | 41, 34, 48, 34 | 59, 83, 44, 59 |
| It is drained | 49, 55, 67, 47 | 71, 97, 68, 71 |
| A killed one returns | 38, 22, 41, 63 | 73, 53, 32, 35 |

Those files were small. One of 1 GiB can hold a thread for five seconds, and several at once could delay that node's flushes. That was not measured.

## The device's write cache

300,000 writes/s on ten million keys were still not held on an idle machine: the worst writes were 64, 97 and 185 ms. So I timed every disk call of the nodes
with a preloaded library, and ran a small program that writes the same bytes and does nothing else: three journals that sync, and three bulk writers, each in a ring of files.

| That program: MB/s asked of journals + bulk; each ring | It got | A journal's worst commit in a second, ms |
| --- | --- | --- |
| 350 + all it can; 256 MiB | 4,700, once an earlier run had drained | 4 to 6, and once 80 |
| 350 + all it can; 4 GiB | 500 to 650 after two seconds | 64 to 167 |
| 330 + 200, which are Weir's bytes; 4 GiB | 530 for 9 s, then mostly 320 to 510 | 2 to 4, then mostly 94 to 203 |
| 150 + 100; 4 GiB | 250 | 2 to 6 |

So the guess at the top was right. The device has a write cache of some GiB, which drains at 330 to 540 MB/s, and overwriting a block that is still in it costs nothing.
**Weir's 505 MB/s at this rate are 94% or more of that bandwidth.** It can hold them only as far as the cache absorbs the journal.

The nodes' trace showed two faults, both left over from the load before the run. The load had grown each journal by about 1 GB, to four times what it then needed.

| Fault | Seen | Remedy |
| --- | --- | --- |
| The spares were used in turn, so the lap stayed long for 22 s. | Commits of 20 to 67 ms with the cache full | A busy journal keeps three spares. It sets the rest aside without numbers, and takes the newest back first. |
| They were then freed 2 MiB at a time. Each step took up to 10 ms, and the rest after it was capped at 10. | Each node was in a discard half of the time. The mean commit rose from 0.4 to 1.8 ms, and each second's worst write from 14 to 23. | Steps of 16 MiB, with rests of up to 50 ms. Removing a whole file of 64 MiB took only 14 to 20 ms there. |

| 300,000 writes/s for 20 or 22 s | Worst write, ms | Late writes |
| --- | --- | --- |
| Before | 62, 102 | 7,384; 48,493 |
| Never freeing anything | 1,064 (the host was short of CPU), 568 | 1,006,720; 463,355 |
| Both remedies | 111, 22, 50 | 44,150; 0; 0 |
| The same, with the extent in place (below) | 13, 32, 17 | None |

The third row is from another machine of the kind, whose disk gave 535 MB/s after those runs. The remedies were measured only together. The time in discards fell from up to 1,650 ms a second to at most 150.
**One run of three is still not held.** It missed in two seconds of its first nine, while the device was still slow after the load.
The fourth row's machine wrote 2.4 to 4.8 GB/s for 15 s without slowing, so that row does not show the remedies' worth. No higher rate was tried.

I had expected discards to be the whole cause. Never freeing is far worse, presumably since a discard also empties the cache.

Recycling one journal file also replaced the extent's two copies twice: four new files and four discards, 11 times a second on each node of a large cluster. On ext4 without a journal, making a file searches past all
recently freed inodes, which took a twentieth of a local node's CPU. The extent is now overwritten in place. A journal on a full device can therefore go on recycling its files.

Not built: writing the next commit while the last one syncs. The kernel runs one flush at a time, and the flush is the longer part on a slow device.

## What is left

Fewer bytes. Values left in the journal would remove the flush's copy, a third of the total. Journalling on only
the two replicas that are needed for a commit would remove a third of the journal's, but then a slow disk costs a
pause. The 22 bytes of retry header on each write could be about 9. None of these is built. Nor is
an even pace for flushes, which still run as fast as the window lets them.
