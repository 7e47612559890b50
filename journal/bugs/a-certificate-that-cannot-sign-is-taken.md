# Nodes took a renewed certificate with which no handshake succeeds

**Found by** an independent tester (a model), on clients.

**How it showed.** A renewal had a key on secp256k1, a slip for secp256r1. All nodes took it, and every new connection failed, those of `weir status` too.

**Cause.** A node checked the chain, but not that TLS can sign with the key.

**Fix.** Before a process takes a certificate, it answers its own greeting with it, in memory. So no list of allowed kinds is needed.

**Cost.** One signature for each reading of the files.

**Test.** `test_the_documented_certificates_and_mistakes_with_them` in `tests/test_security.py`.
