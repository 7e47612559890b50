# An owner without a quorum kept its range

**Found by** an independent tester (a model), on field faults.

**How it showed.** One replica was dead, and the owner's link to a second broke. The range refused writes for as long as that lasted, although other
compute nodes reached two replicas.

**Cause.** A successor needs offers from two replicas. The one that still heard the owner would not make one.

**Fix.** An owner that is out of touch with most of a range's replicas takes its claim back from those that it still reaches. It keeps the range until
someone wins it, and sends the claim on each new connection, because it may be the only witness that returning disks are old. The tester's outage became 0.8 s.

**Wrong guess.** We expected one successor. The cut-off replica has by then offered the range to all, so all try, and the epochs decide.

**Cost.** When a partition heals, a range that had no quorum may change owner needlessly.

**Test.** `AnOwnerThatReachesOneReplicaGivesWayThoughAnotherIsDead` in `src/protocol/lease/lease_test.cc`, which fails without the fix.
