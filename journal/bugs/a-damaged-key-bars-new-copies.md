# A range with one key damaged in every copy could get no new copy

**Found by** a reading of the documents.

**How it showed.** `weir node lost` waited for ever, and the range's sound keys stayed at two copies.

**Cause.** A damaged copy gave no peer its files until it was repaired, and each repair waited at that key.

**Fix.** The damaged files are copied as they are, with zeros for what cannot be read. The same blocks fail their checksums on the new node, so the key stays an error,
and the new copy joins the wait for a good file. No stored format changes.

That could cost data, so three things must hold. The source's repair has heard from every other member that it is damaged at the same keys, or that member is declared lost
or is the asker. The asker holds nothing. And the copy stands in for a member that is gone, which is also the first to leave the set.

**Rejected on paper.** A rebuild that records a stretch as lost and goes on. It would give up keys that a file put back could still bring.

**What is left.** A repair still stops at that key, so damage beyond it is not mended, and a live copy may be the only one that can read some later key. Hence no live
or absent member is replaced by a damaged copy, and none that is far behind is overwritten by one: a drain of such a range waits. Its older runs are still not merged.

**Cost.** Three more calls change in wire version 8.

**Tests.** `test_a_lost_copy_is_replaced_though_one_key_is_damaged_in_all` in `tests/test_damage.py`, `src/testing/sim/scenarios/damage_test.cc`, and `FilesTakenAsIsGiveTheSameAnswersAndTheSameErrors`.
