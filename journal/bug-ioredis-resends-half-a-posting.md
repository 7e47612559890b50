# ioredis sent half a guarded posting again, and made money

**Found by** an independent tester (a model), who built a ledger from the manual.

**How it showed.** A default ioredis sent `MULTI`, `SET`, `INCRBY` and `EXEC NX` as four `call()`s, while the proxy was killed again and again. 142,583 payments of one cent made 142,588 cents.

**Cause.** The proxy died between two of the replies. ioredis sent only the unanswered commands again, so `INCRBY` ran by itself on the new connection. The manual offered a receipt as a cure for resends, and named only `call()`.

**No server can fix all of it.** There are two places to try, and I built neither.

- On the new connection, it could refuse the `INCRBY`. But the `EXEC` behind it may come in a later packet, after any delay. Until then the bytes are those of a client that sends a plain `INCRBY` and waits, which must be served.
- On the old one, it could keep all replies back until `EXEC`. But a client may send `MULTI` and wait for `OK`, as `redis-cli` does, and that looks like one whose next packet is late. So `OK` must leave alone after some time, and the node can die just then.

A delay in either place would make the fault rarer and slow every other client. Redis has the same fault.

**Fix of the advice.** The manual now says to give the transaction to the client as one pipeline. ioredis sends a pipeline again only whole, and fails one that was answered in part.
`examples/node/payments.cjs` does so, and guards its transfer with `EXEC IFEQ`, as a watch would be [lost with the connection](bug-a-planned-stop-drops-a-watch.md).

The tester also doubted the recipe for a transfer between groups, by reading. It named a receipt only for the credit, so a debit that was sent again after its pending key had gone would count twice. The debit now has a receipt that stays.

**Tests.** `tests/test_shared_clients.py` runs these recipes on shared redis-py and ioredis clients through pauses, kills and stops, and audits the money. `tests/test_open_resends.py` shows the fault that is left.

## Review

An independent reviewer (a model) read ioredis 6.2, and built nothing. The argument assumes that a node cannot tell ioredis from `redis-cli`. But by default ioredis sends `CLIENT SETINFO LIB-NAME ioredis` on each connection. On those connections a node could do two things.

- **Refuse `WATCH`,** and name `EXEC IFEQ` in the error. No working program could then rely on a watch that a reconnection drops. That ends the [lost watch](bug-a-planned-stop-drops-a-watch.md), and breaks every ioredis program that uses `WATCH` today.
- **Hold the replies from `MULTI` to `EXEC`,** and send them in one piece. A node that dies has then answered all or none, so ioredis sends all or none again. A `MULTI` whose `EXEC` does not follow in time is refused. No other client is slowed.

The second makes the halved transaction rare, but not impossible. The network can still cut those replies in two, or the connection can break just after that refusal. Neither helps if the client does not name itself.
