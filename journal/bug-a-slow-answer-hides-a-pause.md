# A pause that stopped the node's clock could go unnoticed

**Found by** an independent tester (a model), on leases, with a preload that held the monotonic clock back.

**How it showed.** A write that was begun before a pause of 120 or 170 ms landed late, in 3 rounds of 51.

**Cause.** The tester guessed two, and both were in the code. A node compared only a witness's last two clock readings, so one from the midst of the pause split it into two steps that each looked harmless.
And a witness's first answer, which can show no pause, let the node renew its deadlines. We do not know which of them struck.

**Fix.** A reading is kept until a later one rules out a pause since then. Only such a later one lets a new reading of an owner's clock come into use.

**What remains.** A node's own lanes share its stopped clock. If nobody took their ranges, they may log an old write in the moment before the first answer. A proxy also misses a pause if all the witnesses that it has read fail during it.

**Cost.** After a change of witnesses, a first write to a lane may wait for one more renewal.

**Tests.** `src/protocol/lease/lease_periods_test.cc` has one for each cause. The tester's run was not repeated.
