# Kept copies waited for a split that needed them

**Found by** the simulator, in seed 97 of a build whose job scheduler examined new copies at once. That change was left out, and without it the seed takes another course.

**How it showed.** All three members of a range lost power, and one had a damaged file. An owner adopted the best log, and never served it. Both other members answered its catch-up that they keep their upper keys.

**Cause.** The best log had a second split that had not committed. `Follower::CheckUpperKeys` asked for later copies of all keys above the *logged* end.
The only later copy of the keys between the two splits was the damaged one. They could get no other until a kept copy had caught up.

**Fix.** A kept copy names the first key that it would drop. The owner checks the keys from there on, and its leave to drop them has that bound. If the catch-up would drop lower keys too, the copy stops and asks again.

**Failed attempts.** I first thought of asking only for the keys above the committed end. But the leave had no bounds, so it would also have covered the second split's.

**Cost.** A copy that missed several splits may need a check for each. That is not measured. `Sync` and its reply have changed.

**Test.** `AKeptCopyDoesNotWaitForTheKeysOfASplitThatNeedsIt`, which I built from the trace. Seed 97 was not run again, as that takes the change that was left out.
A first version of the test, which restarted the damaged node after the first split, failed with the fix too. I take it that the kept copy then needed the damaged checkpoint while the third member was down, but did not confirm that.
