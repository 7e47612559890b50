# A lost checkpoint that nothing refills kept files for good

**Found by** the project's own fault test. `test_damage` in `tests/test_promises.py` failed once in CI, on a branch that had one more kind of such checkpoint. We did not see that test fail on 0.1.2.

**How it showed.** On 0.1.2 we damaged both copies of a tombstone, of a joined range and of one that a drain had moved. An unlisted sorted file on that node was still there a minute later.

**Cause.** A lost checkpoint's files cannot be told from strays, so a node keeps them all until the range is saved again. No owner fills a range that has left the node or no longer exists.
Nothing reads such files either, so their damage is never mended.

**Fix.** The inventory says that a node has lost checkpoints. Once every key is served from three undamaged copies that have caught up, the planner has the node write them off.
The node saves a tombstone for each that is still empty, which frees the files. The call names the node's incarnation, so a late one cannot reach a later loss.

**Rejected on paper.** Freeing the files after some time: they may be the last copy of a closed range, and an operator may yet put its checkpoint back. A final tombstone: the range may live on elsewhere, and it would bury those copies.

**Cost.** Wire version 9. While any range lacks a sound copy, the files still stay; the status is not healthy then.

**Tests.** `tests/test_lost_checkpoints.py`, and `LostCheckpointsAreWrittenOffOnlyWhileEveryKeyHasThreeSoundCopies` in `src/compute/planner/repairs_test.cc`.
