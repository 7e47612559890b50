# A dump renamed another's unfinished file over the good one

**Found by** an independent tester (a model), on backups.

**How it showed.** Someone removed `FILE.weir-partial` during a dump, and started a second. The first then gave the second's half-written file
the name `FILE`, and exited with 0.

**Cause.** It renamed, and on failure removed, by name, without checking that the name was still its own file.

**Fix.** Both check first. Linux cannot rename by descriptor, so some microseconds remain between the check and the rename, in which the
file would have to be both removed and made anew. Two leads nearby were mended with it. A link to a file that did not exist yet was replaced, and is now
followed. And the folder is opened at the start, so that one that cannot be opened fails the dump before the old file is gone.

**The fix's own bug.** Following links had no bound, and a second tester (a model) made it loop. It now stops at 40.

**Cost.** None.

**Tests.** `tests/test_dump_files.py`. Its tests of another's draft and of a link fail without the fix.
