# Keys were left with no range, and `weir recover` exited with 0

**Found by** an independent tester (a model), on the operator's tools. The journal of joins had named another way to the same state.

**How it showed.** The three nodes of a range were gone, and etcd came back empty. The command said that no range was closed. Those keys answered `BUSY`, and no command gave them a range.

**Cause.** The command looked at the known ranges, and not at the gaps between them.

**Fix.** It starts an empty range in each gap once every memory node answers or is declared lost, and says so. At first it still exited with 0 while a node was silent. Now it exits with 1, and names the keys and the nodes.

A test of this failed once under load. The planner had moved the range below the gap just as the command looked, so the gap did not count as abandoned. The command now waits out such a move.

**Tests.** `test_keys_of_which_no_copy_and_no_route_is_left_are_reported_and_start_empty` and the one before it, in `tests/test_voting.py`.
