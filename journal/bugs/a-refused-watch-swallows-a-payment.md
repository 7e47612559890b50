# A refused WATCH swallowed the next payment, or left its EXEC unguarded

**Found by** an independent tester (a model), who built a ledger from the manual.

**How it showed.** Two threads shared one redis-py client and ran the example of payments, while the proxy paused for 200 ms. `credit` said that a new payment had been credited already, 16 to 18 times in 20 pauses.
In a second form, `WATCH` got `CROSSSLOT`, the client overlooked that, and its `EXEC` overwrote another's write.

**Cause.** A `WATCH` that got `BUSY` stayed on the connection, so that its `EXEC` would not run unguarded, and that `EXEC` replied nil. But redis-py returns such a connection to its pool without `UNWATCH`.
For the next borrower's `EXEC NX`, nil means that the receipt exists. A `WATCH` that was refused as it was parsed left no trace at all.

**Fix.** After any refused `WATCH`, the next `EXEC` is an error. An `EXEC` goes to the store only if each watched key has an id, so no path that refuses a command has to remember the watches. It gets `BUSY` otherwise,
which the next borrower may repeat. One that was invalid, too large for the parser, or inside `MULTI` gives `EXECABORT`.

I found a third form by reading: `WATCH k` (refused), `GET k`, `WATCH k` passed as guarded, although the read came before the watch. A repeat now counts only if no other command came between.

**Not chosen.** Forgetting a refused watch, as Redis does. ioredis raises nothing for an error in a pipeline, so its `EXEC` would run unguarded.

**Cost.** A borrower who watched nothing may get one error. redis-py's `transaction()` used to repeat itself after that nil, and now raises `BUSY`. Redis lets a transaction go on after a `WATCH` inside it.

**Tests.** `src/proxy/resp/watch_test.cc`. The tester's script then lost none of 973 payments.
