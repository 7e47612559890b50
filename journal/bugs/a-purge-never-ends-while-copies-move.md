# A purge neither ended nor timed out while copies moved

**Found by** two independent testers (models), on expiry and on the operator's tools.

**How it showed.** In a growing store with a feed, a purge with `--timeout 20s` still ran after 120 s. One that a snapshot held up ignored its time-out too.

**Cause.** Any import sent a node back to its first step, with another ten seconds for the feed's readers, and all nodes must be clean at once. The time-out began again whenever any node's wait changed.

**Fix.** A checkpoint names the purge that has cleaned it, and a copy that is filled from it is clean at once. Freeing a clean copy restarts nothing either. So only the unclean copies can set a node back, and they run out. The command times each cause by itself, and a node names a snapshot before any other cause.

**Not taken.** Pausing the planner's moves: repairs and drains must go on. Giving the ten seconds only once: an unclean import may add log that readers have yet to read.

**Cost.** A field in the reply to `FetchCheckpoint`. A purge that one node holds up now fails while others are still rewriting.

**Test.** `ACopyOfACleanCopyLeavesItsNodeClean`, `ACopyOfAnUncleanCopyIsPurgedToo` and `PurgePatienceTest`. The simulator again demands that a purge ends in seeds with snapshots: its operator closes those that the purge names.
