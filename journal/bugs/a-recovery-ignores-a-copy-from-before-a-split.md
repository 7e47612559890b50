# A recovery ignored a copy from before a split

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** A node is stopped before a split, and is replaced. Later all three copies of the upper part are lost, while the lower part is served.
The old node is started. `weir recover --accept-loss` started the upper keys empty, and the old copy, which had them as they were before the split, was freed.

**Cause.** The old copy has the lower range's id. A recovery could use it only by reopening that range with its old bounds, which it does if the lower range is closed too.
Besides, a range that needed a new member preferred the node with such a copy, and filling it dropped the upper keys.

**Fix.** When a range has no copy, the plan names a donor: the node with the latest copy from before a split that has the range's first key. Only the donor gets the
founding fence. It opens the old copy's checkpoint as a second tree, replays the old log into that, and cuts it to the new bounds. The old copy is only read.
The other two replicas are filled from the new copy's checkpoint, so the three are equal. The new id depends on the donor, so two plans never give one id different
beginnings. If the donor's copy catches up meanwhile, the recovery plans anew. A new member is now put on a node with such a copy only for want of another.

**Failed attempts.** The first form granted the fence at once. The other replicas then found no checkpoint to copy, and the take-over lost its decree. Now the fence
is refused until the checkpoint is saved. Splitting the old copy in place was rejected: it would no longer match its own log. The simulator's runs did not reach the
path in 1,500 seeds, so some of them now end with this fault.

**Cost.** New fields in the `Take` and `Fence` calls; no stored format changed. A node with a copy from before a split is no longer preferred as a new member, so a few more files may be copied.

**Limits.** One copy is used for a range. Keys beyond its end, which a later join brought, start empty. The old copy still lost the upper keys if the lower range filled it first,
which is [a bug of its own](a-refill-drops-the-last-copy-of-the-upper-keys.md).

**Test.** `test_keys_go_back_to_a_copy_from_before_their_split` in `tests/test_recovery.py`, `ARecoveryFoundsARangeFromACopyFromBeforeItsSplit` in `src/testing/sim/scenarios/stays_closed_test.cc`,
and `ARangeWithoutCopiesIsFoundedFromTheLatestFromBeforeItsSplit` in `src/control/recovery/reopening_test.cc`.

**Since replaced** by [one rule for all recoveries](../recovery-by-founding.md), which draws on the latest copy of each key.
