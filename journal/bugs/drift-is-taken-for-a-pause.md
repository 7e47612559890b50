# A clock's drift was taken for a pause, again and again

**Found by** a maintainer, in the trace of [a failed seed](two-seeds-fail.md). One clock ran 3.4 times as fast as another, whose node was fenced every 87 ms.

**Cause.** An answer from [the midst of a pause](a-slow-answer-hides-a-pause.md) splits it in two, so the detector adds up a witness's gain over at least two steps. Steady drift added up in the same way.
By the arithmetic, that takes over twice the pace with prompt answers, and about a third more with slow ones. The thousandth that NTP may cause was always allowed for.

**Fix.** A pause shows in two steps at most, so the least gain of the last four is drift. It is taken off all but one step of the sum. Taking it off every step would hide pauses that follow each other.

**What remains.** A node may be fenced while those four steps pass, and once by a witness that drifted since it was last asked. Beyond about 3.6 times the pace, each step looks like a pause.

**Tests.** `SteadyDriftDoesNotKeepFencingAndHidesNoPause` and `PausesThatFollowEachOtherAreNotTakenForDrift`.
