# The retry table outgrew a fence's reply

**Found by** two independent testers (models): on the C++ client and on backups.

**How it showed.** 1.3 million short-lived clients each made one small write. At the next change of owner the range closed for good with
"the peer sent a malformed frame", and `weir recover` failed in the same way.

**Cause.** The table's bound counted 12 bytes for a write and nothing for its client, who takes 17 more. A table that counted as 15 MiB took 32,
which is more than a frame.

**Fix.** Clients count, and a table holds at most 65,536. Past that it raises its horizon until the newer half is left. The rule is in the table
itself, so it also applies to one that is read from disk. A table of 1.5 million clients that 0.1.0 had written was served and writable 3.7 s
after the upgrade.

**Failed attempts.** We first let replies take 128 MiB, so that stored tables would open. They did not: each fence took about 1.1 s on each memory
node, and two contenders fenced each other for ever. We undid that. We then counted 128 bytes a client, their cost in memory. That failed a test
of the memory budget, because small tables do not age while idle; so it is 20.

**Cost.** A write in doubt ends as `UNKNOWN`, where a retry would have settled it, if 32,768 other clients have written to its range since.

**Tests.** `src/protocol/log/retry_table_test.cc`. The test of the count fails without the fix; the test of the bound needs the new constant.
