# Why a cluster on one machine falls behind

**A slump starts when the machine loses capacity. The waits of a second were the generator's own lateness. Of three changes, only fewer marks in etcd gained anything measurable.**

## The problem

[Earlier runs](peak-on-one-machine.md#held-rates) at 1.6 and 1.8 million writes/s fell behind and never caught up. Writes waited a second, though refusals should come within 50 ms. Nothing had been traced.

`benchmarks/catching_up.py` now prints, for each second, what a write costs each kind of thread, how late the generator is, and how long the busiest threads wait for a core.
Unless a line says otherwise, runs had 3 + 3 nodes with default settings, three million keys and files in memory. The machine was virtual, with 32 cores, and ran nothing else. Each figure is one run. No answer was wrong.

## What starts a slump

| Cause | Evidence |
| --- | --- |
| Memory that the machine has never touched | The first run on a new machine collapsed at 1.5 million, to 523,000 at worst. Warming the pools took 2.5 µs a write instead of 0.2, verbs and journals 5 to 7 instead of 2.1, and the cores waited 103 s for the host. A later run of the same code there carried 1.6 million for 45 s. |
| The host takes CPU away | A run at 1.8 million had worst waits of under 30 ms from second 4 to 16, and then slid to 1.2 s. Its cores waited 37 s for the host. Four runs in which they waited under 2 s had no late write from second 4 to 40. When the host took its share was not recorded. |
| A new cluster's first seconds | Its ranges flush together for the first time, and the planner still cuts and moves them. Five of six runs at 1.8 million had waits of 62 to 192 ms in seconds 2 to 4. |

So all runs but the first eight began by filling 90 GB of `/dev/shm` and emptying it again. **On such a machine, undisturbed, 290e875f does not collapse.** At 1.7 million it drained a stop of the generator of 400 ms within 3 s, and refused 108,000 writes meanwhile.
Offered 2.2 million, it carried 1.98, and 2.13 in its best second.

## Why writes wait a second

The generator counts a wait from when the write was due, and skips writes that are over a second late. Once fewer than about five cores are idle, one of its threads waits for a core for 30% to 50% of the time. It then falls behind by up to that second.
Those writes have not reached the client, so no rule could refuse them sooner. In the runs that nearly held, too, the worst wait of a second was mostly the generator's lateness plus 20 ms.

The rest is Weir's. At 2.2 million, the worst wait of a second was 150 to 450 ms above the generator's lateness. The likely cause is that each of 99 connections finds the overload by itself, which takes half a second, and forgets it after 0.4 s. That was not traced.

## Why a write then costs more

| 290e875f; µs for each write that was carried | Generator | Lanes | Calls | etcd | Lookups hedged |
| --- | --- | --- | --- | --- | --- |
| Keeping up, at 1.7 million | 3.7 | 3.8 | 2.5 | 0.4 | Under 2% |
| 1.9 million offered, seconds 7 to 10 | 4.5 to 4.9 | 4.1 to 4.4 | 2.4 to 2.6 | 0.8 to 0.9 | 16% to 34% |
| The same, with at most 16,384 calls in flight on each thread | 3.3 to 3.6 | 3.6 to 3.8 | 2.3 to 2.4 | 0.7 | 8% to 14% |

The last run carried 1.84 million against 1.57, refused none and left 3% unissued. Its host disturbed it less, too. So it is probably deep queues and their refusals that cost, and most of that falls on the generator, which shares the cores.
A refused write is built and checked like any other, and a refused delete is issued again.

## What was changed

| Change | By itself |
| --- | --- |
| A range without witnesses waits four round trips for its third copy, not one. The bounds of 3 and 10 ms stay. | At 1.7 million, etcd fell from 0.43 µs a write to 0.05, and the nodes' other threads from 0.19 to 0.10. That is 0.8 of a core. Past the peak, copies are over 10 ms late and etcd's cost returns. |
| While a lane is silent, the client asks for the owner of one call in each flow, and not of all. | In a unit test, 320,000 looks fell to under 1,000. At 2.2 million, 19 million fell to between 4 and 7. No gain in the rate. |
| The generator checks refusals in batches, like answers. | Not measured alone. All runs at 1.7 million and above 1.9 had it. |

A fixed wait of 10 ms before marks had been [rejected](witness-design.md#when-a-note-is-sent) for its price on a quiet cluster. Counting round trips leaves that case at 3 ms. The price now is up to 7 ms more, once, when a member of a busy cluster of three fails.

**None of them raised the rate past the peak.** These ran in turn for 11 s, with 2.2 million offered. The changes seem to lose, though single seconds of one run differ by more. The adopted set, without waiting chains, was not run on this machine.

| Build | Million writes/s carried | Million refused | Worst wait, ms |
| --- | --- | --- | --- |
| Only the generator's change | 1.98 | 1.8 | 850 |
| And fewer looks | 1.90 | 2.8 | 1,680 |
| And [waiting chains](#waiting-chains) | 1.90 | 3.1 | 1,236 |
| And fewer marks | 1.82 | 3.9 | 1,085 |
| And a new write behind a shed one is refused at once | 1.94 | 2.3 | 967 |

## Waiting chains

Once an attempt is refused, those behind it in its chain are out of order, and so is each new write that follows one of them. So a group that always has a write in flight sends every write twice, until it pauses for a round trip.
In 216d0860, new writes waited until the others had been sent again. In its unit test, 500 writes to one key then took under 530 attempts instead of 1,000.

The ledger's groups mostly end after a few writes, so it gained nothing. These ran in turn on twelve cores of a crowded machine, for 7 s, with 900,000 offered:

| Build | Thousand writes/s carried | Worst wait, s |
| --- | --- | --- |
| Only the generator's change | 623, 699, 747, 644 | 1.0, 1.2, 1.0, 1.2 |
| All changes, with waiting chains | 636, 683, 768, 576 | 1.5, 2.0, 0.8, 1.8 |
| **All, without them (chosen)** | 627, 726, 770, 809 | 1.3, 1.1, 1.2, 0.8 |

That is weak evidence, but it agrees with the table above, so the change was taken back. **The fault remains for a hot group.** It costs CPU and a round trip, and no wrong answer.

## Held rates

These ran for 41 s, straight after the load and with no warm-up. The build still had waiting chains, which act only after a failed attempt. **None held,** and none refused a write.

| Writes/s | Files | Worst write, ms | Late writes | CPU-s per million | The cores waited for the host, s |
| --- | --- | --- | --- | --- | --- |
| 1,800,000 | In memory | 185; 51; 88 | 1,135,486; 20; 53,704 | 5.25; 5.09; 5.14 | 16; 1.6; 0.6 |
| 300,000 | On its disk | 82 | 11,462 | 8.46 | 0.1 |

In the second and third run, no write was late from second 4 to 40. On the disk, no write was late after 20 s.
At 450,000 on another machine's disk, writes were late from second 6, and refused from second 18. From second 26 on, 270,000 to 386,000 were carried, with worst waits of 90 to 150 ms.

## What did not help

| Option | Result |
| --- | --- |
| Flushes that nothing waits for take only half of a node's slots | In turn with the runs above: worst writes of 114, 192 and 62 ms, and 54 on the disk. Later seconds were about 3 ms better, but the first ones were not. Not adopted. It is three lines in `JobScheduler::StartFlushes`. |
| Huge pages for every heap, and no memory given back | 1.62 million of 1.9 were carried, against 1.83, on a host that took more. The generator's cost rose as before. |
| Hedges beyond the budget only after 140 ms, not 15 | Hedges stayed at 5%. But a frozen replica's lookups could wait that long, and the saving is under 2% of the CPU. Not adopted. |
| A lane's connections share one state of overload | Not built. It should shorten the queues past the peak. But on slow hosts waits of 10 to 30 ms are usual, so one connection might start refusals for all. |

## Wrong guesses

- That writes sent twice made the collapse. The fault was real, but at 2.2 million only 77,000 of 63 million attempts were repeated for their order.
- That four crowded cores would show the cause. They showed the generator's lateness, and half of all lookups hedged, but 5% of their profile was other programs' disk interrupts.
- That take-overs of live nodes began the slumps. Standbys acted only once the queues had grown.
