# A successor that is cut off keeps its claim

**Found by** an independent tester (a model), on the core.

**How it showed.** One replica was frozen, and a new owner's link to a second broke between the fence and the commit of the start record. The range stayed closed for the 40 s watched, although another compute node reached two replicas. Stopping the cut-off node reopened it.

**Cause.** `LeaseHolder::WithholdStrandedClaims` knew the replicas only of ranges that had been served.

**Fix.** `StartWatch` tells the lease holder of the replicas as soon as the log is adopted. So a starting owner [gives way as a serving one does](an-owner-without-a-quorum-keeps-its-range.md). In one run of the tester's script, all ranges were then served 0.8 s after the cut.

**Cost.** One more task between threads when a range starts, which was not measured.

**Test.** `Scenario.ASuccessorThatLosesItsQuorumBeforeItServesGivesWay`.
