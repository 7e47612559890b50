# Bursts of prefetches, and the rest of a memory node's CPU

## The problem

Memory nodes took two thirds of all CPU: about 10 µs for a SET with its three copies, its lookup and half a delete, and 18 µs on 20 + 40 machines. The bytes alone need about 1.5 µs, and the kernel.
The aim was half. **It is missed: the gain is a tenth to a quarter,** and most of it is on the call threads.

An [earlier pass](store-cost.md) had ended with "much of what is left is time on prefetch instructions". This one found out why.

All figures are from a virtual machine of 32 cores on which compilers kept the load average between 30 and 50. So misses were dear, and one program cost from 10 to 14 µs in different minutes.
A **pair** is two clusters on the same cores at the same time, which agree within 1% to 3% if their programs are equal. Unless it says otherwise, a figure is nanoseconds a SET, summed over three memory nodes with files in memory.

`perf record -p` made every switch of threads dearer: verb threads cost 3,040 with it and 2,350 without, in one pair. The later profiles sample whole cores.

## What a prefetch costs

Small programs fetched random places in 1 GiB, with 400 other instructions for each. Nanoseconds a place, beyond the 33 of those instructions:

| | Huge pages, 1 line | 5 lines | Small pages, 1 line | 5 lines |
| --- | --- | --- | --- | --- |
| One prefetch in each round, 16 rounds ahead | 99 | 113 | 288 | 361 |
| 8 back to back, every 8 rounds | 21 | 30 | 60 | 121 |
| 16 | 16 | 26 | 39 | 99 |
| 32 | 14 | 22 | 39 | 83 |

A prefetch does not wait for its line. But it does wait for its page to be looked up, which takes many misses under a hypervisor, and nothing behind it retires meanwhile. With a long loop body, only one or two are in the processor's window.
The store did exactly that, in the steps of lookups and in flushes.

Long bursts fail in another way. Here the lines were flushed from the caches, fetched in one burst, and then read one after another:

| Places in the burst | 8 | 16 | 32 | 64 | 128 |
| --- | --- | --- | --- | --- | --- |
| Prefetches of 1 line | 33 | 20 | 12 | 27 | **87** |
| Of 5 lines | 49 | 112 | **231** | 229 | 252 |
| Real loads of 1 line | 33 | 20 | 19 | 18 | 25 |
| Of 5 lines | 64 | 53 | 54 | 55 | 65 |

So the processor drops prefetches beyond about 50 lines on their way. That is why fetching a whole inbox before parsing it had [never helped](memtable-index.md#many-misses-at-once).

`PrefetchBurst` gathers places, issues up to 40 lines back to back, and makes each burst's addresses depend on a load from the one before. Real loads would do as well, but could not overlap with other work.

## Each change

These are functions' samples in profiles of different minutes, so only large differences count.

| Change | Functions | Before | After |
| --- | --- | --- | --- |
| Parsing fetches 3 KiB ahead, as it goes | Decoding records, with the fetching | 550 | 260 |
| Lookups in batches, with one hold of the lock and one check of the point; bursts; indexes on huge pages (measured together) | Lookups and their frames | 1,600 | 1,150 |
| The insert leaves a sort word; entries of 32 bytes; only a key's newest value is fetched; a radix pass takes three hexadecimal digits | A flush's source | 620 | 500 |
| A flush's scratch memory comes from the pool | Its page faults a second | 6,400 | 1,100 |
| Jobs leave the pool's warm reserve to the loops | MB handed to loops cold while loading, in a pair | 1,354, with the jobs' | 208 |
| A job takes up to four steps for each pass through the loop | Wake-ups of flushers and mergers a second, in a pair | 845 | 538 |
| A replica that serves no reads takes in 128 KiB at a time, not 32 | Not measured by itself. Reverted: in a pool of 1 MiB, the log that waited for its index had grants paced | | |

The flat retry table, which took 750 as a B-tree and now takes 210 to 330, came with the owner's batches.

| Whole nodes | Before | After | Of that, call threads |
| --- | --- | --- | --- |
| A pair at 130,000 writes/s, which is a node's load at full size; before the last four rows above | 14,400 | 12,900 | 6,490 to 5,190 |
| 20 + 40 machines, one run each, in cores of a node | 0.77 | 0.65 | 0.28 to 0.27, with half as many more wake-ups |

**Huge pages.** Sheets, slots, filters and block indexes now come from the pool's own free pages, if whole pages waste at most an eighth. They were already counted against the pool, so the budget is as it was.
Leaving the whole heap on huge pages had saved call threads 12% to 15%, but never gave memory back.

**The reserve.** A first touch of a huge page took up to 6 ms here, as the host backs it with small ones. So one thread warms only 330 MB/s, and flushes used to take what it had warmed.

**Steps.** Each MiB of a flush went back to the call loop, and waited a turn there. On paper that held two jobs to about 600 MB/s, where 1.8 million writes a second bring 670.

## What did not help

- **Linking a sheet at a time.** With bursts I expected the lazy list of tags to be needless. "Serve lookups in batches, and take cache misses in bursts" (f14081bc) removed it, and linking rose from 240 to between 370 and 430.
  Thousands of entries at once share the table's pages, and 128 do not. "Flush larger memtables into single files, several steps at a time" (75fd3a8a) brought it back, with up to 16,384 at once: about 200 with small memtables, and 350 to 450 with large ones.
- **Slots by the cache line,** probed without branches, and **a segment's room kept in its routes.** Inserts in `store_benchmark` took 208 and 204 ns, and a pair showed nothing for the second. The time is in the misses. Both stayed, as the second removes a structure.
- **A cheaper flush.** In a pair, flushers fell only from 2,090 to 1,890. A third of them is the kernel's, and the rest is spread over twenty functions.

## Not built

| Option | Why not |
| --- | --- |
| Submitting the journal's commit from the verb thread | A prototype that blocked there saved 4% to 6% of all CPU. The real one must never block. With `RWF_NOWAIT`, 500 synced writes of 64 KiB on ext4 were all taken, but `io_submit` itself took 85 µs, and up to 458. A file system in memory refuses the flag. So a disk would save about three wake-ups of a commit's four, and move the rest of the journal's time into the loop that confirms reads: an estimated 5% of a memory node. Both paths would have to stay, and the tests' failing disks see only the blocking calls. |
| One copy into the journal's frame instead of two | The first is the dear one, as it fetches the bytes from another core. The second takes about 20. |
| No index on the two replicas that serve no reads | About 200, but reads move between replicas all the time, and each move would meet a backlog of a whole memtable. |
| Slower turns of the verb and call loops | Each millisecond goes into every write's wait, and at full size a node uses under one of its four cores. |

## What stands in the way

| Thread | A closed loop at 440,000 writes/s | 150,000 writes/s | Where it goes |
| --- | --- | --- | --- |
| Calls | 2,890 | 4,010 | At the higher rate: lookups 1,150, linking 450, parsing and the retry table 480, the kernel 330 |
| Flushes | 1,740 | 1,830, with some first touches of the pool | The source 500, writing blocks 550, the kernel's files 650 |
| Verbs | 1,100 | 2,130 | Copies and checksums 240. The rest is for each batch. |
| Journal, with its files | 780 | 1,350 | Copies and checksums 200, files in memory 300. The rest is for each commit. |
| Merges | 570 | 480 | Passing newer runs to learn what is dead |
| Leases, marks and the rest | 330 | 500 | |
| **All** | **7,400** | **10,300** | |

At a node's real load, a wake-up of a verb thread costs 60 to 70 µs here and one of the journal 45 to 55, with the cold caches that follow it. Each kind of loop wakes 1,000 to 1,800 times a second. So **about two fifths of the CPU is set by the senders' period,** not by the number of writes.
No function of the rest has over 4%. Halving that would take less work to do, such as one replica that flushes for all three. That was estimated at 18% of all CPU, and leaves one readable copy, which cannot hide a stall.
