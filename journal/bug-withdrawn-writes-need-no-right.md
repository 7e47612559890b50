# A user without rights can hold up writes (open)

**Found by** an independent tester (a model), on the fixes to rights.

A hand-made native caller sent 66,000 withdrawn writes, each with a new client id and a number just under `WriteNumberMax`. Other users' `SET`s through that lane then got `BUSY` for 26 to 27 s, in two runs of two.
It also worked after the user had been removed. Nothing was lost.

**Cause.** The guard passes any withdrawn write, so that a forbidden write in doubt can be settled. Its logged refusal enters the retry table, and a full table raises the horizon.
Clients then number their writes 30 s past the horizon, which is over the limit.

That exception in the guard stays, since without it plain use ends in `UNKNOWN`. No fix has been tried. A client could go only just past the horizon when 30 s more would pass the limit.
There is no test, as the suite has no such caller.
