# A client took the first cluster that answered

**Found by** a developer (a model), who ran a tester's case on deployment again after [clusters had been named in the handshake](a-reused-address-joins-two-clusters.md).

**How it showed.** One of a client's three addresses had passed to a node of another cluster, with the same password. Of 12 new clients, 3 had their write acknowledged by that cluster.

**Cause.** A client without a cluster's id kept the id of the first node that it met, and chose that node at random.

**Fix.** It learns no route until all its addresses have answered, refused it, or been silent for 250 ms. If two clusters answer, its calls fail with `kInvalid`.
A majority does not decide, as two addresses of three can be reused as well as one.

**What stayed.** [If only the other cluster answers](a-client-takes-a-stranger-for-its-silent-cluster.md), nothing tells the client so. Release 0.2.0 therefore requires the id, and has dropped this check.

**Cost.** Such a client connects to each of its addresses, and its first call waits 250 ms if one is silent.

**Test.** `src/client/seed_check_test.cc` of 0.1.3, which failed without the fix.
