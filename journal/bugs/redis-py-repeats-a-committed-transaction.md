# redis-py's transaction() repeats a transaction that has committed

**Found by** an independent tester (a model), on clients. It is a limit of the protocol, from which a [guarded user](../guarded-users.md) is safe.

**How it showed.** Default clients added 1 to a wallet with `transaction()` while compute nodes were killed. Three runs had 3, 2 and 4 more credits than calls. The manual said that unanswered commands fail with that client.

**Cause.** While it watches, redis-py turns a lost connection into `WatchError`, even after `EXEC` has left, and `transaction()` starts again.

**No server can fix it.** A node can always die between the commit and the reply. The repeat reads the new balance, so its bytes are those of a second payment. Redis has the same fault.
The manual now says so, and asks for a receipt, which the example already had.

**Tests.** `tests/test_resends.py` shows that a guarded user is refused that call, and that the example counts once. `tests/test_shared_clients.py` runs the example through kills.

## Review

An independent reviewer (a model) tried three ways out on paper, and the claim stands.

- Replying before the commit trades a double payment for a lost one.
- Refusing a transaction that equals the last one misses the repeat, which writes a new balance.
- The owner could refuse every `WATCH` of a key until the last `EXEC`'s client has shown, by a further command, that it got its reply. But that client may send none, and its repeat may come at any later time. So one idle or dead client would close the key until an operator stepped in.
