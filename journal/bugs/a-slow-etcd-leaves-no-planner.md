# A slow etcd left the cluster without a planner

**Found by** an independent tester, with a proxy that delayed each request by 0.8 s. A dead node's copies were not replaced in 40 s, against 5 s with etcd frozen, and a restarted compute node exited.

**Cause.** A compute node's lease lasts 3 s. Up to six calls of two requests each lie between its grant and its first renewal, so from about 0.4 s a request no lease lasted. The planner then left an office that nobody else could take.

| Option | Why not |
| --- | --- |
| Renew on a thread of its own | The key that first uses the lease still comes two requests after the grant, which fails from 1.5 s a request |
| A longer lease for all | A failed planner and a frozen owner would always be replaced later |
| Double the lease whenever one has run out | A node that was frozen would take that for a slow etcd |
| Time the grant, and lengthen the lease by six times that (chosen) | |

The grant is a write, so it also shows an etcd whose syncs alone are slow. A lengthened lease is taken anew each minute, and so returns to 3 s. A lease that ends before its first use is a reason to try again.
The planner now stays until another is elected. Its steps were always safe beside another planner's.

**Not done.** `weir_etcd_trouble` does not count slowness. The node logs a warning instead.

**Tests.** `ANodeJoinsThroughASlowEtcdAndKeepsItsLeaseAndTheOffice` in `src/control/membership/membership_test.cc`, and `test_a_planner_stays_in_office_until_another_is_elected`.
