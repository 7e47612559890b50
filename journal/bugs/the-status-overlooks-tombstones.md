# A left-over copy kept a range closed, and the status said to wait

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** A range that had just been split off moved to three other nodes, which were then lost. A node with a left-over copy was started.
Every take-over was refused, but the status said "wait", and `weir recover` exited with 0 and did nothing. In the same state `weir node lost` said
"No range needs NAME any more" of a node that held the only current copy.

**Cause.** The two other first nodes had tombstones, which a take-over sees. An inventory left them out, because a tombstone is put to rest and
only waking replicas were listed. So the status took those nodes for founders that had yet to apply the split. `node lost` looked only at the replica set of the copy that answered.

**Fix.** An inventory also lists the last 1,024 tombstones that came to rest. Each take-over wakes those that bar it, so they are always among them.
`node lost` counts a closed range that may have moved to the node.

**Failed attempts.** Having the take-over mark the left-over copy as forgetful would not do: the status would count one lost copy and two sound ones. Listing
every tombstone was rejected, as they are kept for ever and the reply would outgrow its frame.

**Cost.** Up to 8 KiB in an inventory.

**Test.** `tests/test_left_over_copies.py` fails without either fix.
