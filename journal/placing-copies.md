# Where copies go

Splits inherit their replica set, so every range stayed on the first three memory nodes. Copies must spread by bytes, load and
zone, and then stay still. They must also keep each lane on few memory nodes (its **links**), since a lane batches per node: on 20 compute
and 40 memory nodes, owners with 4 links carried 300,000 writes/s and owners with 36 under 100,000.

Figures are from the pretend cluster of `spreader_test.cc` unless they say otherwise. Variants are changes of a line or two.

## Single swaps, not a fixed family of sets

A ring of replica sets, `{i, i+1, i+2}`, bounds links by construction. It was weighed on paper only: a new node changes three sets and is
filled from its neighbours alone, so evenness has to travel round the ring, and zones and disk limits do not fit in.
Instead the planner swaps one member at a time. A swap must lower the sum of the nodes' squared bytes and squared load, by a slack.
That sum cannot fall for ever, and a new node is filled with no other copy moving. One number for both, bytes plus load, would
call a node with all the cold data as well off as one with all the traffic.

A range weighs a sixteenth of a full one more than it holds. Without that an empty cluster has nothing to balance, and a nearly empty one
moves copies over kilobytes.

## Links

Mean links of a lane, on 20 compute and 40 memory nodes:

| Rule | New cluster under load | 1,000 ranges made at once | 600 made one by one |
| --- | --- | --- | --- |
| Ignore links | 8.9 | 35.5 | |
| Prefer linked nodes, among those free to receive | 4.3 | 33.2 | |
| A copy waits for its best node, owners settle first, and small ranges are gathered (chosen) | 3.8 | 5.1 | 6.9 |
| That, but copies move while owners do | 3.8 | 9.3 | |
| That, but no gathering | 3.8 | 5.5 | 13.5 |

I expected the preference to be enough. But a node receives eight copies at a time, so a lane's ninth went to the next free node, and so on
through all of them. Gathering nearly doubled the copies made in the last column, 732 against 382, which is why it is prompt only up to 32 MiB.

## Links that last

On 20 compute and 40 memory nodes on separate machines, with ranges of 100 to 200 MB, a lane ended with 8 to 28 links.
`control_benchmark --benchmark_filter=History` replays that: a minute of loading, a rest, two minutes of load, four nodes away for 30 s each, and five
more minutes. Lanes differ in speed by up to 2x, drift by 7%, and each stalls for 2 s every five minutes. Those figures are guesses, and links do not slow a pretend lane.

The last three minutes, as means of six seeds with the worst seed in brackets. A lane's load is its share of its own capacity, 0.71 on average.

| | Mean links | Worst lane's | Owner moves a minute | GiB copied, of 100 | Busiest lane | Busiest memory node |
| --- | --- | --- | --- | --- | --- | --- |
| Before, with six false alarms a minute | 11.6 (12.0) | 19.1 (20.8) | 44 (53) | 0.2 (0.7) | 0.90 (0.98) | 1.07 |
| Before, from home groups | 10.7 (10.9) | 17.5 (19.8) | 37 (43) | 0 | 0.91 (1.01) | 1.02 |
| Now (chosen) | 5.6 (5.7) | 7.7 (8.2) | 19 (24) | 1.5 (2.8) | 0.88 (0.93) | 1.09 |
| Now, from home groups | 5.4 (5.7) | 7.8 (9.0) | 18 (22) | 1.0 (2.0) | 0.90 (0.96) | 1.07 |
| Before, without false alarms | 10.5 (10.9) | 17.9 (19.3) | 40 (50) | 0.2 (0.6) | 0.90 (0.95) | 1.07 |
| Now, without them | 5.7 (6.0) | 7.9 (8.6) | 10 (21) | 1.5 (3.1) | 0.89 (0.94) | 1.10 |

**Owners were the cause, not copies.** Each move for load went to a light lane, wherever its links were, and so cost up to three. The rules
below apply only on more than six memory nodes. On 3, 5 and 6, one scripted history gave the same owners, epochs and replicas as before.

- Of the moves that would even out the lanes, the one that leaves the fewest links beyond six is made. So a node that returns gets back its own ranges.
- Each such link that a move adds raises the gap that it needs by a third. That halved the moves. Any lasting gap must be 20%, not 15%.
- Owners are moved or exchanged at equal load when that lowers a price, in which the nth range on a link pays 1/n. A count of links would see
  no gain in moving the first of two strays. Gathering copies lowers the same price, so the two do not undo each other.
- Large copies follow after a minute, a few at a time. Without them the mean was 5.95 and the worst lane had 9.0, against 5.7 and 7.2.

**Home groups.** The benchmark's `homes` starts from the best layout that there is, four links a lane. It does not last by itself, because a slow lane must
give ranges away. Copies that always follow their owner's home were weighed on paper only: each move for load would cost up to three copies.

**Stalls** mattered more than I expected. A lane that dipped for 2 s was given ranges at once, and its memory nodes copies. Urgent moves now weigh a range by
the higher of its present and lasting rates, which took moves from 29 a minute to 10. The spreader keeps a stalled lane's loads, which took 7.3 GiB of copies to 1.

Tried on earlier forms of the benchmark, each a change of a few lines:

| Variant | Result |
| --- | --- |
| Only urgent moves may add links | Imbalances grew until they were urgent: 14 moves a minute against 10, and the worst lane at 9.0 against 7.5 |
| A strained lane sheds ranges whatever that costs in links | 15 moves against 4 |
| No lane ever does | 7 moves against 12, but one seed left a lane at 1.12 of its capacity. So one does after 4 s at the largest handicap. |
| Handicaps fade five times as slowly | 1.4 moves against 6, but they all reach their cap, and the busiest lane 0.98 against 0.88 |
| Five links wanted | 5.0 links, the worst lane no better, and half as many moves again |

Moves are not near zero. What is left follows the hosts' drift and the rise and fade of handicaps, and each false alarm costs a move back.

On real processes, 10 compute and 20 memory nodes with 4 MiB ranges on one overloaded machine, two compute nodes were killed and restarted. One run each:
after the second return a lane had 6.4 links against 8.6 before, and 25 s later 6.2 against 7.2, though the worst had 10 against 9. There were 133 owner moves
against 111, and 296 changes of replicas against 449. Copies that small were gathered before too.

## Loads that move

The first version weighed a range by its present rate. On real processes under `--shape time-ordered`, moves copied more than
the writes themselves, and a hot spot that drifts made 277 copies a minute in the pretend cluster. A load now counts with a time
constant of 8 s on the way up and at once on the way down: 0 copies. While the cluster idles the last loads are kept, or each pause
would undo what a hot key had pushed aside.

The same real run showed that [backing off](planner.md) did not stop ascending keys from splitting. Recent keys stay in use for a moment,
so each split did divide the load when it was judged, and the tail was split every 300 ms: 63 ranges in 45 s. The planner now
notices that a range's median key only rises, and counts such a split as futile whatever it measures: 24 ranges, and the five
memory nodes took 18 to 23% of the writes each, against 13 to 26%.

An ascending range splits at its busy key when it is three quarters full. At full size, what it left behind was split once more. The front of
a run of deletes ascends too, so the key is never taken below the middle. Then empty ranges were seen hopping several times a second
between nodes as the large ones shifted, so a new copy stays for 10 s.

## Lanes with many ranges

A move of an owner had to gain 15% of a lane's fair load. With 150 ranges a lane none can, and a new compute node stayed empty. The slack now
applies to the gap that is left after the move.

That made the planner restless. On 60 real processes on an overloaded machine it moved about 10 owners and 12 copies a second for
minutes. Among 20 lanes some pair is always 15% apart over one second, and each range that changed owner was then gathered. A small gap must now
also show in rates averaged over 8 s, and copies follow an owner only after 15 s. With noisy rates in the pretend cluster, 15 moves and 9 copies in 20 s
became at most 3 of each, for one seed; [others give more](jittery-networks.md). The real run was not repeated with that overload.

## Joins

Any change of a range's bounds was taken for a split, to be judged against the range above. After a join the last range had none, so it was
never split for load again. A recorded test with joins found that.

## Draining

A drain of a memory node is a repair that waits its turn, so it shares that code. Its mark has a key of its own in etcd, because a node
overwrites its member record when it registers. A compute node's mark hangs on its lease: the usual reason to drain one is to restart it, and a
lasting mark would make the third drain of a rolling restart fail as "the last compute node".

## Cost

One decision over 3,000 ranges takes 25 to 45 ms of CPU on a machine at load average 140, 6 to 11 of them to draw the chart. A first search
that looked for the best swap afresh after each one grew with the square of the ranges; now each rule lists its swaps once a look.

Seeking large copies to gather at every look added up to 45%, so that is done every 2 s. The benchmark's `Decide` then took 24 to 33 ms in
four runs at load averages near 90, and 27 to 36 ms without the rules of "Links that last".
