# A proxy's lease added to that of its witness

**Found by** an independent tester (a model), on leases.

**How it showed.** A proxy and a compute node were cut off together for 125 ms. A client gave its `SET` up after 105 ms and wrote through another proxy. The first write replaced the second in 19 rounds of 24.

**Cause.** A compute node vouched for a proxy until its own lease ended, and each answer gave the proxy 90 ms more.

**Fix.** The answer now passes on the node's last contact with the memory nodes, with its age and its exceptions. The proxy counts from that contact, by [the same rule](a-zone-that-is-cut-off-is-never-fenced.md) as the node.
The node's own lease plays no part, so it may be longer. While a proxy asks, the node calls the memory nodes at the pace of the shortest lease.

**Not chosen.** An answer that is given at once has a contact that is up to 22 ms old. A stall of 45 ms could then fence the proxy. So the node holds a routine question until its next contact.

**Cost.** A new call on the wire. A proxy's lease is shorter by one round trip between the compute node and the memory nodes.

**Tests.** `tests/test_abandoned_writes.py`, `src/client/witnesses_test.cc` and `src/testing/sim/scenarios/abandoned_writes_test.cc`.
