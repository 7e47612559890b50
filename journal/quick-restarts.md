# Quick restarts of a memory node

## The problem

A full-size node has about 15 GB of journal. A clean stop flushed nothing, and a start replayed it all on one thread. On a busy machine that took 3.7 to 11 s for each GB,
so 55 to 165 s at full size by estimate. The planner replaces a node's copies after 60 s, and its peers' logs do not reach back much further.

## Options

| Option | Verdict |
| --- | --- |
| Replay ranges side by side | Built. Only this helps after a crash. |
| Flush before a planned stop, while still serving | Built. The work is not less, but the node's ranges have three copies meanwhile. |
| Flush everything after the loops have stopped | The node would be away for the whole flush, which takes longer than the replay. |
| A smaller journal | Memtables would be smaller, so there would be more runs and merges all the time. |
| Serve at once, and index the log on demand | Not tried. The first lookup of each range would wait for tens of MB. |

The one dependence between ranges is a split, which fills an empty replica. So only an empty replica's entries wait for all earlier ones.

## Measurements

`benchmarks/restart.py --keys 12000000 --ranges 900 --pool-size 20GiB` made 4.3 GiB of journal, with files in memory, on an idle 32-core machine. Old and new ran in turn.

| Seconds | Before | After |
| --- | --- | --- |
| Start after a kill | 6.3, 5.5, 5.2 | 3.1, 3.4, 4.5 |
| Clean stop | 0.2, 0.2, 0.2 | 6.4, 13.8, 12.8 |
| Start after it | 3.6, 3.7, 3.7 | 3.3, 0.8, 1.1 |

The host was short of CPU in the third new run. The start after a kill comes straight after the load, and the other after a calm spell.

- I expected four threads to make the replay nearly four times as fast. It gained 1.2 to 2 times. One thread still reads, checks and copies all of it, which I take to be the limit, but did not profile.
  That is about 1.4 GB/s, so most disks will set the pace.
- The first clean stop gave up. It measured progress by the oldest offset that is needed. All ranges had begun together, so that stood still until the last was flushed.
  It now counts the flushes that end. That change was not timed.
- The benchmark found that `weir split` at 900 keys gave up on a busy machine, although every split had succeeded: one round of them outlasted its 20 s.
