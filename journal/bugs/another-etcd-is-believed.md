# Another cluster's etcd was believed

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** One of cluster A's etcd members died, and cluster B's etcd got its address. A's planner wrote its routes there, after which B's status advised a recovery that emptied B.
A restarted compute node of A joined B, and A's clients overwrote B's keys.

**Cause.** Only two of the users of etcd checked the cluster's id, and a compute node has none when it starts.

**Fix.** The etcd client checks, for all of them. Before each call but a renewal it reads the member's cluster record, and passes over a member with another id. When a process first meets an id,
it asks the other members, and refuses if one differs. We did not go by etcd's own cluster id, which follows from its addresses and so is the same for a new etcd in the same place.

**Cost.** One more read for each call. A frozen member delays a start or a command by 2 s. A new process that reaches only the foreign member still cannot tell.

**Test.** `AMemberThatHoldsAnotherClusterIsNeverUsed` in `src/control/etcd/etcd_test.cc`, which fails without the fix.
