# A refill dropped the last copy of the upper keys

**Found by** an independent tester (a model), on the disaster procedures.

**How it showed.** A node is away while a range splits. All copies of the upper part are then lost, and the node returns. The lower part's owner filled its copy
from a checkpoint, so `weir recover --accept-loss` could only start the upper keys empty. The command did the same when it reopened the lower part first, and when it reopened that
part from the old copy itself and a live range lay between it and the lost one. The copy was also filled, or freed by the planner, when an upper key was damaged in all later copies.

**Cause.** A checkpoint from after a split replaces a copy's whole tree, and nothing asked whether the upper keys were anywhere else. A recovery in place cuts its copies to the range's end.
The planner did wait for the upper ranges to be whole, but took a damaged copy for a whole one.

**Fix.** One rule, `quorum::LastKeys`: a copy may drop keys only if a later, undamaged copy of each is seen. A replica that is offered a narrower checkpoint stops, and its owner asks
all memory nodes, twice a second, until it has seen such copies. The chart applies the same rule, so the status names the kept copy and its keys, no new member is put on it, and
`weir node lost` does not wait for it. A recovery founds a range with such copies under a new id, out of its best copy, so it needs none of them changed. It no longer waits for the lower range to be served
before it takes the upper keys from a copy that this range is waiting for. The planner frees no left-over copy while all later copies of some of its keys are damaged.

**Failed attempts.**
- An earlier fix kept the upper part as a replica of its own, in a new stored format. Such replicas were not always freed, and showed as gaps.
- The owner detached a replica that refused, and fenced it again. One in quarantine then no longer counted, so recoveries and take-overs did not end in the simulator. Now it keeps its ticket.
- The recovery left kept copies out of the set. Then two nodes were no longer enough to reopen a range.
- Reopening the upper range first was rejected: the range below may have joined it, and must be ended before.

**Cost.** A range that needs the kept copy for its quorum stays closed until a copy of the upper keys returns, or their loss is accepted. Otherwise it runs on two copies meanwhile.
A copy that missed a split waits for one round of inventories before its import. New fields in the `Sync` call; no stored format changed.

**Limits.** The search comes before the import, so upper copies that are lost during it are not noticed.
If the best copy of a closed range is sealed, damaged or has yet to apply a join, the range is reopened in place. Kept copies are then left out, which may take another node, and the best copy itself is cut.

**What it missed.** Damage counted only once its node had found it, so a key that was damaged unnoticed in all later copies was still dropped. So were upper keys when a copy caught up from the log.
[One rule for all freeing](../freeing-copies.md) has since closed both: a later copy now reads its files first.

**Test.** `tests/test_missed_splits.py`, `src/testing/sim/scenarios/missed_split_test.cc` and `src/protocol/quorum/last_keys_test.cc`.
