# A long sorted batch got `kUnknown` from one crash

**Found by** an independent tester (a model), on [the fix for long batches](a-batch-of-over-30-s-fails.md).

**How it showed.** A C++ client sent 110,000 sorted puts of 1 kB to three owners over 10 Mbit/s, and the owner of a later range was killed. In 4 runs of 6, about 2,000 puts ended as `kUnknown` some 85 s later. None was lost or applied twice.
Without the kill, or with that of the earliest range's owner, all were acknowledged. The client of 0.4.0 fails on shorter batches too.

**Cause.** `Dispatcher::MustHold` lets a resent write pass only if it is older than the first that its new lane holds. Later ones wait behind the rest of the batch. A write in doubt must keep its number, so it goes stale there.

**Fix.** A write in doubt is held only behind an earlier write of its group. Such writes have all been sent once, so they are no more than one connection was given.

**Test.** `LongBatch.HoldsUpNoWriteInDoubtThatComesToItsOwner`, whose three writes all ended as `kUnknown` before. The tester's run on a real link was not repeated.

**Leads of that tester, not traced.** A planned stop twice refused the rest of a batch on a slow link, with 0.4.0 too. One run at 3 Mbit/s gave `kBusy` before any fault.
