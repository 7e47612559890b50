# The hash in the users file logged in

**Found by** an independent tester (a model), on what the docs admit.

**How it showed.** A caller that knew only a user's `#HASH` was admitted on the native port.

**Cause.** The proof was an HMAC, keyed with that hash.

**Fix.** The caller also sends the password, under a key that is made from the hash and both greetings. The node hashes it and compares.

The first idea was SCRAM. But its verifier must be made from the password, and the file has only Redis's plain SHA-256. Whatever a node can derive from that, a thief can too. Only the password itself tells them apart.

**Cost.** 4 KiB more in a named user's handshake. A node now sees the password, as its Redis port always did. Without TLS, someone who has the hash, and who also overhears a login or poses as a node, learns the password. A password of over 4,096 bytes no longer works on the native port.

**Test.** `SealedPassword.TheHashInTheUsersFileDoesNotLogIn`.
