# A node whose lanes stood still was not fenced

**Found by** an independent tester (a model), on leases.

**How it showed.** Other programs crowded a compute node off its core for 0.8 s. A client gave its `SET` up after 500 ms, and wrote through another node. The first write replaced the second in 12 rounds of 12.

**Cause.** The lease thread has real-time priority, and renewed the lease whether or not any lane ran. That was meant to keep a loaded machine quiet.

**Fix.** Each lane and network loop notes the time four times in a lease period, and the oldest of those times [bounds the lease](a-zone-that-is-cut-off-is-never-fenced.md).

The thread that accepts connections had the same hole: a client could connect, send and give up while it stood still. Its stall fences only the connections that waited for it.
It also serves metrics and TLS handshakes, and a flood of those should not refuse everyone's writes.

**Not chosen.** The lane knows when its latest input arrived. That says nothing of earlier bytes, or of writes that it had begun before the stall.

**Cost.** A stall of one lane for 68 to 90 ms now fences its whole node, so a crowded machine gives more `BUSY`. An idle loop wakes 44 times a second more.

**Tests.** `tests/test_abandoned_writes.py` and the recorded `starve_lanes` stop single threads. `src/testing/sim/scenarios/abandoned_writes_test.cc` and `src/protocol/lease/lease_periods_test.cc` do so in virtual time.
