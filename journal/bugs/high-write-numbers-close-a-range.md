# Absurd write numbers closed a range to all writes

**Found by** an independent tester (a model), on clients and rights.

**How it showed.** A caller of the tester's own, whose user might only read one key, sent 66,000 transactions with new client ids and the number 2^63 + 5. From then on every write to that range got `BUSY`, also after a restart and a split.

**Cause.** A retry table with too many clients raises its horizon to their median number. Clients ignored a horizon past 2^63. By reading, there was a second way: numbers over 100 years ahead were admitted but never aged, so they could fill the table for good.

**Fix.** One limit, `WriteNumberMax`, now bounds what an owner admits, what ages and what a purge forgets, and clients follow a horizon up to it. It is 2^63 plus twice the wall time.

**Designs that I dropped.** The tester proposed to refuse numbers over 100 years ahead. But a caller could put the horizon just below that, and a client goes 30 s past the horizon, so it would stay over the limit for ever. That is why the limit rises faster than time.
An owner whose clock had once leapt further than that would have closed its ranges too. That is why the limit is past all clocks.

**What is left.** By the code, a caller that aims at the very limit gets other clients' writes refused for up to 30 s each time. A horizon that an earlier release stored above the limit stays.

**Tests.** `TheHighestNumbersAreForgottenAndPassed` and `ANumberThatNobodyCouldPassIsRefused`. The second took over a check from `ANumberThatNoClockReadsShutsNobodyOut`, which had demanded that an admitted number is never forgotten.
