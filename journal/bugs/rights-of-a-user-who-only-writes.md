# A user who may only write had one right too many, and one too few

**Found by** an independent tester (a model), on limits.

**How it showed.** `PEXPIREAT` with `GT` or `LT` told such a user a key's deadline. Its `STRLEN` got `NOPERM` through a proxy with `--user`.

**Cause.** The two conditions were missing from the list of those that reveal something. And a proxy reads the whole value for `STRLEN`, which the owner denied.

**Fix.** Comparing a deadline needs the right to read. Whether a key has one stays known to its writers, since the reply to `PERSIST` tells it. A denied read that wants only sizes is sent again as a transaction, which returns no more.

**Cost.** Such a `STRLEN` takes a second round trip and a log record.

**Test.** `test_a_writer_learns_sizes_but_compares_no_deadline`.
