# A read with `until` gave later changes if its cursor had passed a split

**Found by** an independent tester (a model), on backups.

**How it showed.** A C++ reader gave an `until` that its cursor had passed, before a split. It got ten later changes instead of `kInvalid`.

**Cause.** A stream that `until` does not name was taken to lead there, which showed to be wrong only at its end.

**Fix.** The call names the place of `until`. The owner refuses it if the keys have not left the cursor's stream since, or if the positions show that it is later.

**Wrong guess.** The first rule refused every read of a live stream that `until` does not name. But keys can be split off, meet `until`, and be joined back.

**Still open.** If joins have hidden the order, as when the cursor's range is gone, the changes still come before the error. Following the streams ahead would settle it, but would make a backup that catches up read the same log again for each page. That was not tried.

**Tests.** `AFeedThatHasPassedItsUntilAndThenSplitsGivesNoChange`. `tests/test_open_feed_until.py` shows what is open.
