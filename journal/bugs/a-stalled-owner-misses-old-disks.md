# An owner that stalled did not notice old disks

**Status: fixed**, since 0.5.0 by [counting missing evidence against a copy](../old-disks.md), which replaced the wait that is described here. A developer (a model) found it when stalls failed `test_old_disks.py` in 4 of 12 runs. That was taken for a fault of the test. An independent reviewer (a model) found that the manual promised more.

Three memory nodes returned on old disks, and etcd had lost their marks. The owner still ran, but stood still just then. Another node opened the range without an acknowledged write, and the status was healthy.

## Cause

Only the owner remembered its commit point, and only its own take-over used that. It also forgot the point once it was deposed.

## The fix of 0.4

A take-over of a range whose members have mostly restarted asks the last owner for its commit point. If the best log is shorter, the copies count as lost and the range closes. A node remembers the commit points of at least the last 16,384 ranges that it has lost.

Each compute node watches whether etcd's marks vanish or go back. If they have, or etcd cannot be asked, it waits for the owner until that answers, refuses connections, has a new address or is declared lost.
A compute node that started after the loss has seen nothing vanish. So each memory node also says in its answer to a fence whether it found no mark at its start, which has the same effect.
Otherwise it waits 250 ms. Always to wait would make a plain power cut need an operator whenever a compute machine stays off.

## Cost

After a restart of most of its memory nodes, a range opens one round trip later, or 250 ms later if its last owner is silent. After a loss of etcd's data it stays closed for as long as that owner is silent. The status names that owner.

## What that left

Each of these needs a take-over by a compute node that started after etcd's loss.

- It knows no owner, as the owner has been silent since before the wipe. Neither etcd nor any disk names one, so it sees just what it would after a power cut that wiped etcd, when the range must open.
  A fix needs the log to name its owner, which is a new stored format. A compute node that did see the loss could pass the route on; that was not built.
- etcd was restored, with marks no later than the disks. Every stored byte is then as after a power cut at which the owner's machine stays off.
  The same holds once the memory nodes have left new marks and restarted again.

An owner of release 0.3.0 cannot be asked, and a memory node before 0.4.1 does not say that its mark was missing.

An independent tester (a model) found a third case. A restore of etcd with raised revisions hid the loss from a node that had run throughout, as it compared only revisions.

## Tests

`tests/test_stalled_owner.py` and `stalled_owner_test.cc`.
