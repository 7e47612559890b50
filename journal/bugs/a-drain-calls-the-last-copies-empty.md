# A drain called the nodes with the last copies of some keys empty

**Status: fixed.** An independent tester (a model), on the operator's tools, found it.

etcd lost its data, and a recovery ran while only one stale node was up. It reopened the lower keys of a range that had since been joined. That made the joined range obsolete, although its three copies alone had the upper keys.
The status said that no node knew of those keys. `weir node drain` called each of the three nodes empty, and `weir node lost` said that no range needed it. The next recovery started the keys empty.

## Cause

All three commands went by the cluster view, which leaves out obsolete ranges.

## Fix

- A drain also counts every copy in the node's own inventory. A failed copy counts only if it has keys that no range has.
- A lost node cannot be asked. So while some keys have no range, `weir node lost` says that the node may hold their last copy, and to keep its disks. It still exits with 0, as it is a step of a recovery.
- The status names the nodes that have copies of such keys.

## Cost

A drain waits until the node's obsolete copies are freed. `weir node lost` takes 2 s longer while some keys have no range, as a split also shows that for a moment.

## Test

`tests/test_last_copies.py`, and `StatusTest.NamesTheNodesWhoseEarlierCopiesHaveTheKeysOfAGap`.
