# A planner that was cut off stayed in office

**Found by** two independent testers (models): on field faults and on deployment.

**How it showed.** One broken link from the planner stopped the replacement of a dead node's copy. A compute node with a wrong secret became the planner, and kept a
new cluster from opening.

**Cause.** The planner counted only the copies that it reached itself, and the office depended only on etcd.

**Fix.** For a replacement, a copy that the planner misses counts if its owner and etcd both hear from it. Freeing a copy stays strict. A planner resigns, and stays
out for 30 s, when nodes with a lease in etcd do not answer it. If they are few it first waits for twice `--replace-after`: each new planner starts that wait
anew, so quick resignations over a node that nobody reaches would keep it from ever being replaced.

**Wrong guess.** It first waited 10 s. A second tester (a model) saw that a crashed node's lease lasts 12, so it is now 15.

**Cost.** While a running node answers nobody, the office changes hands about every two minutes.

**Tests.** `ACopyThatOnlyThePlannerCannotReachCountsForAQuorum` in `src/compute/planner/repairs_test.cc`, `src/compute/planner/reach_test.cc` and `src/control/membership/membership_test.cc`.
The last two test new code, so they were not run without the fix. Both testers' scripts showed the bug before, and do not now.
