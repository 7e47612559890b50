# A new client takes a stranger for its silent cluster (narrowed, and open)

**Found by** a reviewer (a model), who read [the check of a client's addresses](bug-a-client-takes-the-first-cluster-that-answers.md).

**How it showed.** A client had no cluster's id and two addresses. One had passed to a cluster with the same password. The other, its own, answered after 1 s, as it does when
the first packet is lost. The client read the stranger's value.

**Cause.** One answer was believed once the other addresses had been silent for 250 ms. That time was chosen to fit within a write's patience.

**Fix.** The client waits until a silent address's connection has timed out, and that wait no longer uses up a call's patience. The 250 ms stay only where more addresses have
answered than are silent, so that one dead machine of three does not slow every start.

**No full fix is possible.** Take a client whose first address answers and whose second stays silent. Either the first is its own and the second is a dead machine, and it must go on, as
the manual promises. Or the first is a stranger, and the second is its own and frozen. It receives the same bytes in both runs, for as long as it cares to wait. Only
the id parts them, and `Client::Create` accepts that.

**Considered, on paper.** Asking the silent address for life, and failing once another cluster answers there. That undoes no write, and would stop every running client of the right cluster
on the day that a long dead address is reused.

**Cost.** A client without an id waits 2 s for its first answer, instead of 250 ms, if half or more of its addresses are silent. A closed port costs nothing.

**Tests.** `SeedCheckTest.ALoneAnswerDoesNotSpeakForASeedThatIsLate`, which read the stranger's value without the fix. `tests/test_open_clients.py` freezes the client's own node, and is expected to fail.
