# A password that its hash does not give away

## The problem

A users file may list a password as its SHA-256, as Redis's does. That hash was [first enough to log in](bugs/a-users-hash-logs-in.md) on the native port, so the caller began to send its password too, sealed by a key made from the hash.
An X25519 exchange then kept it from whoever overheard the login. But whoever had the hash could still pose as a node without TLS, and unseal the password. A test showed that in a dozen lines.

No better sealing helps. If the hash is all that a true node knows, then a thief of the hash knows all that a true node does.

## The rule

A caller sends its password only under TLS. Otherwise it proves a key, which is made from the password and cannot be made from its hash. A node gets that key from a `>PASSWORD` rule. [The handshake](../docs/formats/handshake.md#named-users) has the bytes.

| Option | Verdict |
| --- | --- |
| The key is an HMAC that is keyed with the password | Wrong. HMAC replaces a key of over 64 bytes by its SHA-256, which is the very hash in the file. PBKDF2 has the same trap. So the password is the HMAC's text, and the tests use one of 84 bytes. |
| Under TLS, send the password at once | It is the least code. But the holder of a stolen certificate would then collect passwords, which took the hash as well before. |
| Under TLS, keep the sealing | It is safe, but the cipher would stay for good, and each login would carry 4 KiB. |
| **Under TLS, send it only when the node asks, and has proved that it has the hash** | **Chosen.** A `>PASSWORD` user never sends it. Without TLS the same answer is a refusal that names its cause. |
| A new kind of hash in the file, as SCRAM's verifier | It would let a hashed password work without TLS. It needs a rule that Redis lacks and a command to make it, for people who keep hashes secret and yet run without TLS. Not built. |
| A proof of knowing the hash's preimage | It is possible in theory, but far more code than all of the handshake. |

## The upgrade

The caller must refuse at every wire version, or the thief would claim to be a node of 0.4. We ran proxies of both releases against two compute nodes, which were both old, mixed and both new, and wrote to a range of each.

| Caller | Node | Without TLS | With TLS |
| --- | --- | --- | --- |
| 0.4.1, any user | Either | Works. It still gives its password to a thief of the hash. | Works |
| New, the default user | Either | Works | Works |
| New, a named user | 0.4.1 | **Refused**, with the advice to upgrade the compute nodes first | Works |
| New, `>PASSWORD` | New | Works | Works |
| New, `#HASH` | New | **Refused**, with the two ways out | Works |
| A Redis client at a compute node's port | Either | Works | Works |

The manual already upgrades proxies and C++ programs last, so only `#HASH` without TLS needs a step. A compute node's Redis port checks its users itself, and proves the secret to other nodes.

## What it costs

A `#HASH` user's login takes one more round trip. Any other named user's is 4 KiB shorter. A file with `>PASSWORD` gives its reader the password, as it always did.
The sealing and X25519 remain only for wire version 13, and can go with it.

**Tests.** `src/common/io/security/sealed_password_test.cc` plays the thief on both sides, at both versions, with and without TLS.
