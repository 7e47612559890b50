# Recording joins, lasting snapshots and overload

The recorded test never met a join: its ranges were split by hand and busy, and such ranges stay.

| Way to get joins of checked keys | Result |
| --- | --- |
| Split by hand and erase | Joins only empty ranges. Kept, for splits at the same key and for slow machines. |
| Ballast between the keys, deleted later | Not built: every scan of the chain would return it. |
| A surge of reads of absent keys, then calm | Chosen. It puts the cuts among live keys. 5 to 12 joins in a cycle of about 15 s. |

Wrong guesses: repeated `GET`s of one key cause no load, as a pipeline shares one lookup among them; `weir move` keeps its
range from being joined; and the usual ten `MGET`s in a row keep a range above the rate for a join.

A lasting snapshot's pages become one `MGET` timed at its `OPEN`, so the two existing checks judge it.

With a rule removed from the product, one run of `test_tides`:

| Removed | Noticed |
| --- | --- |
| A split inherits pins; a pin bars a seal; merges keep what a pin sees | Yes: the snapshot ended early |
| A join carries the rows | Yes: reads disagree |
| A successor that adopts a seal serves nothing | No, in two runs. The fault did strike after a seal, but did no harm then. |
| Keys left behind by a split stay dead | No, in three runs. Probably they are flushed away before the join. |

Those two are left to the simulator.

It found two bugs. After a join the last range was never split for load again. And a write in flight during a move to
nearly full replicas waited five seconds and got `UNKNOWN`.

## A surge that was none

With seed 58207, `test_tides` failed in both modes at 121896b, at a load average of 150 to 300 on 32 cores. The tracebacks were lost. At
20 to 110 it passed in `disk` mode, in 302 s: eleven faults simply take that long. On four cores beside twelve busy loops it failed in two runs of two, both
times because 120 s of surge did not bring the splits.

I suspected the planner's back-off after futile splits, which grows to minutes. A build that logged the planner's view cleared it: in the
328 samples of ranges from the surge that failed, the highest rate was 1,778 a second, and a range is split from 2,000 on. Only two samples were held back for any other reason.
The fault was the test's. Its surge built and parsed each read in Python, beside the recorded clients' threads, and stood still while `weir status` ran.

The surge now sends the same reads, encoded once, from a thread of its own, at up to 25,000 a second. The cuts that it waits for and all time limits are as they were.
With the same program on as few cores, it reached that rate and got its first splits within a second, and the test passed in 263 s. It also passed in both modes on all cores, in 277 and 268 s.
Seed 1 takes 56 s, and under the thread sanitizer 69 s on four cores and 102 s on two.

Noticed and left: a split that is made as a surge ends is judged by the load that remains, and may count as futile. The next useful split clears that count, which was never seen above 2.
