# What a record costs, from the owner's log to the replica's index

Figures are measured (M) unless marked as estimates (E). "A SET" includes its lookup and half a delete, summed over all nodes.
`benchmarks/threads.py` gives such figures.

## The problem

At 20,000 writes/s, 225 replicas on a node cost nearly twice the CPU of 22. The ledger has 225, at about 600 writes/s each, so a record holds one or two writes.
A profile at 40,000 writes/s showed where, in nanoseconds a SET:

| Ranges | Lane | Call threads | Verb threads | Journal |
| --- | --- | --- | --- | --- |
| 22 | 5,900 | 8,400 | 4,800 | 3,100 |
| 225 | 13,500 | 13,200 | 8,000 | 3,900 |

No function stood out. Nearly all of the difference was cache misses, taken one after another: a range has 11 KiB of state in its owner, and each turn touches a little of all of it.

## How it was measured

The machine was shared with compilers, and the same program cost 36,000 ns in one run and 49,000 in another. So two clusters ran side by side on the same three cores,
one with each program, at 20,000 writes/s on 225 ranges. Threads that a change does not touch then agree within about 5%, and the journal's within 15%. Each row is one such pair.

These runs had 300,000 keys, so each range had under 1 MiB and the planner kept trying to join them. That added about 4,000 ns on reader threads, and some on call threads and lanes, to both sides.
I took it for a cost of many ranges at first.

## Each change by itself

| Change | Thread | Before | After |
| --- | --- | --- | --- |
| One commit for a turn's verbs, and its news posted outside the lock | Journal | 4,050 | 2,800 |
| | Verbs | 8,260 | 8,290 |
| | Times that both were scheduled, a second | 11,200 | 5,000 |
| One FLUSH for a batch, and replies that list only failures | Verbs | 8,130 | 7,980 |
| | Lane | 19,990 | 19,870 |
| Prefetching a WRITE's place, inbox and block, sixteen verbs at a time | Verbs | 7,470 | 6,100 |
| With that, prefetching entries as a frame is filled | Journal | 2,980 | 3,420 |
| Prefetching a range's replicator and followers, reusing its record's buffer, and comparing its bounds only after a control record | Lane | 19,910 | 18,480 |
| Indexing 4 ms after 32 KiB have gathered, and otherwise after 64 ms; prefetching the records whole | Calls | 17,790 | 15,580 |
| XXH3 by the library's dispatch, in a loop: nanoseconds for 370 bytes; for 32 KiB | | 32; 1,817 | 28; 426 |

The first record of a batch used to wake the journal, which committed what had arrived so far, and then waited out its spacing for the rest.

The journal's prefetch shows no gain. Its run was also scheduled 44% more often, which may explain the loss.

A FLUSH without a handle could be completed by a node that had restarted since a sync. So a FLUSH belongs to the verb before it, and completes only if that verb succeeded.

### Wrong guesses

- Halving the verbs was expected to win back much of the difference. It is inside the noise.
- The lane's prefetch was expected to save a quarter of the lane, and saved 7%. The rest is spread over the writes' state, the retry table, the search for the range and the planner's reports.

## On a machine of its own

One compute node with two lanes and three memory nodes ran at 135,000 writes/s, which is 600 for each of 225 ranges. The figures are CPU-seconds for a million operations, in runs of 5 s.

| | 22 ranges | 225 ranges | Ratio |
| --- | --- | --- | --- |
| Before | 13.7 | Writes failed, and the script then gave no figure | |
| After | 12.7, 15.0 | 15.2, 16.5 | 1.20, 1.10 |
| After, with `MIMALLOC_LARGE_OS_PAGES=1` | 13.0 | 12.7 | 0.98 |

The lane alone still costs 1.4 to 1.6 times as much with 225. Flushes of so small a store cost much on both sides, which flatters the ratio.

The peak on 18 ranges was 788,000 and 804,000 writes/s before, and 537,000, 1,127,000 and 847,000 after. The host took 68 to 286 CPU-seconds from each run of 45 s, so these show nothing.

On that machine's disk, writes failed at 300,000 a second both before and after, in one run each. So the new thread for the journal's files has no measured gain.

## The roofline

One lane ran at 110,000 writes/s on six ranges. "Before" and the floors are from an earlier profile of three such lanes. "After" includes the new cadence of sends, checksummed bundles and the lazy memtable index.

| Stage, ns a SET | Before | After | Floor (E) |
| --- | --- | --- | --- |
| Verb and journal threads, in all | 3,180 | 2,580 | |
| Of that, placing and journalling three times, outside the kernel | 780 | 720, with the bundles' checksums and copies | 110 |
| Parsing and indexing three times | 1,450 | About 900 | 200 |
| The owner's copies of a record, on its way to three sockets | 170 | 150 | 0 |

About half of what the verb and journal threads still cost is going to sleep and being woken, three times for each batch. Only fewer batches would lower that much.

## Not built

| Option | Why not |
| --- | --- |
| Huge pages for the heap | It saved 6% side by side, and perhaps a fifth with 225 ranges above, so it is the best next step. `tests/test_memory_budget.py` passed with it once. But a fault on a loop may then wait for the kernel to compact memory, and the kernel may refill pages that a node has given back. Both need a long run first. |
| Sending a record without copying it | It would save 1% at most. A record of a few hundred bytes is cheaper to copy than to give the kernel as a piece of its own (E). |
| Indexing on the verb thread, while the record is hot | It is not committed then, and appends would wait for the replica's lock behind lookups. Its checksum is already computed only once. |
| One reply for a batch, held until it is durable | It saves one send of two, about 1%, and needs a timer that costs half of that (E). Lookups would wait for the disk. |
| A queue that puts lookups behind grants and fences | Turns are now bounded, and lookups in such a queue would be hidden from the rule for overload. |
| Link-time optimisation | It [gained nothing](threads-and-batches.md#the-cost-of-an-operation) before, and was not tried again. |

## Could a flush reuse the journal's bytes?

This was worked out on paper only (E). For each user byte of the ledger, the journal writes 1.11, flushes 0.61 and merges 0.03 to 0.6.

A flush could write only keys and the places of their values in the journal, about 0.08 in place of 0.61. That saves up to 30% of the bytes. But:

- A journal file holds records of all 225 ranges, and could go only when the last of them had let go. A ledger's rows die together. Other loads would need a collector that rewrites live values, and updates every tree.
- About 45% of those bytes are dead or framing at the time of the flush. The files would take 1.8 times the room, where the bound for everything is 1.6 times the live bytes.
- A cold lookup would need two reads, and a scan one for each row.
- Copies and repairs, which move a range's files, would have to gather the values first.

Sharing extents with the file system does not help either: a record is smaller than a block, and not sorted. So it loses on space and on reads.
