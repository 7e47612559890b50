# A test kept a copy that lacked the last write

**How it showed.** `test_a_recovery_from_before_a_join_gives_every_key_a_range[kept-deleted]` spun for 27 minutes under TSan, beside a healthy cluster.

**Cause.** The test wrote two values of 256 KiB, stopped one node at once, and later recovered from that node's folder alone. A write is acknowledged by two copies, so the third may lack it.
The rows then differ, and pytest's diff of the two values does not end.

**How we know.** We forced the state, with one more write after the node had stopped. Just those two keys differed, and every row equalled what the node had held, so the answer was right.
The worker was still in `difflib` when it was interrupted after 150 s. The logs of the first failure are gone, so that run itself could not be examined.

**Fix.** `write_without` stops another of the three nodes for the last write, so the kept copy must have it. The test compares the rows by `differences`, which names keys only.
`tests/test_missed_joins.py` had the same premise, and has the same fix.
