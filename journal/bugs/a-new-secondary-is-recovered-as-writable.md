# A new secondary was recovered as writable

**Found by** reading, when [the order of phases](../secondary-roles.md#the-order-of-phases) was designed.

**How it showed.** With no planner at work, a cluster was demoted or began to follow, and then lost all its copies. `weir recover` reopened its keys empty, and they took writes.

**Cause.** Only the planner wrote the cluster's role to etcd, at its next look.

**Fix.** The command that changes the role writes it too. `weir demote` succeeds only once etcd has it, and a follower loads nothing before. The commands, the planner and the nodes now share one function, which never lowers the hint. The planner's own write could.

**Not chosen.** The hint could be written before the first range enters the phase. A demotion that then reached no range would leave a hint of a term that never began, which no promotion undoes.

**Cost.** `weir demote` exits with 1 while etcd is away, although it has made the ranges read-only. A backup that heeds a promotion does not wait for etcd, as its primary must stop in any case.

**Test.** `test_it_stays_read_only_if_all_copies_are_lost_before_a_planner_has_looked`.
