# Reads across ranges can starve (open)

**Found by** a reviewer (a model), who noticed that a test had been left out of the sanitizer builds for it.

**How it shows.** With one owner 60 ms away and steady writes to two ranges, a `RANGE` over both gets `BUSY` each time. Nothing wrong is returned.

**Cause.** Such a read holds the commits of all its ranges at one instant, and a hold ends once it has delayed a write by 20 ms.

**Why it is open.** Longer holds would let one distant reader delay everybody's writes past 50 ms. Reading without holds needs one clock or counter for all ranges, which is another design.
We did not try either.

**Holds cannot be both short and far apart.** No answer may depend on clocks, so only messages can show that two holds overlapped: word of each one's start must reach the other before its end.
The two holds together therefore last at least a round trip between their owners, in whatever order they are taken. At 60 ms one of them delays a write by 30 ms or more, against the 20 ms that are promised.
So for owners that are far from each other, either this read or those writes must give way, and it is the read that can be told `BUSY`.

**A part could be fixed, and was not.** Where only the client is far away or slow to poll, a compute node could take the holds on its behalf. That needs a new call, served by a lane's router
instead of its owner, and in the simulator too.

**Test.** `tests/test_open_waits.py`, expected to fail. It showed the bug in 3 runs of 3.

**`test_backups` stays out of the sanitizer builds.** Under TSan it passed 4 runs of 4 on 32 cores with a load average of 100 to 190. On two of those cores it failed its one run, for another
cause: the compute nodes did not answer the status in time for a minute.
