# The planner

Nobody tells Weir where to split or who owns what. The planner must spread a new cluster's load within seconds, and then
leave it alone.

It keeps no plan. Each look draws the ranges afresh from the lanes' reports, the replicas' inventories and the map, and
issues steps that are safe to repeat or drop. A log of intended steps in etcd was the alternative, weighed on paper only: it
would stop with etcd, and it is not needed, because a take-over is always safe and a split is a record in the range's log.

## Rules against restlessness

[Shares and samples](shares-and-surges.md) have since replaced the rates, the back-off and the slacks of this section.

Measured with the pretend cluster of `planner_test.cc`: 15 lanes, 500,000 operations a second in 1,000 random bunches a look,
so that rates are noisy. The variants are changes of one constant.

Ranges made in two minutes:

| Rule | Ascending keys | A hot spot that drifts |
| --- | --- | --- |
| Split whatever is hot | 201 | 1,080 |
| Back off after a split that left under 10% on one side | 6 | 1,080 |
| Stop at six small ranges a lane | 90 | 90 |
| Both (chosen) | 6 | 90 |

Backing off was meant to be enough. It is blind to a drifting spot, where each split does divide the load, for a moment. The
cap alone is safe, but lets one ascending load use up the ranges that a later surge needs. Its price was that once small ranges had
piled up, nothing split for load. So a range that is too busy for a lane may still split, at a bounded rate.
[placing-copies.md](placing-copies.md) has a case that backing off missed.

Uniform load. The gain is what a move must take off the heavier lane, as a share of a lane's fair load:

| Gain needed | Heaviest lane after 4 s | At the end | Moves from 30 s to 150 s |
| --- | --- | --- | --- |
| Any | 1.16 | 1.06 | 153 |
| 15% | 1.28 | 1.12 | 4 |
| 40% | 1.57 | 1.36 | 0 |
| 40% at once, or 15% for 2 s (chosen) | 1.57 | 1.15 | 0 |

The first back-off did not work: ascending keys made 96 ranges on 16 lanes. The cold part of each split was moved, which
restarted its measurement, and the hot part was split again before the two could be compared.

## Lost nodes

`weir node lost` could simply delete the member from etcd. But a wiped etcd would then make every node lost for a few
seconds, and start needless replacements. So it marks the member's record and revokes the lease; a node that is alive after
all overwrites the mark when it registers again. [replica-changes.md](replica-changes.md) has the rest.

## On real processes

One run each, on a shared 32-core machine at load average 34 to 95.

The benchmark loading a new cluster of 15 lanes: the first split came 0.3 s after it started, and nearly all splits and moves
were over 2.2 s after. It ended with 39 ranges, and there was no step in the last 24 s.

**Splitting by size ran away**, which the pretend cluster could not show. With 256 KiB ranges, 578,000 keys became
14,494 ranges that claimed 828 GiB. Both parts of a split count all of their shared memtables until they flush, so they were
split again at the next look, faster than they could flush. Each served range also holds a log segment, so 1 GiB pools ran out
at 5,630 ranges, and the rest had no owner. Three rules came of it: a range's size counts only a second after its last split,
about 16 steps are under way at most, and a node takes one range for each 512 KiB of its pool. With them the same settings and
600,000 keys ended healthy at 2,048 ranges, which is that last limit.

With 1,816 idle ranges the planner's node used 2% of a core. Ten seconds after the load, with 2,048 ranges and probably
still evening them out, some looks took 12 to 14 ms and the node about a quarter of a core. Every look starts from nothing, so that grows with the ranges; reports of
changes only would be the next step.

## The cost of a look at 3,000 ranges

On real processes with 3,072 ranges under load, a look took 100 to 120 ms of CPU on a crowded machine, and the planner 38 to 43% of a core. The profile is flat and mostly cache misses:
29% draws the chart, 25% places copies, 9% decodes inventories, and 15% is the allocator, spread over those. No one change would halve it.

So the planner looks less often instead. After a look that begins nothing, it rests twelve times as long as deciding took, up to a second. Small clusters see no change.
The look itself is no cheaper, and a planner with work at every look is as busy as before: just after the splits, two runs took 20% and 43% of a core. Inventories that carry only changes are the next step.
### Making the look cheaper

| Change | Why |
| --- | --- |
| Sort all mentions of a range together, and draw its view at once, with prefetches | Seven passes each missed the cache for every copy |
| A view notes once that it is plain: three sound members and no other copy | Its bytes and its voters were worked out some ten times a look |
| `ByRange` keeps paces, rates and loads in the order of the ranges | Three trees were built anew at each look |
| Replies are moved into the survey | Each was copied |
| Quiet looks take inventories 0.4 ms apart for each range | So 1.2 s at 3,000 ranges, and no change up to 500 |

They were measured together, on a crowded machine. With the first three, the benchmark's decision over 3,000 scattered ranges fell from 34 ms to 13.
On 4 + 12 real processes with 3,072 ranges, while copies were still moving, a whole look fell from 124 ms of CPU to 61. That run lacked the fourth change.
The planner then looked more often, so its share of a core fell only from 24% to 20%. The aim of a few milliseconds was missed, and needs surveys that carry only changes.

The planner and the mirror of etcd have threads of their own, and take the directory's lock for one route at a time. So neither holds up a lane. A lane's report took about 4 µs for each of its ranges.
But the same profile showed lanes [decoding whole inventories](searching-by-keys.md).
