# A proxy with a user gave BUSY, or a value, where a right was missing

**Found by** an independent tester (a model), on clients and rights.

**How it showed.** After a `WATCH` that got `NOPERM`, `EXEC` got `BUSY`, so a program that retries never ended. A pipelined `GET` of a write-only key got the value of the `SET` before it.

**Cause.** Such a proxy does not know its user's rights. It took every refusal of a `WATCH` by an owner for a passing one, and it answered the `GET` itself.

**Fix.** A denied `WATCH` aborts its transaction. A proxy with `--user` sends such a `GET` to the owner.

**Cost.** There, a `GET` waits for the `SET` of its key before it, and so does the next `SET`. That was not measured.

**Tests.** `AbortsTheNextExecIfTheOwnerDeniedIt` and `test_a_writer_does_not_read_back_its_pipelined_write`.
