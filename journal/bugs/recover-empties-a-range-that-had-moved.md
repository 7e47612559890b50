# A recovery emptied a range that had moved since its disks' snapshots

**Found by** an independent tester (a model), who tried to break the fixes to `weir recover`.

**How it showed.** All three copies of a range moved to other nodes, and then all disks were put back to snapshots from before. The advised recovery said that no copy was left,
started the range empty, and freed the three old copies.

**Cause.** The chart took the replica set from etcd's later route, and only members' copies count.

**Fix.** The route's set holds only while one of its nodes has a copy or may have one. Otherwise the best answering log names the set.

**Cost.** None seen. We did not look at a lone copy whose own log has taken it out of the set; by the code it still does not count.

**Test.** `CopiesAreKeptThatOnlyALaterRouteLeavesOut` in `src/control/recovery/reopening_test.cc`, which fails without the fix.
