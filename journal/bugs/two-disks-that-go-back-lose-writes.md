# Two disks that went back lost writes in silence

**Status: fixed.** Independent testers (models) found it. One rolled two disks back by under 2 s. Another rolled them back by 8 s while etcd was down.

A range's third copy was away or behind, and the other two acknowledged a write. They and the owner died, and both disks
returned as they were before it. The range opened without the write, and the status was healthy.

## Cause

A node notices an old disk by its mark in etcd, and these disks were no older than their marks. Every stored byte was as after a power cut just before the write, after which the range must open.
So something besides the two disks has to record each write before it is acknowledged.

We first held that no fix exists, since waiting for the third copy stops writes when one node fails, and waiting for etcd stops them when etcd does.
An independent reviewer (a model) saw that whichever answers first will do.

## Fix

A record commits once three members hold it, or once a quorum holds it and etcd has marks from that quorum which cover it. The owner asks for the marks when the third copy is 3 ms late.
Two old disks then either leave a copy, or count as lost and close the range. A mark names only what was durable, so a power cut closes nothing.
The voting rule and the stored formats are as before. The protection begins once a range's owner and memory nodes run 0.4.0.

Under `--ack memory` any disk from within a run shows a crash, so one mark for each run is enough.

The first version had two faults:

- It waited 5 ms for the third copy at every write. Beside a node that was always a little slow, writes took 7.2 ms where a scenario allows 4. Now the owner asks at once for 250 ms after etcd was the quicker.
- It counted a new member as the third copy at once. Two disks from before the change do not name that member, so no take-over waits for it. Now it counts once the change has committed.

The reviewer's design also let a fourth memory node note the commit point. We did not build that. After a power cut every range would have to wait for every memory node, and one that stayed away would keep all ranges closed until an operator came.

## Cost

Under `--ack disk`, while a memory node and etcd are both away, that node's ranges take no writes, get no new owner and get no new copy. That is so in a cluster of any size, and also during an election in etcd.

With three memory nodes and etcd on one disk, at 10,000 writes a second, the median write took:

| | Before | After |
| --- | --- | --- |
| All nodes up | 1.2 ms | 2.2 ms |
| One memory node dead | 1.3 ms | 9.2 ms |

Each figure is from one run of 4 s on a crowded machine. Larger clusters space their marks by up to 20 ms to spare etcd, so their writes wait longer. That was not measured.

## What is left

If the third party loses its record too, the stored bytes are again those of a power cut. So three faults together can still lose a write: two disks and etcd, or three disks.
Since 0.5.0 etcd must [go back to the disks' own moment](../old-disks.md) for that.

## A take-over amid a change

It was read that an owner which takes over just as a set of two gains a third member counts that member at once. But no set has two members. A range is founded and recovered on three, of which one may be absent, and only a set of four shrinks.

A developer (a model) found the same mistake in a set of four that is in no swap, as the releases before 0.2 logged it. The new owner took the new member for a third copy, and two disks from before that record lost a write.
Now every take-over of four members counts the last only once its start record has committed. Such a take-over needs etcd if an old member is away.

## Tests

`tests/test_two_old_disks.py` and `two_old_disks_test.cc`, with `AnAdoptedNewMemberIsNoThirdCopyEither` and `NoSetShrinksToTwo`. The models' `MARKS` cases allow any two rollbacks or losses, and fail if one mark is enough.
