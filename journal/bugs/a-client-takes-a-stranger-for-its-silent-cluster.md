# A new client takes a stranger for its silent cluster

**Found by** a reviewer (a model), who read [the check of a client's addresses](a-client-takes-the-first-cluster-that-answers.md).

**How it showed.** A client had no cluster's id and two addresses. One had passed to a cluster with the same password. The other, its own, answered after 1 s, as it does when
the first packet is lost. The client read the stranger's value.

**Cause.** One answer was believed once the other addresses had been silent for 250 ms. That time was chosen to fit within a write's patience.

**First fix, in 0.1.** The client waited until a silent address's connection has timed out, and that wait no longer used up a call's patience. The 250 ms stayed only where more addresses have
answered than are silent, so that one dead machine of three does not slow every start.

**Why no wait is enough.** Take a client whose first address answers and whose second stays silent. Either the first is its own and the second is a dead machine, and it must go on, as
the manual promises. Or the first is a stranger, and the second is its own and frozen. It receives the same bytes in both runs, for as long as it cares to wait. Only
the id parts them. We had called that "no full fix is possible", as we took it for granted that the id must stay optional.

**Considered, on paper.** Asking the silent address for life, and failing once another cluster answers there. That undoes no write, and would stop every running client of the right cluster
on the day that a long dead address is reused.

**Fix, in 0.2.0.** `ClientOptions::cluster_id` is required, and the handshake has no exception for clients any more. All the guessing is deleted, and with it the wait for silent addresses.
`weir bench`, `dump` and `restore` already read the id from etcd. The error for a malformed id does not repeat it, since a program that filled the options by position
now has its password in that place.

**Cost.** Every C++ program must be given the id and built again.

**Tests.** `src/client/client_cluster_test.cc`, and `test_a_new_client_never_writes_to_a_stranger_among_its_addresses` in `tests/test_identity.py`, which freezes the client's own node.
Before the fix, that test's write without an id reached the stranger.
