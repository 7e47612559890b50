# A user without rights could hold up writes

**Found by** an independent tester (a model), on the fixes to rights.

A hand-made native caller sent 66,000 withdrawn writes, each with a new client id and a number just under `WriteNumberMax`. Other users' `SET`s through that lane then got `BUSY` for 26 to 27 s, in two runs of two.
It also worked after the user had been removed. Nothing was lost.

**Cause.** The guard passed any withdrawn write, so that a forbidden write in doubt can be settled. Its logged refusal enters the retry table, and a full table raises the horizon.
Clients then numbered their writes 30 s past the horizon, which was over the limit.

**Fix.** A lane takes 16,384 forbidden withdrawals a minute, from all connections together. That cannot fill a table before it ages.
A user with the right to one key could do the same with plain writes. So a client now goes only just past a horizon that is beyond any clock, where the limit rises twice as fast as its numbers.

**Cost.** Past that count, a write in doubt whose user has lost its right ends as `UNKNOWN`, not `NOPERM`. Clients and proxies of 0.3.0 have only the first protection.

**Tests.** `UserGuard.ButNotSoManyThatARangeForgetsOtherClients` and `WritesTest.AHorizonJustUnderTheHighestNumberShutsNobodyOut`.
