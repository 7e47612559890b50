# A reused address joined two clusters

**Found by** four independent testers (models): on field faults, the C++ client, the operator's tools and deployment.

**How it showed.** A node died, and a node of another cluster got its address. Clients read and overwrote the other cluster's keys, and
`weir dump` exited with 0 and the other's data. TLS and different secrets did not prevent the last.

**Cause.** The handshake named no cluster, so whoever listened at an address was believed.

**Fix.** Both greetings carry the cluster's id, under the proofs. A mismatch counts as unreachable, and the status names it. Nodes know the
id from joining, commands from etcd or `cluster.json`, and a client from its program or from the nodes that it is given.

**Cost.** 128 more bytes each way in a handshake. A client must be made anew to use a new cluster at the old addresses.

**Tests.** `tests/test_identity.py`, which fails without the fix, `src/common/io/security/handshake_test.cc` and `src/client/client_test.cc`.
