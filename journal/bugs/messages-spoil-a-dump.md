# Progress messages spoilt a dump, which exited with 0

**Found by** an independent tester (a model), on backups.

**How it showed.** `weir dump FILE 2>&-` replaced a good dump with one that began "Dumping: 0%", and exited with 0.

**Cause.** The dump's file got the free descriptor 2.

**Fix.** The program first fills each standard descriptor that is closed. Looking for the same mistake, we found that
`weir dump - 2>&1` mixed the two as well. An output that is also standard error is now refused.

**Failed attempt.** We first filled all three with `/dev/null`. A second tester (a model) showed that `weir dump /dev/stdout >&-` then exits with 0 and dumps
nowhere. Input and output now get a folder, which cannot be reopened as a file.

**Cost.** None.

**Tests.** `tests/test_dump_files.py`. Its tests of closed and shared streams fail without the fix.
