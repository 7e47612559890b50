# A recovery from a damaged copy did not end

**Found by** an independent tester (a model), who tried to break the fixes to repairs.

**How it showed.** Two copies were wiped, and the third had eight bad bytes in one sorted file. In four runs `weir recover --accept-loss` had not ended
after 70 to 150 s, and in one it advised running itself. The status did name the damage. Putting the two disks back afterwards restored every key.

**Cause.** A damaged copy gives its files away only if some other member is damaged at the same keys, and the rest are gone. Two empty members met neither condition.
The command counted their attempts to fill as progress, so it never gave up.

**Fix.** If no other copy that answers has any of the range's keys, the recovery says so in its order, and the empty members take the files with their damage.
The damaged keys stay errors, and a good file that is put back still mends all three copies.

An older copy may have what the damaged one lacks, so it is never overwritten. If it is too far behind to catch up, the command stops within about 20 s, and names the damage and both ways out.

**Rejected on paper.** Counting every empty member as gone. One that has yet to apply a split is empty too, and its copy of the range below may hold the key intact.

**Cost.** Three calls change in wire version 9. A recovery whose best copy is damaged also stops if its other copies need over 20 s to catch up; it can be run again.

**Tests.** `tests/test_damaged_recovery.py`, and `ADamagedCopyIsPassedOnOnlyIfNoOtherHasItsKeys` in `src/control/recovery/reopening_test.cc`.

**Since found** by an independent tester (a model): if a spare took the place of an absent node, that node's intact copy is neither used nor named when it returns, and the recovery's output does not
mention the damage. The tester also notes that the new tests bound the command only by the harness's 600 s, where the old one gave it 10 s.
