# A take-over waited for ever for a frozen replica

**Found by** an independent tester (a model), on the core.

**How it showed.** An owner died while one replica alone had an uncommitted split, or over 64 KiB of writes. That replica answered the successor's fence and froze. The range stayed closed for the 40 s watched, although two sound replicas held all that was acknowledged.

**Cause.** The other two had to fetch the end of the adopted log from it. The log counted as lost only once its holder detached, and a frozen one stays attached.

**Fix.** Until the start record commits, `StartWatch` probes the replicas every 250 ms. If a quorum of voters answers and no holder does, the take-over begins anew. The tester's outage became 0.5 s.

**Rejected on paper.** A time limit on the start. A start may need a long copy, and each new fence would break that off.

**Cost.** A holder that stalls for over 250 ms at that moment may cause a needless take-over.

**Test.** `ATakeOverDoesWithoutTheOnlyHolderOfItsLogIfThatFreezes`, which fails without the fix.
