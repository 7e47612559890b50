# A recovery never ended if its new copy was interrupted

**Found by** the simulator, in seed 40023958 of 9cc2e9c, with faults beyond the promises.

**How it showed.** `recover --accept-loss` reopened a range with one node absent and not declared lost. The first attempt to fill the empty copy failed, as its source was being repaired.
The copy was then filled, and the range said "waiting for a quorum" until the command gave up.

**Cause.** An empty copy counts only under the fence of the take-over. After any failure it is attached anew, in quarantine, and waits for a commit by the other two. The lane took each repeated request
for the one that it was already carrying out.

**Fix.** A repeated request begins the recovery again, if its start record has not committed and a member in quarantine leaves too few that count. Nothing has been acknowledged by then.

**Failed attempts.** None. The damaged source looked like the cause, but it was repaired within 20 ms.

**Cost.** A copy that is under way at that moment starts again.

**Test.** `Scenario.ARecoveryWithoutOneNodeEndsThoughItsNewCopyIsInterrupted` in `src/testing/sim/scenarios/stays_open_test.cc`.
