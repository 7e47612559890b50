# ioredis sent half a guarded posting again, and made money

**Found by** an independent tester (a model), who built a ledger from the manual.

**How it showed.** A default ioredis sent `MULTI`, `SET`, `INCRBY` and `EXEC NX` as four `call()`s, while the proxy was killed again and again. 142,583 payments of one cent made 142,588 cents.

**Cause.** The proxy died between two of the replies. ioredis sent only the unanswered commands again, so `INCRBY` ran by itself on the new connection. The manual offered a receipt as a cure for resends, and named only `call()`.

**Fix.** ioredis names itself by `CLIENT SETINFO LIB-NAME`. On its connections a node holds the replies from `MULTI` on, and sends them in one piece once it has read the `EXEC`.
A node that dies has then answered all or none, so ioredis sends again either the whole transaction or only its `EXEC`. That gets `UNKNOWN`, where `ERR` said that nothing had changed.

The replies must not wait for the result of the `EXEC`. ioredis would then send an applied `multi()` again, which it now fails.

We first held this to be impossible, as a node could not tell ioredis from a client that awaits each reply. An independent reviewer (a model) pointed to the name.

**Cost.** An ioredis program that awaits the reply to `MULTI` waits 250 ms for it, once on a connection, and again after each transaction that it sends in one piece.

**Fix of the advice.** The manual now says to give the transaction to the client as one pipeline. ioredis sends a pipeline again only whole, and fails one that was answered in part.
`examples/node/payments.cjs` does so, and guards its transfer with `EXEC IFEQ`, as a watch would be [lost with the connection](a-planned-stop-drops-a-watch.md).

The tester also doubted the recipe for a transfer between groups, by reading. It named a receipt only for the credit, so a debit that was sent again after its pending key had gone would count twice. The debit now has a receipt that stays.

**Tests.** `src/proxy/resp/resends_test.cc` and `tests/test_halved_postings.py`. `tests/test_shared_clients.py` runs the recipes on shared redis-py and ioredis clients through pauses, kills and stops, and audits the money.

## What is left

The client still gets half of the replies if the network cuts them in two, if it awaits each or falls silent for 250 ms, or if it does not name itself.
The new connection then shows a plain `INCRBY`, whose `EXEC` may follow after any delay. Until then the bytes are those of a client that must be served. Redis has the same fault.

A [watch that is lost with its connection](a-planned-stop-drops-a-watch.md) leaves no trace on the new one either. A node could only refuse ioredis every `WATCH`.
We do not: no ioredis program that uses it could then write at all, and the manual promises that this client works with its default settings.

A [guarded user](../guarded-users.md) is refused both the plain `INCRBY` and the `WATCH`, as `tests/test_resends.py` shows.
