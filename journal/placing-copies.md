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
through all of them. Gathering nearly doubled the copies made in the last column, 732 against 382, which is why it stops at 32 MiB.
Large ranges that have become scattered stay so; swapping their owners would be the next step.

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
