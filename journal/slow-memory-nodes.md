# A memory node gets no more than it keeps up with

## The problem

An independent tester (a model) added a node whose disk took 3 MiB a second to three that carried 4 MB a second. It got an equal share of the copies, fell behind within 40 s, and never lost one. When another node died, writes waited for 5 to 7 s.
A new copy must keep pace only at the moment that it joins, and a repair replaced only copies that were away or had failed.

A rebuild had a cap on each target and none on a source. On paper, 150 GB over 12 targets asked 800 MB/s of each of the two nodes that had those ranges' last copies.

## The rule

A node **lags** from when one of its copies has been behind the other two for a second, until none has been for ten. A slow node's copies catch up now and then, so a rule for each copy would never fire.
A node that lags gets no copies for balance. After `--replace-after` those that were behind are replaced like a draining node's, if some other node keeps up, and it gets none for half an hour.

A repair begins no copy of over 256 MiB while one of the range's nodes is a possible source of four. The owner draws the source from the two, so a source sends about twice a target's 128 MiB/s.

## The options

These were weighed on paper only.

| Option | Why not |
| --- | --- |
| Learn each node's capacity, and give it a share of that size | A lag shows only that the capacity is lower. Finding it would take the node to its limit again and again. |
| Spare a node that is catching up after a restart | Its progress does not show while it copies a checkpoint. Replacing those copies moves the same bytes, to more nodes at once, and costs a move back later. |
| Have the source pace its replies | It cannot tell a rebuild from a copy that a quorum waits for. |
| Give each node ten partners, so that a rebuild has many sources | A compute node sends fewer packets the fewer replica sets it has, and on real machines the packets were the limit. |

## What is left

A relieved node is tried again after half an hour, and a new planner does not know of it. A rebuild has as few sources as the lost node had partners, which was two to eight.
The rules have run in the pretend cluster only (`repairs_test.cc`, `replica_balancer_test.cc`).
