# A start on empty mount points aged the real disks

**Found by** an independent tester (a model), who tried to break the numbering of runs. That fix had caused it, and no release had it.

**How it showed.** etcd was wiped while the cluster was down. Two nodes ran for 5 s on empty mount points, and then on their real disks. The range stayed closed for fear of lost writes, although every disk was whole.

**Cause.** With no mark in etcd, the real folders are not listed as former ones, and so are compared with the stand-in's run. That is always later.

**Fix.** A run goes into the mark only once it holds a range. The tests of runs now give their node one.

**Failed attempts.** Comparing runs only within one pair of folders was rejected: it would also excuse real disks whose stand-in has acknowledged writes.

**Cost.** If the stand-in does get a copy and etcd has no earlier mark, all the real disks' copies count as old, not only that one.

**Test.** `EtcdClerkTest.AStandInThatHeldNoRangeAgesNoFolders` fails without the fix.
