# A transaction that was sent again after BUSY ran without its WATCH

**Found by** an independent tester (a model), on clients, as a lead. A process test then showed it, by freezing the node between `WATCH` and `EXEC`.

**Cause.** Any `EXEC` ended the watches, and the manual said to send again after `BUSY`. A program that repeated `MULTI` to `EXEC` then wrote a stale balance unguarded.

**Fix.** After an error that may pass, the connection keeps those watches for a transaction with the same steps. Keeping them for any transaction would give a pool's next borrower [a nil that it misreads](a-refused-watch-swallows-a-payment.md).

The first versions missed these cases, which reviewers, testers and a developer (all models) found:

- The `EXEC` was refused before it had been read whole.
- A queued command got `BUSY` or `NOPERM`, and the `EXEC` got `EXECABORT`. That seemed hopeless, as the command may never have been seen. But the others were: a transaction in the watched group that has them in their order now counts as the resend.
- The owner gave `NOPERM`, or could not read a damaged value.
- Another watched transaction came between. The connection now remembers up to 64, within 8 MiB.
- The resend left out the conditions of its `EXEC`.
- The node itself gave the `EXEC` a `NOPERM`, as a right had been taken away since the commands were queued, or a condition named a forbidden key. Nothing told the watches how it had ended.
- A pipelined transaction was aborted before its `WATCH` had been answered. The next watched `EXEC` took that `WATCH` for a refused one, and dropped it.
- Transactions that were still in flight counted towards the 64, so a deep pipeline pushed a failed one out. Only failed ones count now.

**What no server can fix.** In each case below, a faulty program and a correct one send the same bytes, and both repeat them after any error. The first must never apply, and the second must.

| The faulty program | The correct one |
| --- | --- |
| It resends on another connection. | Another client sends that transaction, and never watched anything. Its node may not even have heard of the first connection. |
| It resends with other conditions. | A pool's next borrower [guards the same commands by a receipt](a-spent-watch-fails-a-guarded-posting.md). |
| It overlooks a refused `WATCH`, and resends after the `BUSY` of its `EXEC`. | The next borrower meets that `BUSY`, and resends. |

So the manual says to begin again at `WATCH`.

**Cost.** Each watched transaction is encoded and hashed once more, and compared with all that its connection has in flight, which was not measured. An unwatched transaction that looks like a resend may get one nil, unless it has conditions of its own.

**Tests.** `RefusedExec` in `src/proxy/resp/watch_test.cc`. `tests/test_resends.py` shows that a [guarded user](../guarded-users.md), who cannot watch, is safe from the resend on another connection.
