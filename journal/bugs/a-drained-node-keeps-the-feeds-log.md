# The feed's log lost copies with each drained node and each lost disk

**Found by** an independent tester (a model), on the operator's tools. The lost disk was a known issue.

**How it showed.** Each `weir node drain` was interrupted, and each node was removed once the status said `drained`. After three, `FEED READ` gave `EXPIRED` ten seconds into a retention of an hour.

**Cause.** Only the command's own process handed the log over, and the status went by ranges alone. Nothing copied the log of a lost disk.

**Fix.** The planner has the files of draining nodes copied, and the command only waits for that. The status says `drained` only once three other nodes cover each file. Whenever the set of disks has changed and every range has three copies, the planner has all files copied that fewer than three nodes cover.

**Not taken.** Looking for short files all the time. Replicas write and remove their files at different moments, so the newest and the oldest always seem short.

**Cost.** Each change of the disks, and each new planner, may copy those files of each range needlessly; not measured. A drain now fails if files are damaged or find no room, where it used to say so and succeed. A node takes no file during the later steps of a purge, or the nodes would give each other what they had just removed.

**What was left.** A stretch that a replica had skipped kept two copies until the disks or the planner next changed, and the scrub did not read the feed's files. [Looking for short files all the time](../feed-copies.md) ended both, once the nodes said which files only seem short.

**Test.** `tests/test_feed_copies.py`.
