# A memory node that cannot reach etcd keeps its ranges from writes and repair

This bug is open. Only the status and the planner are mended.

An independent tester (a model), on the core, cut one of four memory nodes off from a sound etcd, then killed another and declared it lost.
The ranges that the two shared took no writes and got no new copy until the link was mended. The status said to wait. In one run two ranges also closed for reads. No data was lost.

With one copy away, a commit needs the marks of both others in etcd, also for the record that adds a new copy. Only a memory node itself writes its mark.

- The status now begins with the node, what it stops and what mends it. The lines of single ranges below that still say to wait.
- The planner looked only at its own contact with etcd before it moved or split a range that lacks a copy. Such a move cannot commit, and closes the range for reads.
  Now every caught-up copy must hold a lease in etcd too. A move in the seconds before that lease runs out is still possible. The tester's closed ranges were not traced to such a move.

An independent tester (a model), on those fixes, found three gaps, which are mended:

- A range that is stuck with four members, three of them caught up, did not count as lacking a copy. A drain moved such ranges, and closed 2 of 12. The planner now counts the members.
  An operator's move or a fail-over still closes such a range, as `CommitCheck` is content with three answers (read).
- The status lost its line once the ranges were closed. A closed range now counts if just one of its members is down.
- Under `--ack memory` the line was false, as one mark covers a node's whole run. It now says when it holds, and so do the like words about an etcd that is down.
  A first attempt left the line out there. But a node leaves that mark up to 2 s after its first write, and a cut just after that write stopped the writes in 6 of 20 runs.

A full fix would have another node write the mark. That needs a new call, and must keep a late mark from replacing that of the node's next run. It was not attempted, for lack of time.
Committing without the mark would let an old disk lose acknowledged writes unnoticed.

`test_copies_without_etcd.py` tests the status, and `Planner.MovesNoRangeThatLacksACopyWhileAnotherCopyIsOutOfTouchWithEtcd` the planner, which made two moves without the fix. So it did in `NorOneThatHasAFourthMemberBesideTheAbsentOne`. `test_open_marks.py` shows what is open.
