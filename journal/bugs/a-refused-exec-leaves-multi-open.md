# An EXEC that was too large left its MULTI open

**Found by** an independent tester (a model), on clients.

**How it showed.** An `EXEC IFNE` with a value of over 1 MiB got `ERR`, and redis-py returned the connection to its pool. The next `GET` returned `QUEUED` as its value, and the next `SET` was never stored.

**Cause.** The parser skipped the command without telling its name. So the transaction was doomed, as for any queued command, but not ended.

**Fix.** The parser names what it skips, and a skipped `EXEC` ends its transaction and watches. That also covers one that is refused for lack of memory. It costs nothing.

**Test.** `RefusedWatch.EndsWithItsTransactionAtAnExecThatIsTooLarge`.
