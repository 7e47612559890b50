# Journal files that were lost with the extent went unnoticed

**Found by** fuzzing, before 0.1.0, and left open.

**How it showed.** With `extent` and the oldest whole files gone, a replica lacked writes and counted as whole.

**Cause.** Only the extent says where the journal begins. Without it, recovery took the oldest file that was left for the first.
Calling every lost extent a gap had been rejected, as one bad sector would then cost a node all its copies.

**Fix.** The extent has a second copy, `extent-copy`. Losing one costs nothing, and losing both is a gap.

**Cost.** Two more syncs for each journal file that is made or retired, normally in the background. A folder of 0.1.0 has one copy
until its first start. Its speed was not measured.

**Test.** `FilesThatAreLostWithTheExtentAreMissed` in `src/memory/journal/journal_test.cc`, which fails without the fix.
