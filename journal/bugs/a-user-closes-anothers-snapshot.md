# A user closed another's snapshot

**Found by** three independent testers (models), on limits, the feed and restores.

**How it showed.** A user put its own bounds into another's id, and its `SNAPSHOT CLOSE` ended that snapshot. A C++ close with the true id got `kDenied`, but had ended the part in the user's own ranges.

**Cause.** The rights were judged by bounds that the caller chose, or by one key of each range. The owner then removed the pin by its number alone.

**Fix.** Each call names the whole interval, and the guard judges that. The snapshot's number is a hash of that interval and a salt, so the owner can tell a false one. An id for all keys still closes any snapshot, as the status suggests.

Comparing the interval with the pin's bounds is not enough. A pin has only its range's part, so a user who may read one whole range could still spoil the snapshot. That check alone guards snapshots from before the upgrade, which last a day at most.

A renewal now needs all keys, as only dumps renew. An opening is denied as it freezes the ranges, before it has pinned any.

**Cost.** Ids begin with `s2`, and are about 11 characters longer. Those with `s1` still work.

**Test.** `Scenario.ANarrowedIdClosesNoPartOfASnapshot`, `Scenario.AnIdOfAnEarlierReleaseMustCoverThePin` and `test_a_denied_close_leaves_the_part_that_its_user_may_read`.
