# `weir recover` starts a range empty although a copy that is no member holds its keys

**Found by** a reviewer (a model), as a lead. It was confirmed in the code that plans a recovery, and not on real processes.

**How it showed.** All members of a range were declared lost, and a node answered with a copy whose own log does not name it: a learner, or one that had logged its removal. The range counted as having no copy.

**Cause.** Only members' copies counted, and the best log said who the members were.

**Fix.** If no member can have a copy, the chart counts the node with the best one as a member too. The range is still closed, and a recovery reopens it from there.

**Failed attempts.** The first scenario removed a member, but an owner does not send a member the record that removes it. A learner is the likelier case.

**Tests.** `ACopyThatItsLogDoesNotNameCountsOnceNoMemberCanHaveOne` in `src/control/view/cluster_view_test.cc`. `ACopyThatItsOwnLogDoesNotNameCanBeReopened` in `src/testing/sim/scenarios/given_up_test.cc` shows that the take-over works, as it did before.
