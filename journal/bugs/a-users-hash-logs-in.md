# The hash in the users file logged in

**Found by** an independent tester (a model), on what the docs admit.

**How it showed.** A caller that knew only a user's `#HASH` was admitted on the native port.

**Cause.** The proof was an HMAC, keyed with that hash.

**Fix.** The caller also sends the password, under a key that is made from the hash and both greetings. The node hashes it and compares.

The first idea was SCRAM. But its verifier must be made from the password, and the file has only Redis's plain SHA-256. Whatever a node can derive from that, a thief can too. Only the password itself tells them apart.

**Cost.** 4 KiB more in a named user's handshake. A node now sees the password, as its Redis port always did. A password of over 4,096 bytes no longer works on the native port.

**An overheard login.** Without TLS, that key let anyone with the hash unseal the password. From wire version 12 it also has the secret of an X25519 exchange, whose public keys are the greetings' nonces.
That costs a node one new key for each connection, and both sides one derivation for a named user.

**Posing as a node.** Without TLS, someone with the hash who posed as a node still learnt the password. The caller could not tell the two apart, as the hash was all that a true node knew of it. From wire version 14 [a password is sent only under TLS](../passwords.md), which closes this.

**Tests.** `src/common/io/security/sealed_password_test.cc`.
