# A broken spare was chosen for ever

**Found by** two independent testers (models): on storage and on field faults.

**How it showed.** A node with no copies had a failed disk. Each replacement chose it as the emptiest, and stayed with it. The status showed it as sound.

**Cause.** The inventory told only of copies with contents, and the present learner always ranked first.

**Fix.** The inventory tells of a failed journal, the status names it, and no copy goes there. For every other cause, such as a spare that cannot reach its
peers, the planner watches a learner's progress. One that makes none for `--replace-after` ranks last, so several broken ones take turns.

**Cost.** None seen. Progress is the node's count of fetched bytes and the copy's position, so a stuck copy is noticed only once that node's other copies have arrived.

**Tests.** `ANodeWhoseDiskHangsIsReplacedLikeOneThatIsAwayAndIsNoSpare` and `LearnersThatMakeNoProgressTakeTurns` in `src/compute/planner/repairs_test.cc`. They use
the inventory's new fields, so they were not run without the fix. Both testers' scripts showed the bug before, and do not now; one needed a column of the status counted anew.
