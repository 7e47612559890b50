# A planned stop ended connections between WATCH and EXEC

**Found by** an independent tester (a model), who built a ledger from the manual.

**How it showed.** Eight ioredis clients debited one wallet under `WATCH`, while the compute nodes were restarted in turn. There were 914 receipts and 871 debits.

**Cause.** A stop waited for an open `MULTI`, and for two seconds only, but not for a watch. ioredis reconnects without an error, so its `EXEC` ran unguarded on another node.
An `EXEC` that had been parsed, but still waited for room or for the fence, was dropped too.

**Fix.** A connection is served from `WATCH` or `MULTI` until its `EXEC` has begun. Whether to cut it off is now decided before each command, since a client whose transactions follow each other closely is inside one at the end of every turn.

**What is left.** A client may leave a watch open for good, so the wait has bounds: 10 s in all, and 5 s of silence. Past them, as after a crash, ioredis goes on unguarded. No server can see that, because the new connection
shows a plain transaction. It could only [refuse that client every `WATCH`](ioredis-resends-half-a-posting.md#what-is-left). The manual tells its users to guard with `EXEC IFEQ`, which needs no state on the connection.

**Cost.** A forgotten watch delays a stop by up to 10 s. A client that never reads now delays it by 16 s, where it was 8.

**Tests.** `WaitsFromWatchToExecWhileTheClientGoesOn` and the two after it, in `src/proxy/resp/stop_test.cc`. The tester's script then had 665 receipts and 665 debits.
