# Kept copies wait for a split that needs them (open)

**Found by** the simulator, in seed 97 of a build whose job scheduler examined new copies at once. That change was left out, and without it the seed takes another course.

**How it showed.** All three members of a range lost power, and one had a damaged file. An owner adopted the best log, and never served it. Both other members answered its catch-up that they keep their upper keys.

**Cause, by reading the trace, and not confirmed.** The best log had a second split that had not committed. `Follower::CheckUpperKeys` asks for later copies of all keys above the *logged* end.
The keys between the two splits can have none until that split commits, which takes one of the kept copies.

**No fix was tried.** Asking only for the keys above the committed end is not enough: the leave to drop keys has no bounds, so it would also cover the second split's.

**Test.** None yet.
