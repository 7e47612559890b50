# A start on a left-over copy of one folder destroyed writes

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** An operator copied each node's `journal/` or data folder to a new disk, and left the old copy. Later the nodes started once with the former
setting. The ranges closed, and the operator put the settings right. Every disk was back, but 2,000 of 2,000 acknowledged writes were gone with old journals, and
1,200 and 4,800 of 101,000 with old data folders.

**Cause.** The copy has the pair's id, so it passed [that check](a-start-without-one-disk-destroys-writes.md). The node noticed an old disk, but ran on. Beside an old
journal it saved checkpoints that pointed past the real one. Beside old files it trimmed the real journal.

**Fix.** Once both halves have saved a run's number, each notes that in `node-shared-run`. A half that has less than the other's note is an older copy, and the node
refuses to start and changes nothing. `disk-replaced` says that the newer copy is gone.

**Rejected.** Comparing the two `node-run` files alone cannot tell an old journal from a crash between their two writes.

**Failed attempt.** Another tester (a model) broke the first form in two ways. It let the first start after an upgrade pass, as 0.1.2 wrote no notes, and 500 of 500 writes were lost. Now
a missing note counts as the half's own number. And a crash early in the first start on a replaced disk left a node that refused to start. Now the notes are lowered before `disk-replaced` is removed.

**What that left.** A copy that was taken during the node's latest run had that run's number, and folders that last ran under 0.1.0 or 0.1.1 had none. The node then counted as having an old disk, but ran, and
destroyed writes as before: a third tester (a model) lost 1,000 of 1,000. The [superblock](../superblock.md), which has replaced these files, ends that.

**Cost.** Two more small files are written at each start. One of a node's two disks that is put back to a snapshot needs `disk-replaced`, where the node used to start by itself.
Folders whose last start under 0.1.2 was killed between its two `node-run` files are refused too; one start of that release mends them.
Two tests that put back one half now make that file, and demand the same as before.

**Tests.** `test_a_left_over_copy_of_one_half_is_refused_and_costs_no_write` fails without the fix. `src/memory/node/folders_test.cc` has the rule, and a crash at each step.
