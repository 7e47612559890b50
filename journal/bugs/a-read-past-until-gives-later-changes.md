# A read with `until` gave later changes if its cursor had passed a split

**Found by** an independent tester (a model), on backups.

**How it showed.** A C++ reader gave an `until` that its cursor had passed, before a split. It got ten later changes instead of `kInvalid`.

**Cause.** A stream that `until` does not name was taken to lead there, which showed to be wrong only at its end.

**Fix.** The call names the place of `until`. The owner refuses it if the keys have not left the cursor's stream since, or if the positions show that it is later.

**Wrong guess.** The first rule refused every read of a live stream that `until` does not name. But keys can be split off, meet `until`, and be joined back.

**Across a join.** That left the cases in which joins had hidden the order, as when the cursor's range was gone. Now the client first follows one key through any stream that `until` does not name, and gives changes only if that leads to `until`.
It remembers the result, or a backup that catches up would read the same log again for each page. An epoch in each place would have been cheaper to compare, but stored cursors have none.

**Cost.** Memory nodes read such a stream twice, and its first page waits for that. A gap on the way to `until` is now reported before the changes that precede it. Neither was measured.

**Tests.** `AFeedThatHasPassedItsUntilAndThenSplitsGivesNoChange` and `AFeedInARangeThatIsGoneReadsOnlyUpToALaterUntil`.
