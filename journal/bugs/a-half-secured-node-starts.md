# A half-secured node started

**Found by** an independent tester (a model), on deployment. The open etcd in the deployment guide was found by a reviewer.

**How it showed.** With a password and no secret, a caller with a wrong password could drain nodes. With a secret and no password,
any Redis client could read and write. Both took nodes on loopback. The guide's main path also started etcd open to the network.

**Cause.** A node demands only the credentials that it has, and the check for both ran only for ports beyond loopback.

**Fix.** A node refuses a password without a secret, and a compute node a secret without a password. The guide now uses TLS and client
certificates for etcd from its first step. Its flags are those of `weir local up --tls`; it was not run on several machines.

**Cost.** Such nodes no longer start until they are given the other file.

**Test.** `Exposure.HalfOfTheCredentialsIsRefusedOnLoopbackToo`. Two process tests used half-secured nodes, and now give both files.
