# The simulator called a proxy healed too soon

**Found by** an independent reviewer (a model), in a sweep of 13,334 seeds at 97548e09.

**How it showed.** In seed 12840 a write got `BUSY` after the cluster had healed. Its proxy lost its lease 83 ms after a partition had ended.

**Cause.** The answers that the partition had held came in one burst, and began a lease period. No witness ruled out a pause from that very moment on, so the proxy fenced itself once more.
That is safe, and [a known cost](a-slow-answer-hides-a-pause.md) of losing all witnesses at once.
The simulator should have waited for it. But `FrontEnd::settled` took the answer to a question from before that lease period as proof that the period would last.

**Fix.** Only a question from the present lease period counts. No call is excused, and the product is unchanged.

**Test.** That seed failed without the fix and passed with it. Later changes may give it another run.

A developer (a model) who did not write the change has read it. It only waits for a stricter state, and excuses no call.
