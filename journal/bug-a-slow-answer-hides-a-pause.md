# A pause that stopped the node's clock could go unnoticed

**Found by** an independent tester (a model), on leases, with a preload that held the monotonic clock back.

**How it showed.** A write that was begun before a pause of 120 or 170 ms landed late, in 3 rounds of 51.

**Cause.** The tester guessed two, and both were in the code. A node compared only a witness's last two clock readings, so one from the midst of the pause split it into two steps that each looked harmless.
And a witness's first answer, which can show no pause, let the node renew its deadlines. We do not know which of them struck.

**Fix.** A reading is kept until a later one rules out a pause since then. Only such a later one lets a new reading of an owner's clock come into use.

**What remains.** A node's own lanes share its stopped clock. If nobody took their ranges, they may log an old write in the moment before the first answer. A proxy also misses a pause if all the witnesses that it has read fail during it.

**Designs for that.** None was built.

| Idea | Verdict |
| --- | --- |
| The Redis lane holds each write until a witness has ruled out a pause since it arrived | The pause can fall just after that, while the write waits in the owner's queue. |
| The owner gives such a write its place on arrival, and logs it only after a reading of its replicas' clocks. Later reads and writes of its keys wait behind it. | It seems right, since whatever was sent after the pause then follows the write or finds it refused. It adds a round trip to each write from the owner's own machine. |
| A proxy takes a leap in an owner's clock for a pause | Those readings are 4 s apart, so a slewing clock would fence it each time. A lane that it has never read shows nothing. |
| A proxy ends its lease period if no witness spans some stretch of it | It is right, but fences at each full change of witnesses, perhaps also at the first, from the seeds to the roster. |

**Cost.** After a change of witnesses, a first write to a lane may wait for one more renewal.

**Tests.** `src/protocol/lease/lease_periods_test.cc` has one for each cause. The tester's run was not repeated.
