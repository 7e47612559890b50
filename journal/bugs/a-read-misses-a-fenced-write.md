# A read missed a fenced node's write, which then landed

**Found by** an independent tester (a model), on the clients, with a fuzzer of pipelines.

**How it showed.** Two memory nodes stalled for 0.7 s, as a compute node that had passed a `SET` on was killed. A `GET` that was sent 500 ms later gave the old value, and the next one the new. The manual says
that such a write has landed by the fence or never does, and advises that very read. It showed in 5 rounds of 5.

**Cause.** A write's deadline is checked when it is appended to the log. A read is served at the commit point of its arrival, which may lie before that.

**Fix.** An owner remembers which sessions have uncommitted writes in a range, and until when each is known to be live. Past that time it puts off the range's scans and holds, and lookups of keys with an
uncommitted write, until the session's writes have committed or its deadline moves. Clients ask again by themselves.

**Not chosen.** Having every read wait for all that was appended would tie each lookup to the disks. Parking the reads at the owner would save a few retries, but needs memory and a second look at their range.

**Cost.** A table lookup for each write through the Redis port; not measured. While commits stall and a sender is fenced or late to extend its deadline, those reads wait, and get `BUSY` after 3 s.

**Tests.** `src/testing/sim/scenarios/fenced_writes_test.cc`. All three failed without the fix.
